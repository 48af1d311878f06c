# Two trials for rows beyond memory

Neither is in the code. Both were made beside the work of entry 70, which goes further, and were not measured against it.

The figures are of `BenchmarkLife`, for 200 seconds of logged time on two Go processors, without cgo. The machine was crowded, and the same binary varied by a tenth from one minute to the next,
so only the rows of one column compare: they ran side by side, once.

**Compacting less often.** Each compaction of level 0 rewrote all of the level below, since paths and hashes are spread over every file.

| `cold`: generations in level 0 | level below, MiB | written by compactions, MiB | CPU a commit, µs: first round | second round |
| --- | --- | --- | --- | --- |
| 4, as it was | 256 | 1,350 | 106 | 95 |
| 4 | 64 | 1,520 | 103 | |
| 4 | 1,024 | 1,430 | | 98 |
| 8 | 256 | 950 | 106 | |
| 8 | 1,024 | 760 | 95 | 85 |
| 14 | 1,024 | 820 | | 85 |
| 8, with blocks of 16 KiB | 1,024 | 700 | | 80 |
| 8, with files of 32 MiB | 1,024 | 770 | | 84 |

Each generation in level 0 costs a lookup one more probe, so at 8 lookups rose from 13.5% of the time to 15.5%.

**Keeping the iterator.** A batch holds one or two commits, and each opened an iterator, loaded a file of every level, and closed them again. In the trial it left the iterator to the group's next reader,
until a write-back, an import or a second's time. With 8 generations and 512 MiB:

| µs a commit | `cold`: applying | all CPU | `publish`: applying | all CPU |
| --- | --- | --- | --- | --- |
| an iterator for each reader | 52.6 | 88.8 | 55.6 | 98.0 |
| kept | 47.7 | 84.6 | 49.7 | 87.8 |

It keeps replaced files alive, and needs a rule for when it is stale. It may be worth another look for views, which still open an iterator each.
