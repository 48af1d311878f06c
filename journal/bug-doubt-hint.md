# Bug. A merge in doubt advised a side that is refused

**Found by** a reader (a model) of the manual and the journal.

**How it showed.** Beneath "a file may have come and gone", the command advised `--on-conflict ours or theirs`.

**Cause.** It had one hint for all conflicts.

**Fix.** That one has its own.

**Cost.** None.

**Test.** `test/upgrade/mirror_untold_test.go`.
