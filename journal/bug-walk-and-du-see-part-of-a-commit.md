# `walk` and `du` saw part of a commit

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** A walk listed 4 or 44 files where every version had 24.

**Cause.** fsspec lists each folder, and asks about each file, by itself.

**Fix.** Both are made of one listing, and `sizes` reads one version.

**What else was weighed.** To pin the version would not help on a branch.

**Cost.** A walk lists its whole folder first, even if its caller prunes it.

**Test.** `test_a_walk_and_a_sum_are_of_one_version` in `python/tests/test_one_version.py`. Two older tests refused an inner folder's listing. There is none now, so they refuse the first.
