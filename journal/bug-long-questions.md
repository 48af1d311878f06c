# Writers got no answer for minutes behind busy disks

Found by a reader (a model) of the limits, in [an earlier entry](bug-new-admitted-limits.md).

**How it showed.** While all disks with one of its files were very busy, a large write to a branch was silent for up to 5 minutes, and so were the writers of a folder whose rollback had been overtaken (P35, P98).

**Cause.** The write's last question to the stores was bound to its request. The rollback held its folder for as long as its question took.

**Fix.**

- The last question goes on between attempts, as the reading before it does, and its client hears "in progress" every 5 s. Only an answer that comes while an attempt waits is used, and the stores' roll is then called as always.
- A client that cannot ask again gets `unavailable` once the stores have been silent for 40 s.
- From level 2, a rollback holds its folder for 20 s at most. A write after that overtakes it, so it asks again.

**Another way, not built.** To acknowledge on the roll alone, when the disks do not answer, would serve everybody. But those disks may have died since the reading.

**Left.** A client that cannot ask again still waits for a reading that makes progress, however large. It could only be refused.

**Cost.** A rollback does not end while its questions take over 20 s and its folder is written during each.

**Tests.** `internal/gateway/commit/long_questions_test.go`.
