# Python's `diff` lost the newest version between its pages

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** In a namespace that keeps one version, a long diff from a snapshot ended in `NotFound` beside another writer.

**Cause.** It went on at the first page's version, and held nothing.

**Fix.** A side that moves is held, as for `ls`. If both move, as from `~5` to the newest, neither is: two holds would count from different heads. That diff can still meet an expired version, and says so. It is open as `python-diff-of-two-moving-refs`, with a script of that name.

**Cost.** One more request, and a hold where versions expire.

**Test.** `test_a_diff_holds_the_newest_version`.
