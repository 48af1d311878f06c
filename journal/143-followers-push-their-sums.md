# 143. Followers push the sums of their results

## The problem

A leader gives a result only once another voter has come to the same. It asked each follower about each entry, by a call of its own. The follower gave that a mark, a goroutine and a context,
and answered in a write of its own. Each replica encoded the result by reflection, to hash it. With the reads' checks this took 229 µs a commit, against a budget of 10.

The information is 24 bytes for each entry and follower, and the follower knows that it will be wanted.

## Options

| option | decided |
| --- | --- |
| One call for all the entries of a beat | Not built. It keeps the marks, and adds a trip after the leader has applied. |
| Sums only on the next acknowledgement | Not built. It saves one write in a beat, and makes every result wait a whole beat. |
| A running hash, with one sum for a batch | Not built. Replicas end their batches at different entries, and one result that differs would spoil all that follow. |
| **A list of (entry, sum) in the Raft batch of the turn that hears of the apply** | Chosen. One write carries all groups. |

The check moved from `host` into the loop of `consensus`, which has the proposals, the voters and a tick already. It needs no lock, goroutine or timer.

## What a call gave for nothing

| case | now |
| --- | --- |
| The sum is lost, or goes to a new leader | A result that has waited two ticks is asked about at every other tick. A replica keeps its sums for 10 s. |
| The follower has restarted or taken a snapshot, and has no sum | Each list names its range of entries. A gap in it is "no opinion", so the caller hears `unknown` at once, and not after 6.5 s. |
| The follower applies first | Its sums wait at the leader. |
| The follower's rows are a copy of the leader's, and one of them is in doubt | Each list names the origin of its rows, and such a sum does not count. |

A sum is compared even when another voter has confirmed the result already.

The sum is now of the generated encoding, which is canonical unless the message holds a map. That a result holds none was a wrong guess:
a test that walks the descriptors found `Put.metadata`, by way of a lease's transaction. Such a result still takes the slow encoding, and the test keeps it the only case.

## What it gained

At 5,850 commits a second on 16 cores, together with the first three changes of journal 144: writes a commit 7.52 → 5.53, allocations 1,606 → 1,505, CPU 1,936 → 1,920 µs.
The second run was being profiled and the first was not, and the difference in CPU is within the noise. Two writes fewer should be worth about 100 µs.
At 14,000 a second, all that the loop does after a batch is applied, the sums included, takes 3 µs a commit.
