# Bug. A write to a branch from far back never ended in a busy namespace

**How it showed.** Fourteen copies from `~150`, in one write to a branch, were `unavailable` at every attempt while other commits were made.

**Cause.** An [overtaken](bug-new-overtaken-rollback.md) write has the stores read all that its sources could come to name. The gateway asked about each version of each source, and so gave up beyond 2,000.

**Fix.** One question names a range of versions, and is answered from the table of dead files: each file that the source has had in that range, once. So there is no bound. A small commit from far back stays small for the same reason.

**Tests.** The end of `TestAWriteToABranchFromASlidingSourceEndsWhileTheHeadMoves`, and `TestSourcesThatAreFarBackAreReadWhereverTheySlide`, which also has a rotten file in the range. Both failed first.
`TestTheReferencesOfARangeOfVersionsAreAllItsFilesAndNoOthers` covers the pages.

**Cost.** A new field in a query, `through_version`, and nothing in the log. Such a write may now have the stores read a folder's whole history, and is refused if any file of that is damaged.
