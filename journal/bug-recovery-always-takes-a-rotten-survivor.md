# Every recovery took a survivor that had rotted

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** The heir could never be copied, and never served. The command exited 0, and each repeat took it again, beside two sound backups.

**Cause.** Nothing read the survivor's rows before it was chosen, and a group that did not serve was only a note.

**Fix.** Where there is a choice, each survivor reads its rows for up to half a survey's time. Past that it goes by whether its tables are known to be damaged. A rotten one counts as lost, unless nothing else is left. An heir whose damage shows later ends the command as unfinished.

**What the fix brought out.** A tester saw the new test fail: the heir took the rotten node for its second voter, just before that gave up its tables, and so lost its majority. A node that knows its tables to be damaged now joins no group of under three voters, which costs the recovery about 5 s if it is chosen. The test checks that. A first try had it wait until the tables were given up, which the root may rightly put off for a minute.

**Cost.** Up to some seconds for each recovery.

**Test.** `TestARecoveryTakesTheBackupInPlaceOfASurvivorThatHasRottedUnseen`. No test has a survivor too large to read in time.
