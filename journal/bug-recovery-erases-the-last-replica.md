# A recovery erased the last replica before it had read the backup

Found by: an independent tester (a model) of suspected losses.

**How it showed.** Two of three meta nodes were lost. `ns recover` began to read the backup on the third, and the keeper died. The replica there, which had lacked one commit, was gone too.

**Cause.** `restore` cleared the group's log and rows first.

**Fix.** On a node with a replica, the heir's rows are built in scratch tables, and imported over the old ones in one step, as a snapshot is. A crash leaves the survivor or the heir.

**Other ways, and wrong guesses.** Not built: refusing such a node, which would strand a cluster with one meta node left; and copying the backup to a file first, which needs a way to resume after a crash.

**Cost.** On such a node the rows are written twice, with 64 MiB of memory and room for three copies. Not measured.

**Test.** `TestASurvivorOutlastsABackupThatIsLostWhileItsNodeReadsIt`. `TestARestoreIsFinishedAfterALossOfPowerAtAnyStep` now cuts the power at up to 64 syncs, where 16 were enough.
