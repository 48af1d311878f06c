# commit-before-the-first-naming

**Found by** the author of strict sets, by reading.

**How it showed.** A new namespace committed on two voters and a notary of the set that it presumed. Both voters went back to images from before its first naming, and the third had never had that. The notary was marked down by then, so all three presumed another set, and went on without the commits.

**Cause.** An old disk hears of a naming from the former set, and the first had none.

**Fix.** The gateway that creates a namespace chooses a set, the root keeps it in the namespace's record, and every founder's seed has it. The new field covers an image of a group's first moments, and replaces the presumed set and the first naming of such a group.
The root only stores the choice, so the policy is no rule of the level. If it picks other founders than the gateway foresaw, the set is safe all the same, and the leader names a better one.

| set aside | why |
| --- | --- |
| Acknowledge nothing before the first naming | The images forget the naming too. |
| The first naming needs every voter | A founder that has just died would stop the namespace until an operator came. |

**Second fix.** A namespace that was made on three machines has no set to be founded with. If none of its voters knows of one, a restart now asks every meta and store node in its map, and no longer only the set that it presumes.
That had been set aside, since it waits for any that is down. But a loss comes before a wait, and it takes two restarts before the group's first naming.

**What no rule mends.** Take images of A and B from when the cluster had three machines, and stop C then. More machines join, and A and B commit, as they must without one voter (P36). Then they go back to the images, C returns, and the newer machines are silent.
The three now hold and hear just what a cluster of three does after a power cut, which must go on (P38). To refuse the new machines while C is away would not save the commits: it would leave them to [`two-faulty-disks-of-three-machines`](bug-two-faulty-disks-of-three-machines.md).

**What the proof leaves.** A restart does not wait to hear of newer machines that are up, and the root asks none even if it has: a node that it has just admitted may need it in order to start.
There only the watchers' counters find the two disks old, and only if they are in time. To have the root ask was not tried.

**Tests.** `TestAGroupThatIsFoundedWithItsSetAsksThatWhateverItWouldPresume`, `TestNoReplicaOfANewNamespaceIsEverWithoutNotaries`, `TestAGroupThatIsFoundedWithoutASetOutlastsImagesFromBeforeItsFirst` and `TestAGroupWithoutASetGoesOnOnceTheNodeThatItWaitsForIsRemoved`.
`model/notary.pml` holds with `UNNAMED` in 19 million states. `TestImagesFromBeforeTheFourthMachineThatHearNothingOfItLoseNoCommit` is expected to fail.

**Cost.** Up to 122 bytes of the map for each namespace, so a message between nodes may now have 20 MiB, and not 18.
