# Bug. A filter hid a folder that had become a link

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** `sync --delete --follow-links --include '*.tif'` deleted a folder's files from the namespace, after the folder was moved and a link left in its place.

**Cause.** The link's own name was held against the filter, as a file's.

**Fix.** A link to a folder elsewhere is refused if it has a file that would be taken. Nothing is deleted behind a link that is broken, or that was to be followed. Nor is a file that is named like a partial one and is there.

**Other ways, and wrong guesses.** At first every link to a folder was refused under `--follow-links`. That refused links within the folder, whose files come under their own paths, and links to folders that have nothing to take. The look behind a link then missed a second link, as a tester (a model) showed. It also [passed over a folder that cannot be read](bug-include-passes-over-an-unreadable-folder.md).

**Cost.** With `--include`, a look at the folders above each path that is to be deleted.

**Test.** `TestAFilterDoesNotHideAFolderThatHasBecomeALink` and `TestASyncUpwardsDeletesNoFileThatItHasOnlyPassedOver`.
