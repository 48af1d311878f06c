# A forced `root recover` let every old disk go on

Found by: an independent tester (a model) of [the fix for needed disks](bug-newer-disk-put-back-is-set-aside.md), which caused it.

**How it showed.** On three machines, two disks that were known to be old both went on. They were a namespace's majority, which served in its old era and gave a version again (P95, P141).

**Cause.** The node answered `unavailable`, so the client asked the next one, which went on too.

**Fix.** A node goes on only if no other that it knows of is a member or about to be, and it says so before it asks them, since a second tester revived two with commands half a second apart. Its answer ends the client's tries. `ns recover --force` likewise waits for one that is on its way, and calls on no disk that would give another namespace a majority.

**Other ways.** To keep such a disk's replicas out of their old era altogether would also cover an operator who forces both sides of a cut. It needs a change to consensus, and was not built.

**Cost.** `root recover` must be run twice there. Two namespaces whose only replicas are on a second old disk can hold each other up.

**Test.** `TestOfTwoOldDisksThatAreRecalledAtOnceAtMostOneGoesOn` (with `model/recall.pml`), `TestAForcedRecoveryOfTheRootGoesOnWithOnlyOneOfTwoOldDisks`, `TestNoOldDiskIsRecalledThatWouldGiveAnotherNamespaceAMajority`.
