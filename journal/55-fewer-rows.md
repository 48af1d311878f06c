# Fewer rows for each commit

**The problem.** Three replicas each apply a commit, re-code its blocks and expire its version. `BenchmarkLife` takes commits through all of that on real tables, with the
workloads' retention and a snapshot of the preloaded files. `hot` is one namespace with ten one-file commits to an entry. `publish` is fifty, with one commit of one to
three files to an entry, and 32 KiB stripes. It showed that a commit touched 30 rows and 53, and that most of them came after the commit itself.

| for each commit | `hot`: rows | allocations | CPU, µs | `publish`: rows | allocations | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| before (606af14) | 30.3 | 148 | 126, 126, 127 | 53.1 | 269 | 231, 235, 242 |
| the same rows, with the tables' write-back | 30.3 | 128 | 68, 68, 69 | 53.1 | 243 | 118, 122, 122 |
| **now** | 11.8 | 76 | 35, 35, 37 | 30.1 | 172 | 82, 89, 94 |

The three ran side by side, three times, on a machine with several times more work than cores. CPU includes Pebble's compactions. The aim was a third of the rows and 40 µs.
`hot` comes close to the first and meets the second. `publish` meets neither: its commits have two files each, and share no pack or entry.

**What changed** ([the design](../docs/design/metadata.md#rows)):

- A swap read and wrote the old pack, and moved it in the index of sparse packs, once for every block. An entry now does so once for each pack. That took re-coding from 11 rows a commit to under 4.
- A commit had a row, and so had each path that it changed. An entry now has one, which also carries what expiry needs of each dead file. It is deleted by range.
- Under a snapshot, every expired write left a trace, and removed it again. Now only the creation of a path does.
- A file that was kept for a pin had two rows, and belonged to the oldest pin that had it, so it was written again each time one of those went. It has one row, and is looked
  at again only when the newest goes.
- Copies that wait to be re-coded keep their list of blocks in the queue's row.
- An entry has one row of outcomes.

**What else was weighed.** For each of these the rows were simply left out, which gives a wrong machine and the most that a right one could gain. At that time `hot` took 41 to 44 µs and `publish` 96 to 98.

| without | `hot` | `publish` | verdict |
| --- | --- | --- | --- |
| a row for each outcome | 36 to 38 | 93 to 94 | Built. Beside the old way it gave 35 and 37 against 40 and 41 for `hot`, but 88 and 93 against 85 and 90 for `publish`, where it opened a cursor for each new span. It no longer does. |
| a row for each dead file | 34 to 36 | 89 to 90 | Set aside. A read at a version would follow a chain through history, so one of a hot path would cost by its overwrites, and listings of versions would need another index. |
| the header and leases in 15 batches of 16 | 41 to 44 | 93 to 96 | Set aside. Writing back already absorbs them. |

An index of all three minutes of outcomes was set aside on paper: it would take tens of MiB at 10,000 a second, and a restart would have to read two million IDs before its first commit.

**What was guessed wrong.** The file that a commit overwrites may be an intent of a staged commit, which does not know when its path was created. Its trace was then never removed. The audit's
test found that and the random histories did not, so they now run the audit too. They also send batches. Seven faults put in by hand, in batches, outcomes and pins, each failed within 120 seeds.

**What is left.** In `publish`, writing rows is about 45% of the time, reading the overwritten files 13%, and allocation 10%. No other part is over a twentieth.
