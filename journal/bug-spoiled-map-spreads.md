# Bug. A wrong record in one node's map hid a namespace

**Found by** the author of [the fix for a wrong root](bug-new-wrong-root.md).

**How it showed.** A tombstone that no log had made a namespace `not_found`.

**Cause.** A fresh read brings only the changes since the epoch of the map, so a wrong record stays.

**Fix.** Before a gateway says that a deleted namespace is not there, it asks the rows of the root's replicas, as collection does. If two still have it, the answer is `unavailable`.

**Cost.** One question to each of those, once for each tombstone and gateway. While only one of them is current, such a `not_found` can take 3 s.

**Test.** `TestAWrongTombstoneThatReachesTheMapHidesNoFile`.

**Still open.** Other wrong records are believed. A replica of the root that starts alone still gives its map, since its rows may be all that names the others' addresses. `TestAReplicaOfTheRootThatStartsAloneGivesNoWrongMap` expects that.
