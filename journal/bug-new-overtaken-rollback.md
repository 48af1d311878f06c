# Bug. A rollback puts back a file that its stores were never asked about

**How it showed.** A rollback waited for the stores to read its files. Meanwhile another commit overwrote a file that the rollback had left alone, since it was still as at the old version.
The rollback so came to put the old one back. That had rotted unseen, and the rollback was acknowledged. A merge with `ours`, of a transaction that has rolled back, comes to name files in the same way.

**Cause.** The stores read what a commit names when it is asked for ([bug 5](bug-05-copies-of-lost-bytes.md#rot-all-of-it)), and a rollback names only what differs. Its last question read no more than the first 64 MiB.
Copies and moves are safe: a file that comes to them late has just been read or received for its own commit.

**Fix.** The leader remembers which packs it has had read for a commit. In the last question about one that restores, it has the others read (`upkeep/confirm`).

**Test.** `TestALargeRollbackReadsTheFilesThatItComesToPutBackWhileItWaits` in `internal/gateway`, which was acknowledged without the fix.

**Cost.** A large rollback looks its files up once more, and keeps its turn while the late ones are read. One of over 65,536 packs may have them all read again then. No format changes.

## Still open

A file that is overwritten after the last question has looked at its path is put back unread. For a small rollback that is the way from its gateway's question into the log. Unlike in
[`loss-in-flight`](bug-03-old-receipts.md#still-open-the-answers-way-into-the-log), the rot may be old. The overwriting version stays in the history, and reads.

It can be fixed, and that has not been tried. The log would have to refuse a rollback's answer once it has come to name another file, and, so that it ever ends in a busy folder, hold up that folder's writers while it asks again.
That needs new fields for small and large commits, and stops a namespace's writers for as long as a question takes. To read the whole old version at first would also do, but a rollback of one file would then take as long as a move of all.

`TestARollbackThatIsOvertakenOnItsWayToTheLogPutsBackNoRottenFile` in `internal/gateway` shows it, as the expected failure `overtaken-rollback`.
