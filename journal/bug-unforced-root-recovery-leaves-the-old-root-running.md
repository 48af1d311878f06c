# An unforced recovery of the root left the old root running

**Found by** an independent tester (a model) of recoveries, at 5bd58ebb.

**How it showed.** On seven machines, three of the root's five voters were cut off, and `root recover` went through on the other side with no `--force`.
The old root then acknowledged `ns create`, and that namespace a commit. Both were gone when the cut ended.

**Cause.** The command made sure that no second recovery could be made, but not that the old root would stop. [A namespace's](bug-recover-beside-running.md) did.

**Fix.** Both now ask the same question, in `mayRunOn`. For the root there is no exception for three machines or for level 1, where no fence stops a majority: a namespace's exception rests on the word given here.

**Test.** `TestARootThatRunsOnBehindACutAcknowledgesNothingAfterAnUnforcedRecovery`: refused on seven machines, and on ten the old root decides nothing.

**Cost.** Below ten machines, and until an upgrade to level 2 is finished, the loss of three of the root's voters needs `--force`. The guide's drill now runs on ten machines, with none.
