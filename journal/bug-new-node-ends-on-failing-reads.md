# Bug. A node whose whole disk fails reads can end by itself

**How it showed.** Simulation seeds 802281 and 802998: "ended unasked: cannot start: … input/output error", while three reads in ten failed on all of the node's disk. No promise to clients was reported broken.

**Cause.** A table that cannot be read counts as damaged. The node sets its replicas aside and opens everything again in the same process, and that opening fails on the same disk.
The simulation excuses such a refusal only of a node that it has restarted.

**Open.** Either the node waits and opens again, or the refusal is right and the simulation must learn of the reopening. A service manager starts it again meanwhile. Only the seeds show it.
