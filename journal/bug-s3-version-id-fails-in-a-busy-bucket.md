# A kept version did not read in a busy bucket

Found by: an independent tester (a model) of the record of clients' requests.

**How it showed.** A GET by version ID got 503.

**Cause.** The door looked at the oldest version, which is the next to expire.

**Fix.** It finds the commit that replaced the object, and reads just before that, which is the last to expire.

**What else was weighed.** A first test wrote through S3, too slowly to show the bug.

**Cost.** One listing of the object's versions, for such reads alone.

**Test.** `TestAnObjectsHistory/expiring` in `test/s3`.
