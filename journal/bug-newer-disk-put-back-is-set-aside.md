# The newer disk that a waiting group needed was set aside

Found by: an independent tester (a model) of [the fix for two old voters](bug-two-old-voters.md).

**How it showed.** A group with two old voters waited, and `status` said to put a newer disk back. That disk was then taken for an old one. Its node joined as a new incarnation and set its replicas aside, and the recovery that was left lost the commit (P95, P1).

**Cause.** The image had run meanwhile, and its watchers had its counter, which the true disk lacks. The root admits such a disk if each group has a majority without it, and it counted the two voters that could not serve.

**Fix.** A replica says when the notes are ahead of every voter that answers it. A disk of its group that seems old is then not admitted anew. If every other voter says so, it goes on as the incarnation that it was, with a new lineage of its counter.
That is safe for a disk that really is old too: every start is a recovery, and the notes still hold the group. While a group has yet to ask its notaries, the disk waits.

Where an old disk is all that is left, `ns recover --force` calls on one such node by a new field of the greeting, and `root recover --force` does the same for the node that it is sent to. These replace the manual's step of deleting the file `ledger`, which contradicted its own rule.

**Other ways, and wrong guesses.** The first fix only refused the disk, and told the operator to delete that file. To hold the counter back while any replica recovers would let one waiting group switch the alarm off for all.
At first it went on also beside a silent voter, and `test/healing` found a truly old disk that was never replaced. To let every needed disk go on would turn a wait into a silent loss where there are no notaries.

**Cost.** Admitting an old disk takes one more round of questions, and up to a few seconds after its fellows' restart. For a node that goes on, its other groups rest on recovery alone, without the counter's alarm.

**Still so.** If the group's notaries are away too, the disk is admitted. Its replicas then stay in `meta.former-*` until the group is whole.

**Test.** `TestTheNewerDiskOfOneOfTwoOldVotersIsNotSetAsideThoughItSeemsOld`, and the two `TestAForcedRecoveryOf…ThatSeemsOld`, in `internal/node`.
