# A new machine shut out a disk with a last copy

Found by: an independent tester of the operator's tools.

**How it showed.** Of a file's two stores, one was destroyed and the other only off. `node rm` refused the second, but a new machine at another address took its name at once. The old machine then refused to start.

**Cause.** A join asked whether groups need the old disk, and not whether packs do, which the root cannot know.

**Fix.** The member that takes the join to the root puts the questions of `node rm`. The newcomer waits, and says why. Shards are read for 5 s at most, since the repair of a large store may be waiting for that very machine. So a loss that no row knows of can be missed. The old disk can then still be started at its successor's address.

**Other ways, and wrong guesses.** At first only the refusal's words changed. To let an old disk back whenever its successor is down would let a forgotten machine oust one that is only restarting.

**Cost.** Such a join takes seconds more. If the disk is truly gone, it needs `node rm --force` or another name.

**Test.** `TestAnotherMachineDoesNotTakeTheNameOfANodeThatHasALastCopy`, in place of the test that expected the failure.
