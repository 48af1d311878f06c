# A folder's snapshot passed for a whole tree

**How it showed.** By review. `varve sync --delete varve://tiles@cited DIR` of 120cca21 deleted every local file outside the snapshot's folder.
Any S3 tool that syncs a bucket would have done the same.

**Cause.** A listing from the top gave the folder's files, and said so only in a field that those clients do not know.

**Fix.** The doors refuse a listing or a diff that reaches beyond the folder. A client of the API lifts that by the header `Varve-Knows`. A field
of the request would not do, since older gateways refuse fields that they do not know. S3 has no such way, and answers `AccessDenied`, as it does
for a key that is limited to a prefix. Tools take a 404 for an empty folder.

**Test.** `TestAClientThatKnowsNoFoldersSnapshotsIsNotShownOneAsAWholeTree`.

**fsspec's `rsync`** did the same with `delete_missing`, since the library sends the header. It lists on another thread, so its options cannot be seen. So `find`
refuses a listing from above the folder if `fsspec.generic` has called it (`test_rsync_takes_no_path_outside_a_folders_snapshot_for_deleted`). A mount cannot tell
who lists it, and the manual says what it shows.

**Cost.** An S3 browser cannot walk down to the folder from the top of the bucket.
