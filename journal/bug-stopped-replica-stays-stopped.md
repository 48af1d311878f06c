# One read error stopped a replica until its node restarted

Found by: simulation seed 7311869. [Entry 319](319-a-stopped-voter-lends.md) had such a replica lend its entries, and left it stopped.

**How it showed.** With one voter away, the leader met a read error in its log while it caught the other up. The error passed at once, and the group never served again (P38).

**Cause.** Nothing started a stopped replica. It is replaced, but only by a group that has a majority without it.

**Fix.** A replica that EIO has stopped, or kept from starting, is started again from the disk after 5 s, with pauses that double up to two minutes. It takes the path that follows a snapshot, and keeps its standing in recovery.
One that was retired, replaced or condemned meanwhile stays stopped. So does one that stopped for any other reason, since that would only recur.

**Still so.** A failed sync stops all of a node's replicas until it restarts, since it can never be tried again and believed. A group whose newest entries lie there alone waits for that.

**Cost.** While the error lasts, each try logs it again.

**Test.** `TestAReplicaThatAReadErrorHasStoppedRunsAgainOnceThatHasPassed` and `TestAReplicaThatIsRetiredAfterAReadErrorStaysStopped` in `internal/metadata/consensus`.
