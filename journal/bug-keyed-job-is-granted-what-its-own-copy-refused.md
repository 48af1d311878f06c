# A keyed job is granted what its own copy had refused

**Superseded.** From level 3 on, a repeat whose base has expired is [refused at its beginning](338-a-late-repeat-is-refused-at-its-beginning.md). What this entry says of such a repeat is level 2's.

Found by: an independent tester (a model) of the last fixes. It is open.

**How it shows.** A job copies or moves a folder, and is then refused an `--if-absent` write to a file there. Once its base has expired, its repeat is granted that write, and its commit is `invalid`. Nothing applies twice.

**Cause.** A repeat is excused every path that it has [taken again](bug-keyed-job-with-two-excuses-is-not-replayed.md) from its first run. `noteRefusal` lists such a refusal only for a file that was moved, and a write that is no move. No fix was tried.

**Test.** The script of this name in `test/cases` is expected to fail.
