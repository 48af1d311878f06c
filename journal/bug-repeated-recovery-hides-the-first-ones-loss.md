# A repeated recovery hid what the first had lost

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** The heir died before the report. The repeat said that all was kept up to a version above a lost commit.

**Cause.** The report had only the last gap.

**Fix.** Recoveries with no commit between them are reported as one. Any other of the last day that may have lost something gets a note.

**Cost.** A loss may be told twice.

**Test.** `TestARepeatedRecoveryOwnsUpToWhatTheFirstHasLost`.
