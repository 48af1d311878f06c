# Bug. The refusal of an overtaken write did not list the damaged file

**How it showed.** `TestSourcesThatAreFarBackAreReadWhereverTheySlide/true` failed in `make test` at f91af32.

Found by: CI.

**Cause.** The system, and not chance. Two changes were made apart, and met in a merge without a conflict. One added this test, which wants the rotten file among the error's `paths`.
The other (4b54a0d) turned [a false `damaged`](bug-new-overtaken-rollback.md) into `unavailable`, by making a new error from the old one's message. That dropped the paths, so a program could not tell which file was meant.

**Fix** (2c404e6). The new error has the paths of the old one.

**Test.** The same. Without the line that copies the paths it failed 20 times of 20, and with it passed 100 of 100.
For a while it was changed to look for the path in the message. It asks for `paths` again since 98beabb.

**Cost.** None.
