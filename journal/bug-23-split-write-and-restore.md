# Bug 23. In a write that the client splits, a restore undoes its neighbours

**How it showed.** Beside 1,000 other changes to a transaction, a restore of `d/` undid a copy into `d/` and a deletion in it. In a small write both stood.

**Cause.** `checkApart` did not count a restore as reading its folder. Nor did it see that a folder's copy or move may write a path that another part writes, which one write refuses.

**Fix.** The write is refused, unsent, if a restore meets anything that an earlier part changed, or any write meets what an earlier part wrote. Python already refuses all folders in parts.

**Test.** `TestPartsThatWouldUndoEachOtherAreRefusedUnsent`.

**Cost.** The client does not know which paths a folder holds. So a split write that copies a folder and puts a new file into it is refused too, and must be made as two.
