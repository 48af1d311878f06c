# The refs of one commit counted from different heads

Found by an independent tester (a model) of the core, in [the fix of `moving-ref-expires`](bug-moving-ref-expires.md).

**How it showed.** With three versions kept and other writers at work, a commit copied from `~0`, `~1` and `~2`. In 12 of 150 it was acknowledged with a `~2` that was newer than its `~1` or `~0` (P119).

**Cause.** The head is fixed once, but each ref is held by an entry of its own. One whose version had expired by then took what it named at that later moment.

**Fix.** Only a ref that is the only one of its base may do that. Otherwise the write is `unavailable`, and its repeat counts from a new head.

**Another way, not built.** One hold that keeps every retained version would spare the refusal, and the limit of 16 holds. But it would stop all expiry for as long as any such write lasts, which an upload can make hours.

**Cost.** A commit with several such refs is tried again if one of them is about to expire, and for as long as others write so fast that it always is.

**Test.** `TestTheRelativeRefsOfOneCommitNeverCountFromDifferentHeads`.
