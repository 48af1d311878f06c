# 96. Notaries: going on without a silent voter

> **Superseded** in part by [strict sets](bug-old-voter-old-notary.md), which hold every commit. The reason for having notaries stands.

Since entry 42 a restarted voter waited for every other. So a machine that stayed down after a power cut stopped all its groups until an operator removed it,
and so did any restart beside a dead voter or a lost zone. If 0.5% of 400 machines fail to return, 87% of power cuts end that way.

No time-out can end the wait. A commit whose evidence lies on Q disks is sure to be seen, with k of them silent and r gone back, only if k + r < Q. With one of each, Q must be 3.
The mutant `pass-over-on-a-time-out` tries it all the same, and loses a commit at simulation seed 18.

## The options

| option | what a sound group pays | why, or why not |
| --- | --- | --- |
| Five voters everywhere, and a fence by start numbers | Four followers in place of two: twice the appends, and five logs and tables in place of three | On paper only. Two old disks of five would no longer be safe beside a silent voter, at any size of cluster. |
| Witness each node's disk, by the number of its last sync | Nothing, or a second sync for each beat | On paper. It needs no word of members, but an old image counts on from where it was, so numbers would need lineages, and every acknowledgement would carry one. |
| Record only the set of voters that are in step, as a third goes or returns | Nothing, also while one is away | On paper. It waits if the one that lagged survives and one of the other two does not, which is what a power cut looks like when machines do not fail in the same millisecond. |
| Three voters, and other nodes that note a term and an index while a voter is late | The wait for the slower follower | Built. We call those nodes notaries, since the code had two kinds of witness already. |

[recovery](../docs/design/metadata.md#notaries) has the rule. These choices shaped it:

- **Hold the responses, not the answers.** The first sketch held back results, reads and proofs for erasing, each where it is given. Instead Raft hears no vote or acknowledgement until it is backed.
  Its commit index then means "backed", and followers' reads, collection, snapshots and changes of members needed no change.
- **Fence by start, not by term.** With a fence by term, a forgotten vote in a later term still wins, so a notary would have to vote like a member. Starts were numbered already. A note names the starts that it rests on.
- **Note only what a majority holds.** A note sent beside the append would save a sync. But a leader that died before its follower had the entry would leave a note that nobody can reach.
- **The notaries are named in the log**, and both sets count until the entry is applied. A map could be older than the disk that asks. The first naming covers all earlier commits, since it follows them in the log; that is the whole migration.
- **Fresh reads are backed too.** Only a paused process beside a copy of its disk needs that. It costs a round trip and no sync, and only while a voter is late.
- **One rule for five voters.** It passes over two, and keeps two old disks safe where the notaries are other nodes.

## What it gives up

Both follow from k + r < Q, and no rule that passes over a voter avoids them.

- **Two voters alone no longer commit.** If they could, nobody could tell their commit, one old disk and one silent voter from a plain power cut. With a tenth of the machines dead at random, 2.8% of groups lack a majority,
  and 0.2% more now lack a voter and three of five notaries. With half dead, 31% of groups work where 50% did. Removing the dead voter is the way out. Two tests that left only a bare majority of a whole cluster had to change.
- **An old voter beside an old notary and a silent voter can lose commits**, where the group used to wait. A replica gives every notary 2 s to answer, so that one sound one is enough if it is there.

For the root we weighed a fall-back to its bare majority when its notaries are gone. It would have kept one test as it was, at the price of two old disks of five, and of passing over only one voter. We kept the data.

## The model

`model/notary.pml`, written before the code. Each of its ten clauses, taken away, breaks a promise within 3.3 million states.

| voters | faults | states | |
| --- | --- | --- | --- |
| 3, three terms | a follower goes back; the leader does | 14; 12 million | holds |
| 3 | a follower goes back, and any voter crashes | 12 million | holds |
| 3 | a notary forgets all, and two crashes | 30 million | holds |
| 3, whose notaries change | a follower goes back; the leader does | 3.1; 2.6 million | holds |
| 3, that name their first | a follower goes back | 0.5 million | holds |
| 3, of which one is removed | either of the others goes back | 0.5; 0.4 million | holds |
| 5 | a follower goes back | 42 million | holds |
| 5 | two go back | | out of memory, with nothing found |
| 3 | a voter goes back, and the notary forgets | | loses a commit, as any rule must |

The subtlest clause is `TOLD_STARTS`. B acknowledges a naming, goes back, and passes over leader A on the former notaries' word. Only then does C take the naming, so all three seem to have it, and A turns to notaries that never heard of B's new start.
So a voter tells of the starts that it knows while a change is under way. Not modelled: reads, a voter that joins, and a start whose number is lower than that of the process before it.

## What it costs

`publish.json` at `--load 0.1 --data 0.02` for 15 s, which is 990 commits a second, on 12 nodes and six cores. The machine was crowded, so the times are rough. Three runs of each, in turn.

| build | CPU a commit, µs | messages | syncs | p50 of a small publish, ms | calls to notaries in the run |
| --- | --- | --- | --- | --- | --- |
| f68191e | 3,409; 2,840; 2,880 | 18.2; 18.0; 19.0 | 3.66; 3.76; 4.04 | 11.5; 9.6; 8.9 | |
| the commit before | 3,348; 2,640; 2,664 | 18.0; 19.2; 19.1 | 3.75; 4.17; 4.10 | 11.6; 8.4; 8.7 | |
| with notaries | 3,143; 2,916; 2,716 | 17.4; 19.4; 19.3 | 3.46; 4.22; 4.17 | 11.4; 8.4; 8.6 | 262; 48; 74 |

The differences are within the noise. The calls, at most 0.02 a commit, come from followers that the scheduler held up for over 10 ms. Nothing was measured near 60,000 commits a second, where the wait for the slower follower may show.

With one follower killed, a run made 26,700 calls for 14,800 commits and its preload, with a p50 of 11.2 ms. The machine was so overloaded by then that three other runs, two of them without notaries, took seconds; so there is no fair comparison.
One call to each notary is out at a time, so the calls are bounded by the notary's syncs and not by the commits. A notary rewrites its whole file at each, about 25 bytes a group. If that ever shows, append.

## What we got wrong

- **A leader that cannot reach its notaries.** We made it step down. But if it alone has the newest entries no other can win, and a test with a partial cut stopped for good. Notes now go through another voter.
- **A group that waited in silence.** `status` asked only nodes with a replica in recovery for their waits, and a group that lacks its notaries has none.
- **Three mutants survived their tests.** In two, the rig dropped a node's messages but let its empty batches through, which told the leader of the new start.
- **A naming is known to be committed only once the commit index is synced**, up to 200 ms later. A power cut before that leaves the old wait. To trust the entry alone is `NO_FIRST_NAMING`, which loses a commit.
- **Where notaries may lie** was only a preference at first. [Entry 123](123-where-notaries-may-lie.md) has what that cost.

Simulation seeds 2,000,000 to 63 and 2,000,100 to 999 passed while this was built, and 900 from 2,001,000 on the first commit. Two new faults leave a voter dead, and require every namespace to go on.
