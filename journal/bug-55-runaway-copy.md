# Bug 55. A large copy cannot be stopped

**How it showed.** One request of 60 KB copied a folder of 100,000 files 1,000 times. It went on after its client had left, `txn abort` refused its ref, and `ns rm` said to abort it first.

**The cause.** Clients were kept away from spills altogether, so that none could commit a part of another's, and a spill's jobs had no bound.

**The fix.** A writer may abort a spill that the log is at work on. Its sender is told `invalid`, since it would repeat an `unavailable`. One that is only being sent is still left to its sender.
And a spill's jobs fail once it changes ten million paths more than twice what all commits ever have, which no copy, move or rollback of one folder can.

**The tests.** `TestALargeCommitThatItsSenderHasLeftToTheLogCanBeAborted` and `TestOneCommitCannotMultiplyANamespaceWithoutBound`.

**The cost.** A larger commit needs a transaction, which has no such bound, but can be aborted. `Abort` has a new field, and entries apply differently than before.
