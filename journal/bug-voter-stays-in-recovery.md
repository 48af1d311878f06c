# voter-stays-in-recovery

**Found by** the simulation, with seed 41002448 at d8dbb2db ([journal 322](322-checking-the-fixes-of-level-2.md)).

**How it showed.** On five machines, soon after a notary had been wiped, a power cut left a voter dead. Another never left recovery, though both notaries were up.

**Cause, by reading.** The seed was not replayed. The former set still had the wiped incarnation, which can never answer, and `mayPassOver` counted only sound answers.

**Fix.** In a [strict set](bug-old-voter-old-notary.md) a disk that is known to be lost is one of the two faults, and is not waited for. On five machines the group now waits for the dead voter anyway, and says so.

**Test.** `TestARestartBearsItsSilenceBesideOneFaultyNotaryButNotTwo`. Where a restart bears no silence, the scene now wants each namespace to serve, or to be named in `GROUP_WAITING` with the dead node.
