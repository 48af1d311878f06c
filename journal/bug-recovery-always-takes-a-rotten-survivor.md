# Every recovery took a survivor that had rotted

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** The heir could never be copied, and never served. The command exited 0, and each repeat took it again, beside two sound backups.

**Cause.** Nothing read the survivor's rows before it was chosen, and a group that did not serve was only a note.

**Fix.** Where there is a choice, each survivor reads its rows for up to half a survey's time. Past that it goes by whether its tables are known to be damaged. A rotten one counts as lost, unless nothing else is left. An heir whose damage shows later ends the command as unfinished.

**Cost.** Up to some seconds for each recovery.

**Test.** `TestARecoveryTakesTheBackupInPlaceOfASurvivorThatHasRottedUnseen`. No test has a survivor too large to read in time.
