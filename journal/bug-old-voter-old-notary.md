# old-voter-old-notary

This entry has the design of strict sets. `two-old-of-five`, `two-old-after-all-three` and `replica-and-two-copies-lost` went with it.

**Found by** an independent tester (a model) of consensus, at de1d3e55.

**How it showed.** On four machines, A and B committed while C was down. A was cut off, and B and the one notary came back on images. B and C went on without the commit, and gave its number again.

**Cause.** A commit lay on so few disks that a restart's silent nodes and two old ones could be all of them.

## The fix

From level 2 on every set is strict. It says which silence a restart bears, *k* nodes or a zone, and nothing counts until its holders exceed that by three. A voter holds by its log, and any other member by a note.
The leaders name such sets when the upgrade is finished. The rule lies in spare bits of the members' IDs, so there is no new field, message or timer.

| question | chosen | set aside |
| --- | --- | --- |
| What holds a commit? | Logs and notes. Up to seven machines, a sound group still calls no notary. A restart must then hear a voter's replica, and not only its node. | Notes alone: simpler, but a second round trip at any size. |
| How large is *k*? | The largest with which a running group bears a voter and its blocks' protection, and each zone that leaves three machines. | Machines − 6: seven to nine would bear three losses, where a voter and three shards are four. I first mended only nine, and a tester showed that smaller clusters have such stripes too. |
| Machines that are marked down | Left out while four others are up, voters too. On five machines a voter can so restart beside one that is long dead. | Always all voters: every such restart would wait. |
| Disks that are known to be lost | They count as holders, after 2 s in which nothing else would do. A disk that is lost before a commit is no worse than one that is lost just after it. A restart passes over a voter beside one of them at most. | Deleting that way out: a group of five machines that had lost three would need a recovery, though `node rm` is enough. |
| Before the first naming | A namespace goes by the set that it would name, and passes over no voter. | The set in the root's record of each namespace: it would make the policy a rule of the level. |
| Three zones, 11 to 14 machines | A restart bears three nodes or a zone. | Only three nodes: a zone's outage would stop each group in which a voter restarts. |

**What was left** is mended in part by [founding namespaces with a set](bug-commit-before-the-first-naming.md). The set that is presumed comes from each node's map. A commit of a namespace's first milliseconds can still be hidden if two voters go back to before the first naming, the third never had it, and the notaries that hold it are marked down by then.
The root presumes no set, since a node that it has just admitted may need it in order to start. Images from before the upgrade's finish go by their old set.

## The cost

From eight machines on, each commit takes a second round trip and the notary's two syncs, and each fresh read a second round trip. A leader sends a note to one more notary than it needs, and all its groups with that set use the same ones, in one call.
Below eight machines a power cut needs every machine back, or `node rm`. Four machines in three zones stop with their zone of two. `docs/design/metadata.md` has the table.

## Evidence

`model/notary.pml` was changed first. `make model` has the searches with an old notary, an emptied one and an emptied voter. These are too long for it. Each has `-DTERMS=2 -DLOSER=0`.

| flags | result |
| --- | --- |
| `SILENT=1 SECOND_LOSER=1` | holds, 38 million states |
| `SILENT=1 SECOND_LOSER=2` | holds, 52 million |
| `ALWAYS_NOTED RENAME SECOND_LOSER=2` | holds, 41 million |
| `SILENT=0 SECOND_LOSER=1` | holds under hash compaction, 71 million |
| the same four with `OTHER_LOSER`, whose image is of any moment | unfinished at 8 GB, with nothing found |

Zones are only in `quorum.pml`. Presumed sets and five voters are argued, and not modelled.

**Tests.** `TestAnOldVoterAndAnOldNotaryHideNoCommit` and its neighbours in `strict_test.go`, `TestImagesOfAVoterAndOfANotaryLoseNoCommit`, five new mutants, and the scene `forgetful-voter-and-notary`. Harsh disasters no longer leave out the images that could hide a loss.
