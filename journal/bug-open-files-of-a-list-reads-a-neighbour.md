# `fsspec.open_files` of a list read a neighbour

Found by: an independent tester (a model) of the clients and connectors.

**How it showed.** It gave the bytes of `scan1.csv` for `scan[1].csv`, or left the name out.

**Cause.** fsspec expands such a list itself, by `glob`.

**Fix.** Its names now mean what they do to `cat`. So does one string with a `*`, which a second tester found to go straight to `glob`.

**Cost.** One more of fsspec's functions is adapted. A `?` or a range with no `*` beside it needs `fs.glob`.

**Test.** `python/tests/test_absent_names.py`.
