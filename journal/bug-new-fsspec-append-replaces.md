# New bug. An append through fsspec replaces more than it should

**Found by** an independent tester of the clients, as a lead that the test below confirmed.

**How it showed.** An append dropped the file's type and metadata. After a `seek` it wrote over old bytes, which a local file in that mode never does.

**Cause.** An append is a put of the old bytes and the new, and took only the bytes from the old file. They were gathered in a file that is not in append mode.

**Fix.** It keeps the type and the metadata, unless others are given. It drops `mtime`, and the checksums of rclone and s3cmd: a tester of the fix found that rclone called the file corrupt. Each write goes to the end.

**Test.** `test_an_append_keeps_what_was_there`.

**Cost.** None.
