# Bug. A namespace that has lost its majority for good is in the way for ever

**How it showed.** Two of a namespace's three replicas lost their disks, and their nodes were removed. `ns rm` was then `unavailable`, and so was the drain of any node. `ok-to-stop` said no for every node (P40, P46),
and `snapshot ls` could not give the names of the snapshots that were to be rescued.

Found by: an independent tester of operations.

**Cause.** A namespace is removed by a seal in its own log, which needs a majority. A drain and `ok-to-stop` need each namespace's count of its packs, and a listing of snapshots is a fresh read.

**Fix.** `varve ns recover` has it go on from its survivor, after which all of that works. With no survivor, `ns rm` needs no seal once the nodes are removed ([journal 170](170-eras.md)).

**Test.** `TestTheDrillForANamespaceWhoseMajorityIsGone` and `TestTheDrillForANamespaceWithNoReplicaLeft` in `test/healing`.

**Cost.** None.
