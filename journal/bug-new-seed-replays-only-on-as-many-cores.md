# Bug. A seed did not replay on a machine with fewer cores

**How it showed.** Seed 800770 failed on 32 cores and passed on 4. The logs part at the first snapshot that is sent under load.

**Cause.** Snapshots are paced by `runtime.NumCPU`, which the simulation left as the real machine's.

**Fix.** The simulated runtime says 32. On 4 cores the seed then gave the failing log, byte for byte.

**Test.** `TestASeedSeesTheSameNumberOfCoresOnEveryMachine`. Without the fix it fails on any machine that has not just 32 cores.

**Cost.** The simulation never takes the branch by which a machine of under five cores rests between the chunks of a snapshot.
