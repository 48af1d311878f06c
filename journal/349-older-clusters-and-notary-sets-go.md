# 349. Clusters below level 2, and the older sets of notaries, go

**Problem.** Until now a build opened format 4.10 directly, and served at levels 1 and 2. So the gateways, the fleet and the backup each had a branch for a cluster whose upgrade was not finished, and `fleet/rollback` had a second policy for choosing notaries. Worse, most of consensus's tests of notaries ran on a plain set of one node, which no finished cluster has. They showed the rules of a set that does not ship.

## Which directories are refused

The refusal must come before any part opens, since a store or a notary mends what it does not understand. A directory has three facts: its data format, the level that a finish has recorded in it, and the level of its saved map.

| recorded | saved map | verdict |
| --- | --- | --- |
| any | 2 or more | It opens. |
| below 2 | below 2, or lost | Refused. 120cca21 may never have opened it. |
| 2 | lost | It opens, and ends if the map that it fetches is below level 2. |
| 2 | 1 | Either the finish stopped before the root rose, or this node went away just before it heard of that. |

For the last row:

| option | verdict |
| --- | --- |
| Refuse | Safe, but once the cluster is at level 3 the old build cannot run there either, and a sound disk would have to be rebuilt. |
| Open it | In a cluster that is truly at level 1, its leaders would name strict sets beside nodes that can still go back to de1d3e55. |
| **Ask the other nodes, for `--down-after`** | Chosen. It needs only the greeting, and writes nothing. The node then goes on with its own old map, so that the usual checks for an old disk see what they always saw. |

## What could go, and what could not

The gates on level 2 outside the state machines went, with the single file of starts, the short note of the scrubber, and the 8 MiB that a keeper rewrote after a restart. So did `Directory.Upgraded`: every disk has recorded level 2, so nobody is passed over on the word of a set of level 1. The field is still sent, since 120cca21 reads it.

Two things looked dead, and are not:

- **The store's conversion of 4.10's index rows.** Its batches are flushed only with a checkpoint. A store that has been idle since 4.10 can still convert them anew at each start, and would lose its shards without that code. A later release can delete it only after some build has flushed the result.
- **The token with a byte order mark.** A cluster's authority follows from it, so it is stored data.

## Moving the tests

The rig now gives each voter a notary on its own disk, which restarts and goes back with its log. The set has just the further nodes that a bare majority needs. Where a test needs a group whose voters are enough, it has the set of four machines. Where a recovery must prove that nothing is lost, it has one that bears two silent nodes.

Ten tests then failed, and each had rested on an older set: most waited for a leader to turn to its notaries, which now it does at once, or had three voters commit alone. Another had passed only because an operator's word to give a voter up outlasted the one wait that it is for. It now checks that the waiting write commits.

Passing was not enough. Of 43 mutants of these rules, three survived the moved tests. One test left the leader's own notary answering. The other two rules, and that of telling starts during a naming, only matter to a strict set once notaries have gone back too, so those tests now stage that.
`older_sets_test.go` keeps five tests of a group that still has a plain or wide set. The tests of choosing such sets went with that code, and three that hold of any policy now run on strict sets.

**A wrong guess.** `Notes.even_unsaved` seemed to be only for de1d3e55's voters. But `TryNotaries` leaves it unset on purpose, in order to hear of a full disk.

## The tests of upgrades

Each of the formats 2.10, 3.10, 4.10 and level 1 goes through its whole chain in one test, with a kill between the builds, and is offered to this build too early at each stop. Format 1 goes through 120cca21's mirror.
Seven nodes of the real 120cca21 roll forward, back and forward again by `kill -9`, under the checker's load, with a pause, two lost disks, a death during the finish and a crash of all. The first run checked 7,171 calls in 42 s, and found no breach.
