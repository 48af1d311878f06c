# `theirs` deleted the other side's file

Found at de1d3e55 by an independent tester (a model) of the core.

**How it showed.** A transaction had moved a file to a contested path. As the guide advises, its owner moved it on or deleted it, and committed with `theirs`. That deleted the other job's file.

**Cause.** Every edit of a listed path answered its conflict, also one that only took back the transaction's own file.

**Fix.** From level 2 on a deletion answers only if it is a plain one, of a file that is there, was not moved there, and has a path of the base. Otherwise the path stays contested, so `theirs` keeps the other's file and `ours` deletes it.

**Cost.** Such a commit needs a side to be chosen.

**Tests.** `TestToTakeBackOnesOwnFileLeavesTheOtherSides`, and the seeded histories.
