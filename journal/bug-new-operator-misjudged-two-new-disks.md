# Bug. The fault runs' operator misjudged two new disks

Both faults are in `lab/faults`. In both, the nodes did what is documented, and they are unchanged.

**An empty disk joined after `node rm`** (seed 920412: "nodes are down: n2"). A drained node was wiped and started, and `node rm` came before its join.
The operator then kills the process, but the simulation puts a kill off until the disk is busy. Meanwhile the empty disk joined under the free name, as any may.
The operator took the name for retired, and waited for good health with a member that it had destroyed.
It now removes that member too: only for a drained node that ran while it was removed, on a wiped disk from which it had not served by the end of the removal (which only the simulation tells), only once,
and only if the record is not draining, as the old one was. The race is still run, and health must still be good.

**A new node refused its first start** (seed 921008: "cannot start: … input/output error"). Its syncs were made to fail 12 ms after it was started.
A first start refuses on a failing disk, and the runs allowed that of a restarted node, but forgot it of one just added.
It is now allowed if the process has never served and its disk was made to fail. One that has served must still carry on. Only the simulation tells; real processes are judged as before.

**Tests.** `TestANewNodeMayRefuseOnlyItsFirstStartAndOnlyOnAFailingDisk`. The first fault has only its seed. Both seeds meet the same events as before, and pass: each lock is a draw in the simulation, so the change takes no new one.

**Cost.** None to the product.
