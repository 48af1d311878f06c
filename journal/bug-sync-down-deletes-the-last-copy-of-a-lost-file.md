# Bug. A sync deleted the last copy of a lost file

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** A folder was renamed in the namespace, and its files were then lost. `sync --delete` deleted the local copies under their old names, and failed.

**Cause.** It deleted first, to make room where a file had become a folder.

**Fix.** It deletes once all is fetched and synced. What is in the way is moved aside until then, and back after a failure.

**Other ways, and wrong guesses.** Merely to delete last would lose a file where case is ignored: `IMG.tif` would pass for `img.tif`, and then go. So names that look like a wanted one are moved aside too.

A tester (a model) then found two faults of the fix. A disk with no room for both old and new files could never be synced. So on a full disk the files go first whose size or first block shows that they are no copy of a wanted one. And an upload published what a failed sync had set aside, which it now passes over.

**Cost.** A renamed file takes room twice for a while. While a file cannot be fetched, nothing is deleted, unless the disk is full.

**Test.** `TestASyncDownwardsThatFailsDeletesNothing`. The test of Ctrl-C wanted a deletion before the first download. It now wants a new folder then, and the unwanted file still there.
