# One full disk under a leader stopped its namespace's writes

Found by: an independent tester of the operator's tools.

**How it showed.** Something else filled the leader's volume, while five other nodes had room. Every put was `full` until the node was drained, and `status` said only `STORE_FULL` (P51, P45).

**Cause.** A leader that is low on room refuses new files, to keep the rest for deleting. So its log never met a full disk, which was all that made a leader hand over or `status` speak.

**Fix.** A leader that has been low for two seconds hands over, if a majority of the voters has room, and no preferred leader that is low is given its groups back. Where no majority has room nothing moves, as before.
`status` names such nodes under the new code `META_DISK_LOW`, and the namespaces that refuse new files under `WRITES_REFUSED`.

**Test.** `TestALeaderThatIsLowOnRoomIsGoneRound` and `TestOkToStopDoesNotCountOnAVoterThatIsLowOnRoom` in `internal/node`.

**Cost.** Puts were `full` for about three seconds before the hand-over, [and no longer are](bug-short-dips-refuse-puts.md). The low replica is not replaced until its disk is wholly full or its node is drained, so until then the group adds no files if it loses another voter.
It goes on taking entries, like any follower that is gone round, so it may use up the room that it kept.

The planner now [moves such replicas](bug-low-replica-stays.md).
