# Bug. A repeat left a file lost that its source had again

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** The source was healed after the finish. The repeat exited 0 and fetched nothing.

**Cause.** Only an unfinished mirror asked again for its lost files.

**Fix.** A repeat does too. It uploads the blocks into a transaction that it then aborts, which heals them.

**Cost.** A question to the source for each lost file.

**Test.** `TestARepeatHealsAFileThatTheSourceHasAgain`.
