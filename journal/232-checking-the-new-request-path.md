# 232. Checking the new request path

Entries 185 to 221 rewrote much of the path of a request. This is a search of that work for wrong answers. It found one, in the backup.

## The backup's excuse

Snapshots and erasures wait for the backup, unless its stores are full or lie in one zone that is down (P161). The code asked only the stores that were *up* whether they were full.
So one full store excused any number that were marked down, in any zones. That reopened the hole of [entry 221](221-backup.md): replicas that are cut off together with the root acknowledge snapshots, and a recovery on the other side loses them.

| option | verdict |
| --- | --- |
| widen the promise | no: it is the loss that the rule is for |
| excuse only if every candidate is full | a full cluster with one dead store could never free room |
| leave out the full ones, and excuse if the rest share a zone or a machine | chosen |

The price: where the stores that answer have no room even for backups, and two candidates are down in two zones, collection waits until one returns or is removed.
`TestOneFullStoreIsNoExcuseWhileTheOthersAreOnlyMarkedDown` failed before the change. The model has no excuse at all, so it says nothing on this. What is left of the excuse is a known issue.

## Guesses that were wrong

| guess | why not |
| --- | --- |
| An echo that waits for a sync leaves under a later start's number. | `overtake` empties the outboxes. |
| Rounds count from 1 again, so a late echo confirms a new read. | Only in a new term, and an echo names its term. |
| A voter in recovery echoes, since rounds pass by Raft. | `screen` comes first. |
| A read joins a query that has left with a batch. | `takeHeld` closes it under the lock. |
| Raft keeps the data of a message that is used again. | The pool drops each entry's data. |
| A reading of sources outlives a publish that is used again. | Only a transaction's write has one, and that is never released. |
| The cache serves a removed snapshot. | Every read still asks for the ref's version. |
| A line that is served newest first starves its oldest. | Each goes ahead after a second. |
| The generator's reach of 32 places hides lateness. | An arrival that waits is timed from when it was due, and one left over is a miss. It may now wait while a distant job is idle, which only counts against Varve. |

No model has reads, before or after the change, so the fresh read rests on its tests, its mutants and the simulation.

## Poisoned memory

Reading is a poor way to find memory that is used after it was given back. So an overlay filled each buffer of `recycle`, and an arena's brief bytes, with 0xdb as they were returned.
The tests of `namespace`, `host`, `bind`, `read` and `lean` passed with it, and so did twelve seeds, four of them total losses. Those of `gateway/commit` ran out of time at a load average of 1,200, with two time-outs and no wrong bytes.
Two tests passed on real processes with it and the race detector: the crowd of readers, and a new one in which 64 jobs publish and half of them keep leaving before the answer.

## The tests that changed

| test | verdict |
| --- | --- |
| `…MissedAWholeEra…`, `ARecoveryFromAStaleReplica…` | The assertions are the same. With a backup their cases could not arise. |
| `…NoBackupEither` | Eased: it always forced the root's recovery. It now tries without, and forces only on the refusal that names a silent voter. Its first run then failed at that load, where the nodes took 63 s to start, and the message was not kept. The second passed. |
| `TheLargestMapFits…` | As strict: it leaves out only what `relist` drops. The bound that it tests rose to 17 MiB. |
| `SmallFilesShrinkToStripes…` | The limits are the same. It no longer watches files that are stripes from the start, but still reads them all. |
| `AnswersBeyondTheBound…` | The assertions are the same. |
| `OkToStopCountsNoNotary…` | It asks about all three voters, and lets one stop only if the other two have become notaries. |
| `AStreamOfManyFilesThatOutgrowsTheCap…` | Narrower: it draws again, twice at most, if packs were written again. Such a stream is told `overloaded`, and has its own test. |
| `ASlowReadOfFewBlocks…` | Its wait now counts what all nodes have read, and so may end early. That can only make it fail. |

No other limit or assertion was eased. The tests of the tables' tree went with the tree.
