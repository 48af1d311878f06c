# Bug. A download could rename another's partial file

**Found by** a reader (a model) of the manual and the journal.

**How it showed.** If a partial file was deleted and another download began, both between the check and the rename, the unfinished file got the name.

**Cause.** The check and the rename both went by a name that others share.

**Fix.** The file is first moved to a random name, and checked there. Another's is given back.

**Cost.** One more rename for each file. A kill between the two leaves a partial file that no repeat takes up.

**Test.** `TestADownloadDoesNotRenameAPartialFileThatAnotherBeganAtTheLastMoment`.
