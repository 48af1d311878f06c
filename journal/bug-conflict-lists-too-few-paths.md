# A conflict listed too few paths

Found at de1d3e55 by an independent tester (a model) of the state machine.

**How it showed.** With one store down, a merge listed one of ten contested paths. Its owner chose `ours`, which undid the other nine unseen.

**Cause.** The check looked for no conflicts past a degraded pack, and answered with those that it had rather than wait for the mend. A large commit with conditions likewise answered after its first piece that had one.

**Fix.** From level 2 on, a check that has found a conflict passes over degraded packs, and every check goes on to its end or to 100 paths. To wait for the mend would also give the whole list, but up to 15 s later, or `unavailable` instead.

**Cost.** A large commit that fails is told so only after its whole check.

**Tests.** `TestAConflictListsThePathsBeyondADegradedPack`. The seeded histories had excused a short list beside a degraded pack, and no longer do.
