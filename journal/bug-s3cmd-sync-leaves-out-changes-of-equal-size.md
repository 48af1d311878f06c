# `s3cmd sync` left out changes of equal size

Found by: an independent tester (a model) of public bug reports.

**How it showed.** Tiles were published with `varve put`, recomputed at the same size, and synced with s3cmd. It sent nothing and exited with 0. A sync downwards left stale files in the same way.

**Cause.** A file from a native door has no MD5, so its ETag has the multipart form. s3cmd then asks for its head, looks for `md5:` in the metadata `s3cmd-attrs`, and without that compares sizes.
[The fix for rclone](bug-rclone-checksum.md) had met the same behaviour, and had been written for rclone alone.

**Fix.** One table says where each such tool keeps its sum, and the door fills it in for either. Attributes that are stored without a sum, as `--no-check-md5` leaves them, get one added.
s3cmd sends no `User-Agent` at all, which is how it is known. A wrong guess costs only the reading of the file.

**What else was weighed.** To give every caller the sum would make each `HEAD` of a checkpoint read all of it. An MD5 at each write would leave out all stored files, and uploads that skip known blocks.
The AWS command line and mc go by size and time, and the time of a file changes with each write, so they need nothing. None of these was built.

**Cost.** s3cmd asks for the head of every such file whenever it lists a folder for a sync, so the first sync reads the folder once at each gateway that it meets.

**Test.** `TestOtherToolsWorkOnFilesFromANativeDoor/s3cmd`, with the real program: both directions, and that equal files are not sent again.
