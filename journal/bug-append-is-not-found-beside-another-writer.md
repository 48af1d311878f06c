# An append was not found beside another path's writer

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** In a namespace that keeps one version, 1 or 2% of `fs.open(path, "ab")` raised that a version had expired.

**Cause.** The old file was opened at a held version's number, and the hold ended before it was read.

**Fix.** It is opened as any file is, so that its reading goes on at the newest version if that has the same contents.

**Cost.** None. An append takes no hold now.

**Test.** `test_an_append_outlasts_the_version_that_it_began_at`.
