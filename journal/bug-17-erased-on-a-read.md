# Bug 17. A removed replica was erased on the word of a read

**How it showed.** It was found by reading. The leader and the leaver could commit the removal alone. Once the leaver was erased one disk had those entries, and one rollback could lose them.

**Cause.** The leader confirmed its report with a fresh read, which needs heartbeats and no disk.

**Fix.** It was made with [journal 42](42-every-start-is-a-recovery.md): `confirm` in `fleet/replicas/take.go` has the remaining members commit an empty entry first.

**Test.** `TestARemovedReplicaIsErasedOnlyOnceThoseThatRemainHaveCommittedWithoutIt`. With the fresh read put back it fails: the replica is to be erased while one other disk has its removal.

**Cost.** One entry for each removal.
