# New bug. A folder that holds only an S3 marker is listed, but does not exist

Found by: an independent tester of the clients.

**How it showed.** After an S3 tool had made `empty/`, `fs.ls` of its parent showed the folder, and `fs.exists` said no. `revert` of the marker's deletion said that the version had changed nothing.

**Cause.** A listing leaves out its own folder's marker, and fsspec took an empty listing for no folder. A diff leaves out all markers.

**Fix.** `revert` says what is so: that no file changed, and that it does not revert markers. It still cannot bring one back, since only the S3 door writes them; the limits say so.

**Still open, after a fix that was undone.** A listing said whether its folder was marked, and fsspec took that for a folder. A tester of the fix showed that `rm` then spared a file of that name, that `mv` of such a folder succeeded and did nothing, and that it still existed after `rm` of a list or a pattern.
Those were worse than the bug. To mend them, native writes would have to move and delete single markers, which was not tried.

**Closed since** by [journal 107](107-paths-at-one-moment.md).

**Tests.** `python/tests/test_markers.py`, and the expected failure `TestAFolderThatIsListedExists`.

**Cost.** None.
