# Bug new. A log could use up its last segment before it knew that the disk was full

**How it showed.** `TestSickReplicaLeavesTheElectionToAnotherAndVotesInIt` had no leader for 30 s, once, [in a crowd](bug-new-crowded-consensus.md). The log shows unanswered pre-votes.

**Cause.** The rest of the last segment is all the room that votes have on a full disk. If the maker of spare segments is held up, entries take it first. That it had been held up is inferred.

**Fix.** Beyond three quarters of a segment, the writer waits until there is a spare or it is known that there is none.

**Test.** `TestADiskThatIsSlowToSayItIsFullStillHasRoomForVotes`.

**Cost.** A spare segment must be ready a quarter of a segment earlier, or appends wait. That was not measured.

## Still open

The fix holds only if what is queued for the log, when the disk is found full, fits the rest of the segment. That may be as little as a quarter of one, 2 MiB by default. The queue may hold 64 MiB, and one command 12 MiB.
The writer then waits for room, and the node's replicas answer no vote until there is some. A group with a majority of such nodes elects no leader. Nothing is lost.
It takes a disk that something else has filled, since Varve itself leaves `--reserve-bytes` free.
`TestALogWithMoreQueuedThanItsLastSegmentHoldsStillHasRoomForVotes` is marked as expected to fail (`queue-fills-last-segment`).

No fix was tried. A vote must follow its group's earlier entries into the log, so it cannot pass them. What is left to try is to admit no more than the spares that exist can hold,
which would refuse writes on healthy disks unless nine or so were kept, and to make the room for a command that is larger than a segment before it is admitted.
To let a vote pass its group's entries would not help: no leader could commit its first entry behind them. Nine spares that are only allocated, and not written, would cost no time, but 76 MiB on every meta node.
