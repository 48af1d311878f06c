# Bug. An outvoted replica that crashed forgot the verdict

**Found by** the author of [an earlier fix](bug-new-stopped-before-synced.md).

**How it showed.** It ran on its wrong rows until the next comparison, by default for up to six hours.

**Cause.** Only its own disk kept the verdict.

**Fix.** The voters that agree go on asking one that differed, once a second, until it has left. If it has forgotten its digest, the leader has all compared again. That covers a crash just before the verdict too, and takes no new message.

**Cost.** Those questions, and one comparison more if an outvoted replica restarts.

**Test.** `TestAnOutvotedReplicaThatLosesTheVerdictIsOutvotedAgainAtOnce`.

**Still open.** It runs for those few seconds, and for as long as the hashing takes. A crash before any write has reached the disk leaves what a crash before the verdict does, so no order of writes closes that.
To stop only after the sync would satisfy `TestAnOutvotedReplicaThatCrashesWhileItSavesTheVerdictServesNoRows`, and would only let the wrong rows serve longer. That test still expects the bug.
