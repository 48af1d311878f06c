# Bug. An outvoted replica that crashed forgot the verdict

**Found by** the author of [an earlier fix](bug-new-stopped-before-synced.md).

**How it showed.** It ran on its wrong rows until the next comparison, by default for up to six hours.

**Cause.** Only its own disk kept the verdict.

**Fix.** In two parts.

- The voters that agree go on asking one that differed, once a second, until it has left. If it has forgotten its digest, the leader has all compared again. That covers a crash before the verdict.
- That still let it serve for a few seconds. So it now tells the other voters its verdict before it stops, and they repeat it in their answers to its next start, which then stops for good while it is still in recovery.
  These two fields cover a crash during the verdict's sync, and replace nothing. To its group it is a lost disk, which `model/recovery.pml` has already.

**A wrong guess.** The first entry here said that no order of writes closes the gap, and so that nothing could. A reader saw that the other voters can hold the verdict.

**Other ways.** The voters could go by their own polls. But they may not have finished those, and would condemn a replica whose rows a snapshot has since replaced.

**Cost.** One message to each voter for each verdict, and one comparison more if a replica that differed restarts.

**Tests.** `TestAnOutvotedReplicaThatCrashesWhileItSavesTheVerdictServesNoRows` and `TestAnOutvotedReplicaThatLosesTheVerdictIsOutvotedAgainAtOnce`.
The first now starts the replica in recovery, as every node does.

**What is left.** If no voter that has heard the verdict answers, the replica is one whose wrong rows nobody has found, which is [unaided-leader-believed](bug-unaided-leader-believed.md).
