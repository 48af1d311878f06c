# New bug. A folder that holds only an S3 marker is listed, but does not exist

Found by: an independent tester of the clients.

**How it showed.** After an S3 tool had made `empty/`, `fs.ls` of its parent showed the folder, and `fs.exists` said no. `revert` of the marker's deletion said that the version had changed nothing.

**Cause.** A listing leaves out its own folder's marker, and fsspec took an empty listing for no folder. A diff leaves out all markers.

**Fix.** A listing says whether its folder is marked, and fsspec asks that. `fs.ls` of such a folder is empty, and a recursive `rm` removes it. `revert` says what is so: that no file changed, and that it does not revert markers.
It still cannot bring one back, since only the S3 door writes them; the limits say so.

**Tests.** `python/tests/test_markers.py`.

**Cost.** `ListResponse` has a field `marked`.
