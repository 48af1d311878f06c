# A folder's snapshot passed for a whole tree

**How it showed.** By review. `varve sync --delete varve://tiles@cited DIR` of 120cca21 deleted every local file outside the snapshot's folder.
Any S3 tool that syncs a bucket would have done the same.

**Cause.** A listing from the top gave the folder's files, and said so only in a field that those clients do not know.

**Fix.** The doors refuse a listing or a diff that reaches beyond the folder. A client of the API lifts that by the header `Varve-Knows`. A field
of the request would not do, since older gateways refuse fields that they do not know. S3 has no such way, and answers `AccessDenied`, as it does
for a key that is limited to a prefix. Tools take a 404 for an empty folder.

**Test.** `TestAClientThatKnowsNoFoldersSnapshotsIsNotShownOneAsAWholeTree`.

**fsspec's `rsync`** did the same with `delete_missing`, since the library sends the header. The first fix looked for `fsspec.generic` on the stack, which left
`fsspec.fuse` and every other tool that syncs. Now any listing that leaves the file system is refused from above the folder. Its own `get`, `cp` and `cat` still work
from there, since they delete nothing (`test_no_listing_passes_a_folders_snapshot_off_as_a_whole_tree`).

**A mount** showed the folder at its usual path, with nothing beside it, and `rsync --delete` believed that. It cannot tell who lists it.

| option | |
| --- | --- |
| Make the folder the mount's root | `rsync --delete mount/ copy/` would then delete even more, and nothing would have said so. |
| Give `EACCES` for the folders above | It rests on each tool's care after an error, and a person could not walk down. |
| Refuse the mount, and name the address that works (chosen) | It fails before any tool runs (`TestAMount/folder`). |

**Cost.** An S3 browser, or fsspec, cannot walk down to the folder from the top of the bucket.
