# The console's review did not mark what the merge would list

Found by a model that read the journal and the tests.

**How it showed.** A branch's page missed a new file in a folder that the branch had deleted, a file that it had rewritten unchanged, one that came and went, and all of Zarr's conflicts. It still marked one that had been answered.

**Cause.** The console guessed at conflicts from the diff and the newest listing, and so was a second and poorer copy of the log's check.

**Fix.** A query runs that very check, without writing (`review.go`). `Diff` gives its paths to a caller that asks for `contested`. The console marks those, and lists the ones that are not on its page. Beyond 10,000 paths or 5 s, or below level 2, it says that there may be more.

**Cost.** Each page of a branch that is behind costs its whole check, for up to 5 s.

**Tests.** `TestAReviewMarksWhatNoDiffShows`; the seeded histories compare reviews with their model; `TestABranchThatMayConflictInADeletedFolderDoesNotLookClean` in a browser.
