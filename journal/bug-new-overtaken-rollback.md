# Bug. A rollback puts back a file that its stores were never asked about

**How it showed.** A rollback waited for the stores to read its files. Meanwhile another commit overwrote a file that the rollback had left alone, since it was still as at the old version.
The rollback so came to put the old one back. That had rotted unseen, and the rollback was acknowledged. A merge with `ours`, of a transaction that has rolled back, comes to name files in the same way.

**Cause.** The stores read what a commit names when it is asked for ([bug 5](bug-05-copies-of-lost-bytes.md#rot-all-of-it)), and a rollback names only what differs. Its last question read no more than the first 64 MiB.
A copy or move whose source is replaced was [a bug of its own](bug-new-late-source.md). A revert is safe, since it copies from a numbered version.

**Fix.** The leader remembers which packs it has had read for a commit. In the last question about one that restores, it has the others read (`upkeep/confirm`).

**Test.** `TestALargeRollbackReadsTheFilesThatItComesToPutBackWhileItWaits` in `internal/gateway`, which was acknowledged without the fix.

**Cost.** A large rollback looks its files up once more, and keeps its turn while the late ones are read. One of over 65,536 packs may have them all read again then. No format changes.

## After the last question

A file that was overwritten after the last question had looked at its path was still put back unread, by small rollbacks too. So it was by a rollback on a branch and by a merge with `ours`.
A copy from `~1` had the same fault, since every commit makes that another old version, and so had one from a version or snapshot that came to be after its question.

**Fix.** The log takes no answer that is older than such a write, and each second attempt is one that cannot be overtaken (`overtaken.go`, in `namespace` and `gateway`).

| What | How the log knows | What follows |
| --- | --- | --- |
| A small commit | It brings the head from before its question. | It is spilled, or if a source slides, the stores read all that it could name. |
| A commit that waits | It comes to put back a file after its question was put. | It asks again, and its folders' writers wait for the answer, or for a new leader. |
| A merge with `ours` of a rollback | | It always waits, if the head has moved. |
| A write to a branch or transaction | It brings the head, or a stamp of the transaction's writes. | The stores read all that it could name. |
| A source that is not there yet | The gateway marks the commit as unconfirmed. | `not_found` as before, or `unavailable` if it has just come. |

**Tests.** `overtaken_test.go` in both packages. Each but `TestRollbacksEndUnderSteadyWriters`, which guards against starving, fails without the fix.

**Cost.** New fields: `asked_head` and `asked_stamp` in a `Commit`, `overtaken` and `holding_index` in a `StagedCommit`, and two in answers. Entries of format 2.10 lack them, and apply as they did.
A rollback, or a copy from `~N`, takes one more round, and such a copy joins no batch. What an overtaken one costs is in [limits](../docs/guarantees.md#where-the-promises-end).

## Under attack

**Verdict:** no rotten file was published, and a rollback applies once under its ID or key, and not after a Settle. Two faults of the second attempt were found and fixed. Their tests are in the gateway's `overtaken_again_test.go`, and failed first.

- A small commit from `~1` that was spilled counted back from where it was staged, so beside a steady writer version 10 did not get the file of version 8. It now stays small, and the stores read all that it could name.
  That costs an overtaken rollback from `~N` a reading of its whole folder, and a refusal if any file of that is damaged.
- A write to a branch never ended if that reading outlasted an attempt while the head moved, since each attempt began its own. They now share the first's.

**A false `damaged`.** The second question is about more than the write names, and a damaged file among the rest had it refused as `damaged`, which no client tries again: a copy from `~2` beside a rotten newest version,
or a rollback on a branch beside a rotten file that it left alone. That is now `unavailable`, and the next attempt's first question gives the true answer. While every attempt is overtaken it stays so.
`TestAnOvertakenWriteIsNotCalledDamagedForAFileThatItNeverNamed` failed without that. It costs a write that does name the file one more attempt.

`TestRandomHistoriesWithTheFieldsOfFormat3` in `namespace` draws the new fields, and checks that nothing is put back about which the stores were not asked.

Two bugs that this left have their own files: [a large commit counted back from where it began](bug-new-large-counts-back-early.md), and [a write from far back never ended](bug-new-overtaken-far-source.md).
