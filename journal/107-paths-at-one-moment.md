# 107. Several paths at one moment, and folders without markers

## A file that is moved to and fro

**The problem.** A branch has no version to pin. So fsspec looked each path of a list up by itself, and at the end asked again whether each look still held. A path that was absent both times passed,
although the file had been there in between. A test that always moved one file away from the path being asked for got neither of its two paths, and no error.

| option | verdict |
| --- | --- |
| An absent path says when it was last written. | It adds a field to an error, and still costs two requests for each path. |
| Refuse if the branch was written at all meanwhile. | A branch with one busy writer could never be read. |
| Look all the paths up in one query. | Chosen. `List` takes `paths`. |

One query cannot hold any list, since a request has at most 64 KiB, and it does not help two patterns, which are two listings. But the pages of a listing were already tied to one state of a branch, by a mark that makes a later page
a conflict if it meets anything written since the first. A look-up now returns that mark as `state`, and any listing takes it. So the final check of a call is of one moment, however many requests it needs.
Nothing new is stored or logged.

A `cat` of N paths on a branch made 3N - 1 requests for its files: a look, a read, and a second look for all but the last. It makes N + 1, up to 1,000 paths.

## Folder markers

**The problem.** A listing rolled a marker up into a folder, but left the marker out of that folder's own listing. So `ls` showed a folder which, by every other call, did not exist.
[An earlier fix](bug-new-marked-folders.md) made it exist, and then `rm` and `mv` answered wrongly, since no native write can name a marker.

**The rule** goes the other way: markers exist only at the S3 door, and the native listing passes over them all. It is one condition less in the query, and every native client agrees with no change of its own.
No entry's effect changes: a recursive copy, move or delete still takes markers along, so that none is left for S3's tools to find.

**Cost.** A listing steps over a folder's markers until it meets a file, where it used to stop at the first. A page still ends when its work is spent. An empty folder that an S3 tool has made does not show in `varve ls` or the console.

**Tests.** `internal/metadata/namespace/paths_test.go`, `python/tests/test_markers.py`, and the last two of `test_branches.py`.
