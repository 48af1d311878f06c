# The newer disk that a waiting group needed was set aside

Found by: an independent tester (a model) of [the fix for two old voters](bug-two-old-voters.md).

**How it showed.** A group with two old voters waited, and `status` said to put a newer disk back. That disk was then taken for an old one. Its node joined as a new incarnation and set its replicas aside, and the recovery that was left lost the commit (P95, P1).

**Cause.** The image had run meanwhile, and its watchers had its counter, which the true disk lacks. The root admits such a disk if each group has a majority without it, and it counted the two voters that could not serve.

**Fix.** A replica says when the notes are ahead of every voter that answers it, also while it waits for one. While any does, a disk of its group that seems old is not admitted, and nothing on it changes.
Its node says what to do: delete the file `ledger`, and start again. That is safe for a disk that really is old too, since every start is a recovery. An empty disk is admitted as before.

To hold the counter back while any replica recovers would spare that step, and was not built: one group that waits would switch the alarm off for all the others.

**Cost.** Such a node needs an operator. Admitting an old disk takes one more round of questions, of at most a second.

**Still so.** If the other two voters have not asked the notaries yet, as just after their own restart, the disk is admitted. Its replicas then stay in `meta.former-*` until the group is whole.

**Test.** `TestTheNewerDiskOfOneOfTwoOldVotersIsNotSetAsideThoughItSeemsOld` in `internal/node`. The finder's script wants the group to serve with no further step, which it does only with its argument `ledger`.
