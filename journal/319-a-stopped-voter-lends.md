# 319. A stopped voter lends its entries

**Problem.** Of seeds 7310001 to 7313000, seed 7311869 failed. Both followers of a namespace lost power. Their leader met one read error in its log while it caught the first one up, and that replica stopped.
It still told them how its log ended, which became their floor. It alone had those entries, so nobody could be elected. The disk was sound again 4 s later, but the namespace waited until the run's end. A restart of that node should have ended the wait. No answer was wrong.

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| Count the replica as a lost disk. | No: [that lost commits](bug-new-passing-error-counts-as-a-lost-disk.md) beside an unseen rollback. |
| Have the simulated operator restart the node. | No: it would hide a wait that needs no operator. |
| Start a stopped replica again. | It would need a rule for which stops may pass, and how often to try. |
| **Let it lend**, as a learner or a leaver already does. | The entries come as an append that was late, and are acknowledged to nobody. Each probe is a new try at reading them. |

The seed passes with it. `TestAStoppedVoterLendsTheEntriesThatItAloneHas` failed 3 runs of 3 before, and none of 100 after.
A voter whose whole host has failed still lends nothing, nor does one that could not start. [The limits](../docs/limits.md) have that wait.

**A second fault, found by reading.** A lender sent entries from its log together with Raft's commit index. But an append reaches the log only when it is written. Until then the log has the entries that the append replaces,
and the commit index is already that of their replacements. A borrower could so have applied entries that were never committed. Now a replica lends only once its log has the last entry that Raft has.
The test in `lend_test.go` stages it: 10 runs of 10 failed without that rule, and none of 600 with it. f68191e has the fault too.

**The model.** `recovery.pml` had no lending. The code was tried on the seed first, and the model was extended before it was merged. With `LENDING`, its three searches with three voters hold, in 4.4 to 7.2 million states.
Two with five voters held when run by hand, in 9.1 and 14.7 million. The model's voters have no commit index, so it cannot show the second fault.

**Seeds and mutants.** With this and the mend of [entry 318](318-a-flaky-test-that-hid-a-stall.md), 2,999 of the seeds 7320001 to 7323000 passed, and all 132 mutants were caught.
Seed 7322363 breached nothing but was inconclusive: a disk was wiped twice in its last round, and no shard was counted as repaired. Why was not traced. Seed 318000056, of that entry, still fails.

**A mutant that did not compile.** `make mutants` ended at once, since one of its edits left a variable unused. `make test` compiles only the mutants that seeds catch.
A test that compiled the other 112 took about 14 minutes of CPU from a cold cache, beside tests that watch the clock. It found no other, and was not kept.
