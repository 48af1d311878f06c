# empty-while-root-down

**Found** with two other waits, which [this entry](bug-new-rarer-waits.md) describes with a fix that was taken back. It stays open.

**How it shows.** Of five machines, D and E stay away after a power cut, and the voter A returns empty. The root has no majority. The voters B and C are sound, and wait.

**Why no rule mends it.** A group must commit while C alone is down (P36). Such a commit lies at most on A, B, D and E. Now let the same power cut come, and B return on an image from before it.
B, C and the empty A then hold just what they hold above, so they must act alike. If they go on, two faulty disks have lost a commit in silence. So they wait for D or E, whatever the root has admitted.

**Where it does not show.** If a set of notaries bears the silence of the empty voter and of those that are away, no root is needed: `TestOnTwelveMachinesANamespaceNeedsNoRootToGoOnWithoutAnEmptyVoter`.

**What the proof leaves.** Where just as many others are away as the set bears, the root's word that the disk is lost would end the wait, and the disk's own word could too.
That was not built: a volume that is only unmounted would then use up one of the two faulty disks.

**Test.** `TestANamespaceWaitsForAnEmptyVoterWhileTheRootIsDown` is expected to fail.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
The test now wants `unavailable` throughout the wait, and then the next commit at the next number.
