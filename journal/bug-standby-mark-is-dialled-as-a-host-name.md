# A standby's mark was dialled as part of its name

Found by: an independent tester (a model) of Python and fsspec.

**How it showed.** Clients looked up `+127.0.0.1`.

**Cause.** The `+` was not stripped.

**Fix.** It is, and standbys come after the others.

**Cost.** None.

**Test.** `test_a_standby_comes_last_and_without_its_mark`.
