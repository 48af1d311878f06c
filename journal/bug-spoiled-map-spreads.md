# Bug. A wrong record in one node's map hid a namespace

**Found by** the author of [the fix for a wrong root](bug-new-wrong-root.md).

**How it showed.** A tombstone that no log had made a namespace `not_found`. A replica of the root that started, and for a second found no other, gave its rows to its node's map, from which they reached every node.

**Cause.** The saved map may be lost, or lack the other voters, so such a replica went by its rows. And a fresh read brings only the changes since the epoch of the map, so a wrong record stays.

**Fix.** Before a gateway says that a deleted namespace is not there, it asks the rows of the root's replicas, as collection does. If two still have it, the answer is `unavailable`.

A replica that starts alone no longer gives its map (`model/map.pml`). Its rows were needed for two things:

- To find the others. They now only suggest an address for each node that the map lacks. A link checks whom it has reached, so a wrong one does no harm.
- To keep what a last survivor has. `root recover` now asks for them, and so it is an operator who decides to go by one replica.

That removes a timer, and adds no field or message.

**Cost.** One question to each of the root's replicas, once for each tombstone and gateway. While only one of them is current, such a `not_found` can take 3 s.
While the root has no leader after a restart, its nodes go by the newest map that any node has saved, as other nodes do. If every one in reach has lost that file, they have none until the root serves or is recovered.

**Tests.** `TestAWrongTombstoneThatReachesTheMapHidesNoFile` and `TestAReplicaOfTheRootThatStartsAloneGivesNoWrongMap`, which was expected to fail.
`TestARootGoesOnThoughEveryNodeHasLostItsSavedMap` and `TestTheRootIsRecoveredFromTheRowsOfASurvivorWhoseSavedMapIsOldOrLost` guard the two needs.

**Still open.** A wrong record can reach a map in three more ways, and is then believed until the root changes it. The first of those tests expects that.

- From an unaided leader of the root, or the survivor of a recovery. That is [unaided-leader-believed](bug-unaided-leader-believed.md), which has the attempt and the proof.
- If it goes wrong in a node's memory between its arrival and the hash that the cache takes of it. A hash from the root in each record would close that moment. It was not built.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds. A hash from the root would close the moment of arrival, but memory can go wrong just after that check too. So the promises end here, and it is no longer listed as a bug.
`TestAWrongTombstoneThatReachesTheMapHidesNoFile` now wants `unavailable`, with the map blamed, and never `not_found`. `TestATombstoneThatOnlyTheRootsLeaderHasErasesNothing` shows that nothing is erased.
