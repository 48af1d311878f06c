# 415. Copysets are dealt once

**Problem.** Any change of a node's record made a gateway deal all copysets anew on the path of a commit, and [stores now report more often](411-balancing.md). It dealt those of the whole cluster too, only to learn a zone's limit.

**Choice.** The limits no longer need a deal. A cell's deal is shared by all maps that agree in which stores there are, and where. Only the weights are worked out again. Filling a vacancy also hashed every store twice, and now passes over those that cannot win. The sets are the same as before.

`BenchmarkCommitAfterANodeChanges` has 400 machines of 12 disks, and two schemes. It ran on a machine that was five times overloaded. The three changes were timed only together.

| change | before, three runs | after, one run |
| --- | --- | --- |
| of a store's room | 203 to 211 ms | 4.5 ms |
| a drain begins or ends | 221 to 342 ms | 9.6 ms |

What is left is some passes over all 4,800 records.

**Young copies do not prefer flash yet.** A mark in a store's `Room` and copysets for each medium would place them. But balancing must then keep to a medium, or it fills the flash with old stripes.
And a few flash stores among many would take all of a cell's commits, so the preference needs a bound by load. Neither can be judged without hard disks.
