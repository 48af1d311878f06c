# A move by a pattern took half of another's write to a branch

Found by: the author (a model) of the fix to fsspec's `mv`.

**How it showed.** The moved files had a new index without its part.

**Cause.** The names came from a listing, and the contents from the branch as it was later.

**Fix.** From level 2 on a move of one file takes `if_seen` for its source, and `mv` gives it what the listing showed.

**What else was weighed.** A copy and a conditional deletion, as outside a branch, would give a keyed job another fingerprint than it had, and hide the move from `theirs`.

**Cost.** Such a move can be a `Conflict`. Below level 2 it is sent again without the condition.

**Test.** `test_a_move_takes_no_half_of_a_commit`.
