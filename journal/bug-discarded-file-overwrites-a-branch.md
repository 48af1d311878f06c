# A discarded file overwrote a branch's

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** With `autocommit=False`, `close` had published the file before `discard`.

**Cause.** The option was dropped at any ref. fsspec's caches of whole files dropped it everywhere.

**Fix.** It is obeyed on every layer. A cache's discarded file also stays out of its transaction.

**Cost.** A program that gives the option must call `commit()`.

**Test.** `test_without_autocommit_only_commit_publishes` in `python/tests/test_given_up.py`.
