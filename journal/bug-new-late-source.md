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

## The rest

**How it showed.** A large copy or move, a commit from `~N` or a date, and the second attempt of a write to a branch still took a late file on its own commit's reading. That was the known issue `late-source`.
Two siblings did the like: a copy or move within a branch, and a large write to a branch that joined the reading for another request.

Found by: the author of the fix above, and the two siblings by the author of this one.

**Fix.** One rule: *no write takes a file that is younger than its own question.* The log checks that. The rest only sees to it that such a write ends.

| What | How the log knows | What follows |
| --- | --- | --- |
| A large copy or move | Every spill now watches its copies. | The leader asks about the late files alone. Writers wait only once a question has taken under a second, or is no longer half as long as the last. |
| A small commit from a ref that moves, or a write to a branch from one | Each attempt brings the head from before its question. | It asks again. From the second time on the log freezes its source until its next attempt, for at most 3 s (`namespace/freezes.go`). |
| Such a write to a branch that is too large for one entry | It looks at a piece of the versions since that head, and its job's trial at every file. | It asks about the late files alone, and freezes likewise. If only the trial finds one it is `unavailable`, with nothing applied. |
| A copy or move within a branch | It brings the last entry that wrote a file there. | It asks again, and freezes likewise. If it is large, any write to the branch overtakes it, and the stores read what its source has been given since. |
| A write to a transaction | It need not. That promises nothing until its commit, which has all read. | |

After 8 more questions a write is `unavailable`, and settled. A gateway's reading is now known by its request as well.

A first try let every overtaken write pass a freeze. Then 32 copies of a file onto itself overtook each other, most were refused, and between them they kept its other writers out altogether.
Now only a write that has a freeze passes, and one that waits gets none.

**Tests.** In `internal/gateway`, these failed first: `TestACopyFromARefThatMovesIsNotAcknowledgedOnTheReadingOfAnEarlierCommit`, which was the expected failure, `TestALargeCopyIsNotAcknowledgedOnTheReadingOfAnEarlierCommit`,
`TestAWriteThatIsOvertakenTwiceIsNotAcknowledgedOnTheReadingOfAnEarlierCommit`, `TestACopyWithinABranchIsNotAcknowledgedOnTheReadingOfAnEarlierWrite` and `TestALargeWriteToABranchIsNotAcknowledgedOnAnotherRequestsReading`.
`TestCopiesOfAHotFileFromARefOrWithinABranchEndAndItsWritersDoNotFail` guards against starving. The log's side, with the freezes of large copies, is in `late_source_test.go` in `namespace`. The seeded model draws the large copy's questions, and no freezes.

**Cost.** New fields, which entries up to format 3.10 lack: `copies_written` and `freezes` in a `Commit`, `written_since` and `born_since` in a `ListReferences`, `freezes` in the header, `copies_head` in a `Job`, and four in a `StagedCommit`.

- A copy from `~0` or a date takes one more query, and a copy within a branch one more entry.
- The writers of a large copy's source may wait for one question about its late files, which looks through all its intents. A hung disk can stretch that to 5 minutes. Its first answers age meanwhile.
- A large write to a branch is `unavailable` while its source's writers cannot be caught up with in 15 s, or a question about their files outlasts every freeze. So it is if one of those files is damaged.
  That joins [`large-from-a-moving-ref`](bug-new-large-counts-back-early.md#still-open).
- Writers wait for freezes. Here four write one file without pause, on three crowded cores, in one run of 4 s each. No write and no copy failed.

| Copies | Copiers | Copies made | Writes made | Longest wait of a writer |
| --- | --- | --- | --- | --- |
| from `~0` | 2, 32 | 397, 4,493 | 1,426, 1,174 | 0.1 s, 0.1 s |
| from `~1` | 2, 32 | 1,007, 6,280 | 1,219, 405 | 0.2 s, 1.9 s |
| from `~0` to a branch | 2, 32 | 1,237, 7,153 | 1,300, 692 | 0.2 s, 0.5 s |
| within a branch | 2, 32 | 2,437, 7,265 | 1,636, 721 | 0.1 s, 0.7 s |
| from `~0` onto the file itself | 2, 32 | 495, 938 | 1,407, 483 | 0.1 s, 1.4 s |

Nothing keeps waiting writes in order, and in the last of those one copy waited for the whole run.

## What a merge that is overtaken costs

A tester of that fix measured it. Such merges wait among the large commits, at about 32 a second, and do not give way to a copy that holds its source's writers. Beside 16 branches that were merged while they were written to, their median rose from 0.06 to 0.45 s, and 12 of 28 plain HTTP copies from `~0` of the file that they all change were `unavailable`, where none had been. `varve cp` never failed. A writer that races such a merge may get `conflict` where it got `not_found`.

## A large move was refused for a write to another folder

**How it showed.** Two users each moved a large folder of their own within one branch, on slow stores. One was refused after a minute, since "other writes change its source". Nobody wrote there.

Found by: an independent tester of the fix above.

**Cause.** Any write to the branch overtakes a large move. The stores then read all that the branch had been given since, within 15 s, and that was the other user's whole folder.

**Fix.** That question is about the intents at the write's own sources alone. It also no longer looks through the rest of the branch.

**Tests.** `TestALargeMoveInABranchHasNothingReadThatIsWrittenToAnotherFolder` failed first. `TestALargeMoveInABranchHasWhatIsWrittenToItsSourceRead` guards what must stay.

**Cost.** None.

## A write's name

**How it showed.** As the known issue `left-reading`, below. Also, the Python library takes a new ID for each attempt. So once a reading was known by its request, each of its attempts at a large write to a branch
or transaction began a new one, and one that takes longer than the gateway's patience could not end. That was seen in the code, and not run.

Found by: the author of the fix above, and the second by the author of this one.

**Fix.** Both libraries give each such write a random `write_name`, which all its attempts bring. A reading is known by that. It is never left to another write, and a named write takes over none that was left.

**Tests.** `TestAReadingOutlastsTheIDOfANamedWriteAndServesNoOther` in `internal/gateway`, `TestTheAttemptsAtAWriteToABranchShareANameThatNoOtherWriteHas` in `client`, and its like in Python's `test_answers.py`. All fail without the fix.

**Cost.** One new field in the API, which is not logged. A Python library from before it cannot finish such a write, and must be upgraded.

## Still open

This has since been closed: see [journal 111](111-a-check-serves-one-write.md).

`left-reading`. A reading for a large write to a branch that has no name may outlast its request's ID, or its client may have none and hang up. It is then kept for 15 s, for the next nameless write of the same changes to that branch.
If that is another client's, it relies on a reading from before it was asked for. `TestALargeWriteToABranchIsNotAcknowledgedOnAReadingThatAnotherClientHasLeft` shows it.

Without a name that write cannot be told from the first client's retry, and to begin again would let no reading end that outlasts a client's patience.
