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
| A replica with no set asks every machine | It would wait for any that is down. |

**What is left.** The root, and a namespace that was made on three machines, have no set to be founded with. Two of their disks from before the fourth machine still hide a commit, if the third voter never had the first naming. `status` says `GROUP_DEGRADED` until it has.

**Tests.** `TestAGroupThatIsFoundedWithItsSetAsksThatWhateverItWouldPresume` and `TestNoReplicaOfANewNamespaceIsEverWithoutNotaries`. `TestAGroupThatIsFoundedWithoutASetOutlastsImagesFromBeforeItsFirst` is expected to fail.

**Cost.** Up to 122 bytes of the map for each namespace, so a message between nodes may now have 20 MiB, and not 18.
