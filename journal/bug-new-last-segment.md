# Bug new. A log could use up its last segment before it knew that the disk was full

**How it showed.** `TestSickReplicaLeavesTheElectionToAnotherAndVotesInIt` had no leader for 30 s, once, [in a crowd](bug-new-crowded-consensus.md). The log shows unanswered pre-votes.

**Cause.** The rest of the last segment is all the room that votes have on a full disk. If the maker of spare segments is held up, entries take it first. That it had been held up is inferred.

**Fix.** Beyond three quarters of a segment, the writer waits until there is a spare or it is known that there is none.

**Test.** `TestADiskThatIsSlowToSayItIsFullStillHasRoomForVotes`.

**Cost.** A spare segment must be ready a quarter of a segment earlier, or appends wait. That was not measured.

That held only for a short queue. [A long one](bug-queue-fills-last-segment.md) was mended later.
