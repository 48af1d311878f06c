# A restore as of a moment left rewritten files out

Found by: an independent tester (a model) of the fixes to the doors and clients.

**How it showed.** `rclone copy --s3-version-at` restored 1 of 6 files, and exited 0.

**Cause.** [The first fix](bug-delete-marker-is-dated-after-the-put-that-follows.md) made a marker and the next version tie, and rclone breaks a tie only for the latest.

**Fix.** Both have milliseconds. An entry that is not older than the next newer one of its key is dated a millisecond before that. Versions and markers also come in one order now.

**Cost.** A version's date in this listing can be up to a second after its `Last-Modified`. At first [that held only within a page](bug-s3-dates-depend-on-the-page.md).

**Test.** `TestAnObjectsHistory/dated`, which no longer allows a tie.
