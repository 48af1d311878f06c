# The dates of `ListObjectVersions` depended on the page's size

Found by: an independent tester (a model), as a lead of [journal 323](323-checking-the-fixes-of-two-faulty-disks.md).

**How it showed.** Versions of one key from the same millisecond tied across a page's end, and those after it were out of order.

**Cause.** [Each is dated before the next newer one](bug-s3-restore-still-leaves-rewritten-files-out.md), and a page did not know the one before it.

**Fix.** A page that begins among a key's entries first looks at those of the 1,000 versions before. The marker also says how early its entry was dated, which makes it exact for a longer run.

**What else was weighed.** To put the date itself in the marker needs no look. But a gateway of de1d3e55 hands that field on unchanged, to another key. To read all of a key's newer entries for each page is quadratic.

**Left.** With a marker that the client has made itself, it is exact only for runs within those 1,000 versions.

**Cost.** One more query for such a page.

**Test.** `TestAnObjectsHistory/paged`.
