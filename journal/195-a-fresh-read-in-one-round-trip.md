# 195. A fresh read in one round trip

## The problem

A fresh read took two round trips at its leader, one after the other: Raft's ReadIndex, and then a follower's check of the answer. A copy makes such a read before it can be proposed.
On 16 crowded cores at 8,900 commits a second, the first had ended after a median of 8 ms and the second after 12, with p99s of 55 and 78.

It also cost about 270 µs. By the profile, roughly 55 of that were Raft's: a request, two heartbeats, two responses and four `Ready`s, for what is one number each way.
Each replica's part then had two timers, and woke one of 16 workers.

## What changed

| change | what it removes |
| --- | --- |
| The leader numbers its rounds, and voters echo them, without Raft's library. The echoes were counted beside it already, since they must be backed (rule 8). | the library's share, and the wait for the round before |
| Both replicas read at the commit index while the echoes are out. The answer waits for both. | one round trip |
| One worker takes a beat's lookups. Another is woken for a page, or after 2 ms. | most wake-ups |
| One timer for the workers' queue, and one for a replica's marks. | up to four timers a read |

The rule is that of ReadIndex, as before, so no model changed. A deposed leader now does a lookup in vain. Three mutants guard the round, its term, and the wait for it.

## What it gained

These were not timed one by one. On 32 cores at 27,000 commits a second, with a leader's beat of 2 ms, a read spends a median of 3 ms at its leader, and 11 at the p99.
In the profiles on 16 cores, the leader's and the follower's lookups are now 3.4% of the servers' CPU, where they were 3.8%, and Raft's library has no part in a read.

`reads.json` at 30,000 a second took 171 µs a read, where journal 158 has 268. That is one run, on cores that other work crowded (p99 334 ms), and with the other layers' changes. Crowding makes batches larger.
The aim of 150 is missed. What is left is the client's connection, cold rows on two replicas, and the call to a store.

## What went wrong

- Five tests whose clocks stand still had used fresh reads to make a leader send heartbeats. Their helper now sends those itself.
- Raft sent its heartbeats to learners too. Rounds went only to voters, so a read that was out during a promotion could lack the newcomer's echo until the next tick. A test without ticks hung on that, in 2 runs of about 20.
  The leader now asks again when its members change.

## Set aside

A copy's query could be answered from the leader's own rows, neither fresh nor checked, since the log refuses a source that is younger than the answer. That would save it a few milliseconds,
but the stores would then be asked about packs that one replica alone has named.
