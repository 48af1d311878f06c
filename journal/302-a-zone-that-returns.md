# 302. A zone that returns

## The problem

On 400 stores, a zone was cut off for 50 s, and replicas still moved eight minutes later ([entry 266](266-the-target.md#the-faults)). We had put that down to moves that do not give way to load. The meta nodes' logs show that most should not have been made at all.

| minute | 22:25 and 22:26, with the cut | :27 | :28 | :29 | :30 | :31 | :32 | :33 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| learners added | 212 | 59 | 39 | 25 | 10 | 31 | 17 | 17 |
| promoted | 25 | 24 | 25 | 36 | 24 | 32 | 56 | 42 |

At most 25 replicas had been replaced when the zone returned. Yet 239 more moved, some groups three times, and that was not the end. The p99 had come back to 0.3 s a minute after the cut, and then rose again. There were three causes.

1. A home whose node is away borrows one from another home. When the node returned, the home kept the borrowed one until the other was steady. So its learners were called off, and added again in the same second.
2. Then the first home with a shared node took the first free one. Nothing looked at where the replicas were. So lenders lost their own nodes, and those that returned went to homes of which they had nothing.
3. A move counts against its nodes' limits for only 5 to 10 times `--down-after`, so that a stuck one blocks nothing. Under load each took longer, so more were begun, up to 17 on one leader. They share a fifth of its cores, and many took four to seven minutes.

## The floor

As many moves back as replicas were replaced, and none if none was.

## What was built, and what each gained

**A node that returns takes its place again** (`takeBack`), at once if it has more of the home's replicas than the borrowed one. On paper, with 36 nodes in four zones and 240 namespaces:

| replaced during the cut | moves after it, before | now |
| --- | --- | --- |
| 0 | 276 | 0 |
| 72 | 261 | 73 |
| all 180 | 181 | 181 |

The one beyond the floor is the root's. The old figures are about what the real cluster did, which the planner's tests had missed since they lost one node at a time, and let it be replaced in full.

**A hot home takes one such move at a time, and then rests three times as long** (`rests.go`), for two minutes at most. That is for the last row. It holds only for a move that gains no safety and is not made for the load.
On simulated time a hot home has one learner for under 30% of the time, where it had four at once. On nine processes with 4,200 reads a second, a dead node's six replicas were replaced together, in 0.7 s. They came back one by one, each in 0.2 s, a second apart.

The price is that the borrowed node bears two homes for longer, by four times or more. **What either change does to the p99 at full load was not measured** ([entry 304](304-a-verdict-and-an-audit.md)). In the rehearsal of that entry all replicas are so small that they are replaced within the cut, and both planners then make as many moves.

## Options that were not built

- **Only lower the limit of four to one.** A single stream already takes the fifth of the cores that all of them share.
- **One move in each 30 s.** A home with 10,000 small namespaces would need days.
- **Slow the digest and the snapshot themselves.** A follower does not know whether its group is short of a voter, and a slow snapshot is outrun by the log.
- **Count old moves for ever.** That would end the third cause for replacements too, but one stuck group would then hold up the return to full protection. So replacements can still pile up during a long cut. They are called off if the zone returns.
