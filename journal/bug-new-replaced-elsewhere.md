# A disk with a last copy does not start once another machine has taken its name

Found by: an independent tester of the operator's tools.

**Open**, as `replaced-elsewhere`.

**How it showed.** Of a file's two stores, one was destroyed and the other only off. `node rm` refused the second, but a new machine at another address took its name at once. The old machine then refused to start, and the file stayed unreadable.

**Cause.** A join asks whether groups need the old disk, and not whether packs do, which the root cannot know. An old disk takes its name back only at its successor's address, where the successor cannot be running.

**What was done.** Nothing is lost: stop the successor and start the old disk at the successor's address, and the file reads again. The refusal now says so. That is a way round, and no fix.

**Not tried.** To let an old disk back whenever its successor is down would let a forgotten machine oust one that is only restarting, and take its shards away in turn.
The joining node could instead put the question of `node rm` to the namespaces and the stores, and wait. It would then wait for good where the old disk is truly gone, unless it is given another name.

**Test.** `TestTheLastCopyIsReadAfterAnotherMachineHasTakenItsNodesName` in `internal/node` expects the failure, and checks the way round.
