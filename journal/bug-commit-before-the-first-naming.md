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

**Third fix: the root.** It presumes no set, and so asked nobody, even when its map had four machines. On real nodes: n3 stops, n4 joins, n1 and n2 are imaged, n5 joins, the root names a set and creates a namespace.
From the images and n3 the root then answered `not_found` for that namespace, in under five seconds. Now it asks every node, as a namespace does. `Directory.PossibleNotaries` alone says whether a group must.

The root had been spared since a node that it has just admitted may need it in order to start. That guess was wrong: such a node asks to join again, and the root already does without a disk that does (`findVacated`).
What it costs: if two of its voters restart after the fourth machine has joined and before the first naming, the root waits for every machine that is down, or for `node rm --force`.

**What is left** is the proof's case. Disks that have heard of no fourth machine are a cluster of three, and go on with what they have. So the bug is closed, and the case is among those where the promises end.

**Tests.** `TestAGroupThatIsFoundedWithItsSetAsksThatWhateverItWouldPresume`, `TestNoReplicaOfANewNamespaceIsEverWithoutNotaries`, `TestAGroupThatIsFoundedWithoutASetOutlastsImagesFromBeforeItsFirst` and `TestAGroupWithoutASetGoesOnOnceTheNodeThatItWaitsForIsRemoved`.
For the root, `TestRootDisksFromBeforeItsFirstSetWaitForTheFourthMachineThatTheyKnowOf` and `TestARootWithoutASetDoesNotWaitForAFourthMachineThatAsksToJoin`, and the clause `let-the-root-ask-nobody`.
`TestThreeDisksThatHaveHeardOfNoFourthMachineGoOnAsAClusterOfThree` has what holds of the rest.

`model/notary.pml` holds with `UNNAMED` in 19 million states, and with `ROOT` in 3.4 million. At first `ROOT` held without the new rule too: the model's second old disk forgot its log, but not that it had applied the naming. It now forgets both.

**Cost.** Up to 122 bytes of the map for each namespace, so a message between nodes may now have 20 MiB, and not 18.
