# Bug. A write to a branch that was made meanwhile asked no store

**How it showed.** All copies of a file had rotted. A client copied it from a snapshot into a branch, and tried again on `not_found`, while another made that branch.
About one such copy in four was acknowledged, and could not be read.

Found by: an independent tester of [the fix for late sources](bug-new-late-source.md), and the merge below by the author of this fix.

**Cause.** The references of a write to a transaction that is not there were an empty list, since the log would refuse it anyway. But a branch's name can come to life between the question and the entry.

**Fix.** That list is now `unresolved`, as for a snapshot that is not there. The log says `not_found` if the branch is still missing, and else `unavailable`, settled, on which clients start over.

A branch that is there for the question, and is made anew after it, needed nothing. What a copy from a ref takes does not depend on the branch, and a rollback or a copy within it is overtaken already.
Nor did a put whose blocks are skipped, whose question names no branch.

## A merge

**How it showed.** The commit of a small branch or transaction published files that had come there after its question: by a write that was under way, or in a branch that was made meanwhile.
They had been read for their own write, but that may be before the commit was asked for.

**Fix.** The references say which entry last gave the transaction a file, and the commit brings that. If there is a later one it counts as unread: it takes no more writes, and the leader has all its files read.

**Tests.** In `internal/gateway`, these failed first: `TestAWriteToABranchThatIsMadeAfterItsQuestionTakesNoRottenFile`, `TestAMergeIsNotAcknowledgedOnTheReadingOfAnEarlierWrite` and `TestTheMergeOfABranchThatIsMadeAfterItsQuestionHasItRead`.

**Cost.** New fields: `written` in `References`, and `asked_written` in a `CommitTransaction`. Entries up to format 3.10 lack it, and apply as they did.
A commit that a write overtakes waits among the large commits. A write whose branch goes while it waits for a leader may be `unavailable`, or `unknown` until it is settled, where it was `not_found`.
