# The members of an archive could not be published

Found by: an independent tester (a model) of suspected losses.

**How it showed.** `fs.pipe` of a sound archive raised `tarfile.ReadError`.

**Cause.** Each open file had a lock of its own, but members share one position.

**Fix.** All open files of a call share one lock, but for the kinds that are known to stand alone.

**Cost.** Such files are read one at a time.

**Test.** `test_the_members_of_an_archive_are_published_together`.
