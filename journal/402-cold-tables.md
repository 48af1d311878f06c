# Tables that have outgrown memory

The level of compression and the figures have been superseded by [404](404-twenty-million-commits.md).

## What a commit keeps

After 6.5 million commits of `years.json`, with nothing compressed. The ratios are those of blocks of 16 KiB.

| table | bytes a commit | with Snappy | with Zstandard |
| --- | --- | --- | --- |
| versions | 108 | 0.58 | 0.47 |
| blocks | 69 | 0.73 | 0.65 |
| contents of packs | 39 | 0.97 | 0.97 |
| files, living and dead | 31 | 0.86 | 0.80 |

Each block's hash is there three times, which is half of what is left. Snappy everywhere would come to about 200 bytes. Zstandard
everywhere would slow every cold lookup, since Pebble makes a decoder for each block. So a large group's versions get Zstandard and all else
Snappy, and small tables nothing. Zstandard took a tenth of a core on the leader of `years.json`.

| | before | after |
| --- | --- | --- |
| `BenchmarkYears` at 17 million commits, with the redo log | 288 bytes a commit | 206 |
| `years.json` at its end, with the redo log and the preload | 287 to 306 | 231 and 265, with a copy's files held |

**That misses 200.** The next step is in the rows: a version could name a dead file's block by less than its whole hash.

## Lookups

Ten minutes into `years.json` re-coding begins, and looks up one cold block's row for each commit. `BenchmarkYears` nearly stood still there.
A dump of its stacks showed a read of 289 KB for one lookup: a file's filter or index, which the cache could not keep. Indexes are now in
blocks of 8 KiB, and a level of over ten times the cache has no filters, so a lookup reads a few KiB at any size. The three million commits
after that point took about 5 minutes on a crowded machine, where two had taken 7 before. In `years.json` re-coding's lookups took 10 s of
a leader's 15 before, and 6 after.

Our own filter of absent rows is still built by reading all of a group's keys, after each start, and ends at about 150 million rows.
Beyond that every new block costs a read of the disk in each large level.
