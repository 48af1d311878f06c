# A keyed job is refused the copy from another version

**Superseded.** From level 3 on, a repeat whose base has expired is [refused at its beginning](338-a-late-repeat-is-refused-at-its-beginning.md). What this entry says of such a repeat is level 2's.

Found by: an independent tester (a model) of the last fixes. It is open, and came with f18e9bd9.

**How it shows.** A job copies a file from `@v2`, is refused the same copy from `@v1`, and commits. Once its base has expired, its repeat is refused the first copy, and its commit is `invalid`. Nothing applies twice.

**Cause.** `digestOfWrite` leaves out a source's number, since the command line takes that from the head, which has moved by the repeat. With the number, [a refused copy from the head was granted](bug-keyed-job-with-two-excuses-is-not-replayed.md), which is the commoner job. So that change stays.
The request would have to say whether its caller named the number. That was not tried.

**Test.** The script of this name in `test/cases` is expected to fail.
