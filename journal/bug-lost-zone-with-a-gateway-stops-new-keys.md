# A lost zone with a gateway in it stopped new keys

Superseded by [small-root-no-deposit](bug-small-root-no-deposit.md): such a change now waits for a third disk.

**Found by** an independent tester (a model) of the core. No release had it.

**How it showed.** Three machines had a fourth node, a gateway, in the first zone. That zone was lost. Commits went on, but `key create` was `unknown` until it returned.

**Cause.** A change of keys insists on a third disk if the root could not go on without one anyway. That was taken to hold for any four nodes at level 2, but a gateway alone is no notary.

**Fix.** It counts the machines as the root's set does.

**Test.** `TestAThirdDiskIsNotNeededWhereTheRootWouldGoOnWithoutIt`.

**Cost.** Such a cluster has `small-root-no-deposit`, as any of three machines does.
