# Bug. Rows that are known to be in doubt are read

**How it showed.** Replicas differed, and no majority could say which was right: a voter was away, or the two that agreed were a replica and its copy. `status` said `REPLICAS_DIFFER`, and the leader went on answering
from its own rows, with files that no other replica had and `not_found` for those that it lacked.

**The cause.** A dispute only kept a replica from being copied.

**The fix.** An answer says whether its replica is in dispute. A client's read of a file, a listing, a log, a diff, the snapshots or S3's uploads and their parts is then put to every replica, at the same version. It is given only if at least two answer and
all of those agree, and is else `unavailable` (`meta/disputed.go`). To refuse every read would be simpler, but a dispute beside a voter that is gone for good has no end, and would lock every file away.

**The test.** `TestWhileReplicasDifferOnlyWhatTheyAgreeOnIsRead` failed without the fix, for fresh reads and for those in an outage.

At first this broke a rule of outages. A disputed replica's word that a snapshot is removed was dropped, since a replica that was behind still had the snapshot. That one knew of no dispute, and so its files were served.
Such a word now makes the read `unavailable`. `TestInAnOutageADisputedReplicaStillObjectsToARemovedSnapshot` failed without that, and `TestUploadsAndPartsThatReplicasDisputeAreNotListed` until those lists were compared too.

**The cost.** None without a dispute. During one, such a read takes a second round, and fails while a replica lags, or only one answers. A log, a diff or a read of a transaction may fail while it is being written to. `Answer.disputed` is new.

**What is left.** Nothing is in dispute until the replicas next compare, by default within 6 hours. `TestRowsThatHaveGoneWrongSinceTheLastComparisonAreNotRead` is expected to fail, as the known bug `wrong-rows`.
Only to compare every answer would close that. It would double each read's work, and one replica could no longer serve snapshots in an outage (P37). That was not tried.
Writes, the queries of upkeep, and what depends on the moment (`ns show`, `txn ls`, `branch ls`, `lost`) go by the leader's rows during a dispute too.
