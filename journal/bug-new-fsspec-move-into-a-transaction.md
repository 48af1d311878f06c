# New bug. An fsspec move into a transaction destroys the only copy

**Found by** an independent tester of the clients, in plain use.

**How it showed.** `fs.mv("tiles@work/x", "tiles/x")` inside `fs.transaction`, or to a `txn.url(…)`. The transaction did not commit, and the file was in neither place. A branch has no history, so it was gone.

**Cause.** Such a move is a copy and then a delete. The copy was only staged, while the delete applied at once.

**Fix.** A move into a transaction from outside it is refused, as the command line does.

**A sibling.** A move of several files to several places published them in the order in which it had met them, so it could delete a source before that was copied. Deletes now come last, and one move may not both take from a place and write there.

**Tests.** The first two of `python/tests/test_halves.py`.

**Cost.** Those moves are `Invalid`. Copy, and delete afterwards.
