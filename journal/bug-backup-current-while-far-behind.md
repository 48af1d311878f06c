# Status called a backup current once its leader was gone

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** A backup was 39 s behind. When the replicas died, `status` said `backup current`. A second tester saw a new leader start the lag again at 0.

**Cause.** The lag was only in the leader's memory, and no report counted as none.

**Fix.** The line says that it is not known while a node is silent, or a namespace has no majority, waits or does not count. A follower keeps the dates of the entries that are not backed up, and reports them once it leads. The lag still begins again if all replicas restart, or if the backup is given up. `--json` has no field for "not known".

**Cost.** None.

**Test.** `TestABackupIsNotCalledCurrentWhileNoLeaderCanSay`, `TestANewLeaderOwnsUpToTheLagThatItTakesOver`.
