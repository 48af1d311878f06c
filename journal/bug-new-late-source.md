# Bug. A write relied on the stores' reading for an earlier commit

**How it showed.** The seeded model found a rollback on a branch, from `~0`, that put back a file about which the stores had not been asked. With real stores: a commit's bytes are read, and then rot.
The rollback is asked for, and has its own question answered. The commit lands, and then the rollback, which puts the rotten file in the place of the branch's sound one, and is acknowledged. So was a copy, and either from a date that is not over.

**Cause.** A file that comes late to a source was taken as just read for its own commit. But that reading may be older than the later request, by hours if the commit is large.
The first commit's loss is [in flight](bug-03-old-receipts.md). For the second it was over before it began.

**Fix.** A write to a branch or transaction from any ref that can move brings the head from before its question. If the ref has come to name another version, it is [overtaken](bug-new-overtaken-rollback.md), and the stores read its whole source.

**Tests.** `TestAWriteToABranchFromTheNewestVersionReadsWhatHasComeThereSince` in `internal/gateway`, and seeds 392, 470 and 617 of `TestRandomHistoriesWithTheFieldsOfFormat4`, which has no exception for `~0` any more. All failed first.

**Cost.** Such a write takes one more round, and a second reading if its ref moves. It is then `unavailable` if any file of its source is damaged.
No new field: up to format 3.10 such a write had `asked_head` only if a source slid, and was then overtaken by any commit already.

## A small copy or move from the newest version

**Fix.** It brings the head from before its question, and is overtaken if it would take a file that is younger. Writes to other paths do not matter, and it still joins batches.
It is then spilled, and that spill asks again whenever it comes to copy another file, and holds the writers of its paths meanwhile, as a rollback does. So it ends however hot its source is.

**Tests.** `TestACopyIsNotAcknowledgedOnTheReadingOfAnEarlierCommit` in `internal/gateway`, which was the expected failure, and `TestCopiesAndMovesOfAHotFileEndAndItsWritersDoNotFail`, which guards against starving.
In `namespace`, `late_source_test.go` and `TestSeededSpillsThatWatchTheirCopies`.

**Cost.** New fields, which entries up to format 3.10 lack: `copies_head` in a `Commit`, and `watches_copies` in a `Transaction`. Every such copy takes one more query.
One that is overtaken takes several more rounds, and may wait behind large commits. The writers of its paths may wait for one question, which a hung disk can stretch to 5 minutes.

A namespace's spills go one at a time, so copies and moves of files that are written without pause end at about 35 a second in all. Here are six nodes on four crowded cores, with four such writers of one file, in one run of 8 s each:

| Copiers | Copies made, before and after | Median wait | Longest wait |
| --- | --- | --- | --- |
| 2 | 726, 155 | 20 ms, 96 ms | 0.1 s, 0.3 s |
| 32 | 13,547, 263 | 18 ms, 1.2 s | 0.1 s, 1.5 s |
| 300 | 38,153, 895 | 57 ms, 1.0 s | 0.8 s, 11.5 s |

The file's writers made 14% to 48% fewer commits. Large commits share that queue, and with 256 in it the next is `overloaded`, which a plain HTTP caller must try again.
None failed through the Go client, with up to 1,200 copiers, nor with the leader or a gateway killed or paused. A copy from a numbered version is not overtaken, and S3's copies are as fast as they were.

## Still open

`late-source`. It takes a commit that has itself been acknowledged on lost bytes. `TestACopyFromARefThatMovesIsNotAcknowledgedOnTheReadingOfAnEarlierCommit` shows the first of these, which still take a late file on its own commit's reading. The others are known from reading.

| What | Why the same rule does not serve | Left to try |
| --- | --- | --- |
| A small commit that reads `~0` or a date, with any copy from the newest version beside it | A spill is refused whenever such a ref moves to other files, so a copy of a hot file would never end. | Plan a spill's `~0` as the newest version, but keep its fingerprint. |
| The second attempt of a write to a branch or transaction, or of a commit from `~N` | Nothing holds the source's writers, and to ask until nothing has come never ends in a busy folder. | Let a lease hold them for one question. |
| A copy or move with too many bytes or files for one question | Its last question may take minutes, and its folder's writers must not fail (P98). | Have the log list the late paths, and ask about those alone while writers wait. |
