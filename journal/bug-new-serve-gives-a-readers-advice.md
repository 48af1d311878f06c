# Bug. `varve serve` gave a reader's advice

**How it showed.** A node whose directory had lost a part, such as `store`, refused to start, said rightly to put it back, and then ended with "No wrong bytes were delivered. Bring back the lost nodes, or publish the files again." No node was lost, and no file needed publishing.

**The cause.** The command line chooses its advice by the error's code, and that for `damaged` is written for downloads.

**The fix.** `serve` has advice of its own for `damaged`, as the check of an export has.

**The test.** `TestANodeThatRefusesItsDirectoryGivesAnOperatorsAdvice` in `internal/cli`. **The cost.** None.
