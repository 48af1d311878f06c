# Bug. A table memory without its unit hung the cluster

**Found by** an independent tester (a model) of the state machine.

**How it showed.** With `--table-memory 16` no entry was ever applied.

**Cause.** Sixteen bytes leave no room for any row.

**Fix.** Less than 128 KiB is refused at the start, by name.

**Other ways, and wrong guesses.** `--gateway-memory` and `--max-log-bytes` were at first refused too. Both are already raised to a size that works.

**Cost.** None.

**Test.** `TestASizeThatLacksItsUnitIsRefusedByName`.
