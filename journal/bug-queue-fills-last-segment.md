# A full voter with a long queue answered no vote

Left open by [an earlier fix](bug-new-last-segment.md), whose author (a model) noted it.

**How it showed.** Something else filled a meta disk while more was queued for the log than its last segment held. The writer waited for room, and so did every vote behind those entries, and the trimming that could have made room.

**Cause.** Up to 64 MiB are admitted on the strength of one spare segment, and Raft cannot take back what it has given to the log.

**Fix.** Commands do not get the last eighth of the last segment. If there is no spare for 0.4 s they are discarded, with their group's later appends, and the replica starts again from its log, as after a snapshot.
It had vouched for none of them. It needs no recovery, since its disk has not changed (`DISCARDS` in `model/recovery.pml`), unless its last recovery may have ended on what was discarded: the spent vote, or the entries up to its floor.
A frame that takes a segment by itself first has its room allocated, and another spare made. The timer covers only a disk that is full for a moment, and replaces a wait without end.

| weighed, and not built | why not |
| --- | --- |
| Allocate room for the whole queue in advance. | 76 MiB on every meta node, also on each of a local cluster's. |
| Admit only what the spares can hold. | It refuses bursts on healthy disks. |
| Always go through recovery. | On three machines, a full voter beside a dead one would go on waiting after it had room. |

**Cost.** Those commands end in `unknown`, and a leader that had some loses its term. On the path of a commit there is one more comparison and lock for each frame. A frame of over 6 MiB waits for a second spare, as the next one did before. Neither was measured.

**Tests.** `TestALogWithMoreQueuedThanItsLastSegmentHoldsStillHasRoomForVotes`, `TestTwoVotersWhoseQueuesFindNoRoomElectALeaderWithoutTheThirdAndLoseNothing` and `TestAReplicaRecoversAgainIfItsRecoveryMayHaveEndedOnWhatWasDiscarded`.
Their disks are in memory, where allocating room cannot fail.
