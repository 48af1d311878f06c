# Bug. A repeat ignored the names of removed snapshots

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** `--removed-snapshots=draft-1` on a finished mirror exited 0, and the name was then given again.

**Cause.** The repeat's check passed over removed snapshots.

**Fix.** The [shared comparison](bug-mirror-repeat-succeeds-though-history-is-lacking.md) wants each such name taken. The error says how to take it.

**Other ways, and wrong guesses.** To create and remove the snapshot would let it mean other files for a moment, and for good if the command were killed. So that is left to the operator.

**Cost.** None.

**Test.** `TestARepeatFailsOnceTheMirrorHasLetGoOfWhatItsSourceKeeps`.
