# 191. A redo log of net changes

**The problem.** [The redo log](137-a-redo-log-for-young-rows.md) had every write of every batch: 2 KB a commit on each replica, copied once as the batch committed and once into a file.
That was 1.7% of the servers' CPU, and half of the meta folders. With write-back, compaction, digests and Go's collector, the budget is 15 µs a commit.

## Options

| | |
| --- | --- |
| No redo log. The Raft log serves, and each flush writes all changes back | On paper only. A start may apply only about 2 s of work again, so flushes come every 5 to 10 s, and most rows live for 10 or 20. About 16 rows a commit and replica would reach Pebble in place of 3, at over 1 µs each. |
| The same, with a flush each minute | On paper only. A hot namespace's one applier would need most of a minute to start. |
| At each flush, an image of all rows that are not written back | On paper only. It is smaller than a log only if flushes are 30 s apart. |
| **At each flush, the records that have changed, from a view** | Chosen. A commit copies only the keys that it deletes. |
| Compress the log | Tried on a node's log of 119 MB: S2 saves 36%, at 2.3 ns a byte on a crowded machine. That is 7 µs a commit, to save 3 in writing. Not used. |

[Entry 137](137-a-redo-log-for-young-rows.md) had set the chosen one aside, since it would read a whole leaf for each changed row, and a view would have made commits copy nodes. With [pages](190-rows-in-hashed-pages.md) a view copies nothing, and the changes lie together.
A flush is now of one moment of each group, which also does away with the rule that rows go first and the generation ends after them.

At first a record was overwritten wherever it lay, so each flush read nearly every page of files and packs: 0.47% of the CPU at 200,000 files, and more with each. Now a record's first change in a generation moves it to the last page.
At over a million files the flush's own reading and sorting then took 0.6%, with write-backs, and cleaning pages 0.4%.

## What it gained

| share of the servers' CPU, % | before: 16 cores, 11,900 a second, seconds 52 to 84 | after: 32 cores, 25,600 a second, seconds 109 to 169 |
| --- | --- | --- |
| the log, in the applier | 0.8 | under 0.3 |
| writing the log | 0.9 | 0.5 |
| the rest of a flush, with write-back | 0.9 | 1.3 |
| compaction, the stores' included | 1.0 | 0.6 |
| scrubbing the log and tables | 0.7 | 0.4 |
| Go's marking and assists | 1.9 | about 1.1 |

The two runs differ in machine, load, data and the rest of the code, and the first saw one write-back where the second is in its steady state. The second column adds up to about 4%, or 29 µs a commit. **So the budget of 15 µs is missed by half.**
The log still takes about 1 KB a commit and replica, since most rows outlive a flush. In one node's log, packs were 16%, dead files 16%, blocks 13%, files 12%, history 12%, and lists of blocks 17%.

**Long flushes.** A flush rests after each 128 KiB, and no other can begin meanwhile. So one that has been awaited for 2 s no longer rests, and a write-back takes about two flushes' worth at most.
The second rule comes from [an import of 30 million files](193-thirty-million-files.md). Neither was measured by itself.
