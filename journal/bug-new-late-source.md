# Bug. A write relied on the stores' reading for an earlier commit

**How it showed.** The seeded model found a rollback on a branch, from `~0`, that put back a file about which the stores had not been asked. With real stores: a commit's bytes are read, and then rot.
The rollback is asked for, and has its own question answered. The commit lands, and then the rollback, which puts the rotten file in the place of the branch's sound one, and is acknowledged. So was a copy, and either from a date that is not over.

**Cause.** A file that comes late to a source was taken as just read for its own commit. But that reading may be older than the later request, by hours if the commit is large.
The first commit's loss is [in flight](bug-03-old-receipts.md). For the second it was over before it began.

**Fix.** A write to a branch or transaction from any ref that can move brings the head from before its question. If the ref has come to name another version, it is [overtaken](bug-new-overtaken-rollback.md), and the stores read its whole source.

**Tests.** `TestAWriteToABranchFromTheNewestVersionReadsWhatHasComeThereSince` in `internal/gateway`, and seeds 392, 470 and 617 of `TestRandomHistoriesWithTheFieldsOfFormat4`, which has no exception for `~0` any more. All failed first.

**Cost.** Such a write takes one more round, and a second reading if its ref moves. It is then `unavailable` if any file of its source is damaged.
No new field: up to format 3.10 such a write had `asked_head` only if a source slid, and was then overtaken by any commit already.

## Still open

`late-source`. A commit that copies or moves from the newest version, and the second attempt of any overtaken write, still take a late file on its own commit's reading. So would a copy from a date that a clock, set back just then, makes name a newer version.
It takes a commit that has itself been acknowledged on lost bytes. `TestACopyIsNotAcknowledgedOnTheReadingOfAnEarlierCommit` shows it.
To ask again until nothing has come never ends in a busy folder. Left to try: treat every copy as a rollback, which brings its head, is spilled when overtaken, and holds its source's writers for one question. That needs a new field, and takes copies out of batches.
