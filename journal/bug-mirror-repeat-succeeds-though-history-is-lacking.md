# Bug. A repeat succeeded though the mirror lacked history

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** After a shorter retention or a removed snapshot in the mirror, the repeat exited 0.

**Cause.** It had a check of its own, which looked only at the source's head, and took a removed snapshot for one that is there.

**Fix.** The finish and the repeat share one comparison, `findShortfall`. The error names what is lacking.

**Cost.** A repeat lists the files of the head and the changes between snapshots.

**Test.** `TestARepeatFailsOnceTheMirrorHasLetGoOfWhatItsSourceKeeps`.
