# 320. Opening level 2

de1d3e55 is released, and is the first release that users roll from. Every fix that changes what an entry does therefore goes by level 2.
The rolling upgrade had only been tried against a made-up next build. A tester who built such a build with real differences found three traps.

## Level 1 is recorded

The method is that of [journal 93](93-the-level.md): in a copy of de1d3e55, `Seed` and `Apply` noted every log of the package's tests. Each was applied
again from blank tables, and logs were picked greedily by blocks of code reached for each byte.

Queries are new in it. A second voter must come to the same answer, so an answer that changes without a gate stops a mixed group's reads, and level 0's recordings cannot see that.
The first 40 queries of each log were kept, and later ones ever more rarely. Each log that was picked was replayed twelve times, to rule out any that differ from run to run. None did.

| recording | logs made | kept | entries | queries | blocks reached, kept / all | size |
| --- | --- | --- | --- | --- | --- | --- |
| namespace | 4,026 | 165 | 19,232 | 2,154 | 3,933 / 3,936 | 499 KB |
| root | 148 | 31 | 4,864 | | 579 / 579 | 34 KB |

The last three blocks needed a log of 4.3 MB, which was left out. Logs were cut at 6,000 entries, or at the first entry of over 1 MiB.

## The finish reaches idle namespaces

A namespace rose with its next entry. One that is only cited has no next entry, so a level's mending would never have reached it.

| option | why not |
| --- | --- |
| `upgrade finish` sends each namespace a command | One without a majority at that moment would be left behind for good, or would fail the finish. |
| **A leader logs an `Advance` while its namespace is below the cluster's level** | Chosen. It holds after any outage or election, and needs no message, field or timer. |

A namespace that has never had an entry is left alone: it has nothing to mend, and each new one would pay an entry.
The cost is one entry for each namespace, within half a second of the finish. `TestAnIdleNamespaceRisesWithItsCluster` shows it.

## The finish is on every disk

`upgrade finish` answered once the root had the new level. If the root's disks were then lost, `root recover` went back to level 1 from another node's map,
and the old build could join beside namespaces of level 2.

The `Deposit` of a change of keys would not do, since it asks no node in a small cluster. Every node must answer a finish anyway, so now every node
syncs the new map before the finish is acknowledged, and a repeat does so again. `TestAFinishedUpgradeIsOnEveryNodesDisk` shows it.

## The drill runs from the real release

`TestARollingUpgradeFromTheLastRelease…` replaces the test with a made-up build. It has the same steps, and adds writes that the log refuses, a namespace with one of
everything, and mirrors by both builds' commands, in the mixed cluster and after the finish. The old test saw a namespace's level in a made-up rule for snapshots.
The new one sees it in a true rule: whether deleting an absent path can conflict. Its first draft had no such probe, which an independent reader of the tests (a model) found.
