# 138. Recent rows in memory, and two ends to a store's log

**The problem.** In a profile of `publish.json --load 0.6` (twelve nodes on 16 cores, data in memory) the stores took about 300 µs a commit. We expected puts to lead. Questions did, with 150:
each name cost two seeks in Pebble, an open, a stat and three reads. Zeros for new segments took from 12 to 130, by how much of the memory was new to the machine.

**The roofline.** A commit leaves about three shards and 27 KB, of which 15 KB are read again. At 3 GB/s the kernel's copies alone are 14 µs, so the budget of 15 leaves nothing for anything else.

µs a commit, from profiles of the last 8 s of a run. Other layers changed between the columns, and the load rose, which makes batches larger.

| | before, at 5,800 a second | recent rows, one read, two ends; at 9,700 | and segments used again at once; at 12,300 |
| --- | --- | --- | --- |
| questions | 151 | 22 | 15 |
| edits of the index | 36 | 13 | 12 |
| writing records and zeros | 24; 144 in another run | 97 | 12 |
| lookups in the index, within all of these | 63 | 4 | |

- **Recent rows.** Memory has the last 512,000 rows that changed, in runs of one writer's. Pebble gets new ones 1,024 at a time and in order; the log finds the others after a crash, as it always did.
- **One open and one read.** A question keeps its segment open from name to name, and its glance at the header takes in the span that is to be checked.
- **Two ends.** Stripes lay among copies, and were moved when those died. They now have segments of their own. [Entry 58](58-a-shards-cost.md) set this aside because the checkpoint would become two.
  It takes one more row, which an older index merely lacks. A copy always goes to a later segment than its original, so that a start meets the original first.
- **Segments used again at once.** *Two ends alone saved no writing.* A few copies outlive the rest of each segment, and nothing was rewritten until the log wasted half its size, so after 40 s not one file had been used again.
  A segment that is seven eighths dead is now rewritten at once.
- The disk's room is measured every 50 ms while it has 4 GiB free, and not for each sync, which had cost 10 µs a commit. The index's level 0 may be four times as deep; its compactions had cost 14. Neither was measured again by itself.

**Not built: one row for a beat's extent.** A shard is trashed, purged and moved by itself, so that row would be rewritten for each, and an index of another format is rebuilt at the upgrade by reading the whole store.
A gateway already sent each store one message a beat, with one context and timer; it now allocates for the message, and not for each pack.

## On the disk

Twelve writers of 128 KiB, each synced, get 1,020 MB/s from this disk into new files and 1,490 over old ones. At 8,500 commits a second the cluster wrote 260 to 500 MB/s with 4,000 flushes, and held, with a p99 of 32 ms.
At 12,700 offered it did not (11,200 a second, p50 297 ms); but those 16 cores did not hold that load with the data in memory either.

On 32 quiet cores with a slower disk, one run each of 20 to 35 s, with a tenth of the preload:

| offered | done, a second | p99, ms | syncs a commit | the disk wrote, MB/s |
| --- | --- | --- | --- | --- |
| `--load 1.1` | 10,500 | 32 | 0.47 | 310 to 530 |
| 1.5 | 14,000 | 39 | 0.34 | 340 to 530 |
| 2.1 | 17,700 | **819** | 0.17 | 470 to 710, and was 93 to 99% busy |
| 2.1, data in memory | 19,500 | 32 | 0.32 | |

**So 20,000 a second on one disk is missed**, and the disk binds it; the host also took two cores from that run. A commit writes about 35 KB: 15 of copies, 9 of stripes, 6 of the tables' redo log, and the rest for Raft's log, the indexes and partial pages.
Next to try: compress the redo log, and write no zeros ahead once a store is busy, which is probably why the lightest run wrote as much as the second.

## Large blocks

Not improved. With 64 MiB blocks, system calls were 49% of the CPU on the way in and 38% on the way out, most of that for sockets; TLS's cipher was 17% and 29%, and all copies in Go 5% and 9%.
So fewer copies cannot give the 1.5 times that was hoped for. What is left needs TLS in the kernel, or a client that reads from the stores.
