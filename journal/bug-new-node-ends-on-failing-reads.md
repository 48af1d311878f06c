# Bug. A node whose whole disk fails reads can end by itself

**How it showed.** Simulation seeds 802281 and 802998: "ended unasked: cannot start: … input/output error", while three reads in ten failed on all of the node's disk. No promise to clients was reported broken.

**Cause.** A table that cannot be read counts as damaged. The node sets its replicas aside and opens everything again in the same process, and that opening fails on the same disk.
The simulation excuses such a refusal only of a node that it has restarted.

**Fix.** A node that has served does not end when a later opening fails with an I/O error. It logs that, turns callers away, and tries again every 2 s, each time as a new process would, with recovery.
A first start still refuses, since somebody is there to read why. The simulation is unchanged.

**Test.** `TestANodeThatOpensItsPartsAnewOnADiskThatFailsReadsDoesNotEnd`. Without the fix the node ends with "cannot start".

**Cost.** A service manager no longer sees such a node fail. Its cluster marks it down.
