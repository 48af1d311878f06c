# Bug. A namespace that has lost its majority for good is in the way for ever

**How it showed.** Two of a namespace's three replicas lost their disks, and their nodes were removed. `ns rm` was then `unavailable`, and so was the drain of any node. `ok-to-stop` said no for every node (P40, P46),
and `snapshot ls` could not give the names of the snapshots that were to be rescued.

Found by: an independent tester of operations.

**Cause.** A namespace is removed by a seal in its own log, which needs a majority. A drain and `ok-to-stop` need each namespace's count of its packs, and a listing of snapshots is a fresh read.

**Fix, in part.** The drain of a node that is no store needs no namespace's settings, and no longer waits for them.

**Still open, and not tried.** Each of the other refusals is right while the majority may return, and nothing tells the cluster that it will not. A store's drain that left the namespace out could destroy the shards that are being rescued.
A listing from one replica could lack a snapshot, or show a removed one. What is missing is a command by which an operator gives a namespace up: the root would write its tombstone without a seal, and retire its name.
Rule 5 has every tombstone cite a seal, so that needs a new rule for erasing, and its model. A listing that says that it may be stale is possible too.

**Test.** `TestANamespaceThatHasLostItsMajorityForGoodStaysInTheWay` in `test/healing` drains a gateway, and expects `majority-gone-for-good` of the rest.

**Cost.** None.
