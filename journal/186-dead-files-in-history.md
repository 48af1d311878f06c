# 186. Dead files lie in their commit's history

## The problem

An overwritten file touched seven rows at random keys in its life: its path, its dead row twice (written, deleted), its block twice, and the pack and stripe that the block dies in.
Once the tables were hashed, five of those cost a slot and a record. The two of the dead file cost more, since that table is also scanned, and so each key is sorted in and out again.
In `BenchmarkLife/hottest`, committing to the tables was 39% of applying, and keeping keys in order 17%.

Journals 55 and 130 had set this aside twice, because a read of an old version would follow a chain, one row of history for each overwrite.

## Options

| option | verdict |
| --- | --- |
| Dead files beside the living one, in one table | A listing of the newest version would step over all history, which is kept for ever by default. Not built. |
| In history, and given rows when they grow old | The age would have to be above the workloads' retention to gain anything. Not built. |
| In history, chained by births, with a row for every eighth | Up to seven more rows for a read. Designed, and dropped for the next. |
| **In history, and the living file lists its predecessors' lifetimes** | Chosen. The list says which row of history has the file, so a read takes one more row however old the version is. |

A lifetime is a varint of one to four bytes. When the list has 32, the dying file gets a row and takes the list with it. A list is dropped when expiry has passed all of it, so a file that is seldom overwritten never needs a row.
Deletions, files of over 512 bytes of metadata, commits of over 16 paths and transactions keep their rows, and so does all of level 0.

## What it gains and costs

The two builds ran side by side, once, with two processors each. Rows are for a commit's whole life, on one replica.

| | rows | an entry's median | CPU a commit, with write-backs |
| --- | --- | --- | --- |
| `hottest` (100 commits of one file to an entry), before | 11.1 | 869 µs | 19.4 µs |
| after | 9.7 | 621 µs | 15.0 µs |
| `busy` (3 commits of two files), before | 27.3 | 32.9 µs | 40.6 µs |
| after | 25.1 | 31.7 µs | 37.0 µs |

Only the slower `hottest` run met a write-back, so its median is the better guide: 29% less.

**An old version is dearer to list.** `BenchmarkListOverwritten` lists a version that no snapshot has, after most files were overwritten several times: 5.4 µs a file before, 8.2 after.
With cold rows each such file is a seek, where the dead rows lay side by side. That was not measured. A snapshot that was made of the newest version is not affected: its files get rows as they die. A read in one took 26 µs before and after.

## Wrong guesses

- The design was first dropped, on the estimate that a hashed table inserts in 0.2 µs. The profile then showed what the order costs.
- At first any pin gave a dying file a row. In `hot.json` one job in 200 abandons a transaction, so some base is pinned every few milliseconds, and nearly every file had one.
  The benchmark has no transactions, and showed a gain that the cluster did not get. Now only pins for reading count. A file whose transaction is still open at expiry gets its row then.

## Checks

The random histories read every retained version against the model, and run the audit, which holds each list against the changes that it leads to. `dead_files_test.go` has long chains, a snapshot made afterwards, and the list of lost files.
