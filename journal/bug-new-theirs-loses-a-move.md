# Bug. `theirs` deletes a file whose move it leaves out

**How it showed.** A branch moves `a` to `b`, and another commit writes `b`. A merge with `theirs` succeeded, kept their `b`, and deleted `a`. The file was then only in older versions,
until they expired. After `mv --if-absent`, the command line advised just that merge.

**The cause.** A move is a deletion and a write, and each was decided by itself.

**The fix.** An intent notes that its file was moved from a path of the base, also by way of other names, or edited before or after. `theirs` does not leave such an intent out: it is a
conflict that lists the destinations, and the transaction stays open. To keep the source instead is no answer where the transaction has written something else there, as in a swap.
A file that was put under a passing name and then renamed is as good as put, and yields.

**The test.** `TestTheirsDoesNotDeleteAFileWhoseMoveItLeavesOut`; all six cases failed with "the file is neither where it was nor where it was moved to". The model follows the rule.
The lab's checker took every conflict under `theirs` for a breach. It now allows one that lists nothing but the destinations of the transaction's moves.

**The cost.** Such a merge needs a decision by hand, even if both sides made the same move. Entries apply differently, and an intent has a new field; older intents count as not moved.
