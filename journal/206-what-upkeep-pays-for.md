# 206. What upkeep pays for

**The problem.** Upkeep was put at 130 µs a commit, against a budget of 25. Its roofline is about 18 ([journal 152](152-re-coding-by-the-pack.md)).

These are profiles of `publish.json` on 16 cores beside other work, taken after expiry had begun. The first run was saturated at 11,100 commits a second, after 50 s; the others carried 12,600, after 30 s.
The tables, the stores and expiry were rebuilt between them too, so the difference is not this entry's alone. Committing rows to the tables, the stripes' puts and receiving bytes come on top.

| µs a commit | before | after, two runs |
| --- | --- | --- |
| expiry, and saving blocks and packs, on three replicas | 40 | 15; 18 |
| swaps and releases, on three replicas | 23 | 5; 7 |
| the leader's surveys and rounds | 17 | 7; 9 |
| workers, and the stores' reads for them | 34 | 13; 15 |
| reading back, with the questions of copies | 17 | 10; 9 |
| proofs and orders | 6 | 3; 4 |
| the trash, and rewriting segments | 23 | 10; 10 |
| in all, and as a share of the servers' CPU | 161, 14.3% | 61; 71, 9.0% |

## Flat rows of packs

A block's death changes a count in two rows. Each was decoded into 1.4 KB, which was zeroed, encoded again and zeroed again. A row is now about 130 bytes that point into its encoding, and its shards are parsed only
when the pack leaves its layout or becomes garbage. The stored bytes are the same. Verdicts and tallies read the same form, and garbage goes from the applier to the proof without being copied twice.

`BenchmarkLife/busy`, this change alone, one run each on a crowded machine. Medians of an entry, in µs:

| | commit | swap | release |
| --- | --- | --- | --- |
| before | 85 | 382 | 368 |
| flat | 78 | 296 | 247 |

## Fewer messages

A batch costs about forty messages, and each namespace's read-back eighteen. A busy leader now gathers up to 2 MiB for a worker, and its namespaces share one read-back. Each still joins it after its own entry, so rule 6 is as it was.
The guess had been 15 to 35 µs a commit. But on 32 cores these two and [sorting](207-sorting-by-life.md) together took the CPU of a run from 1,534 to 1,522 s, which is within the noise. Most of those messages had probably shared their writes with others already.
The one run without them on 16 cores says nothing: beside a test suite its servers used under 6 cores, and carried 9,192 of 12,700 commits a second, at 624 µs.

## Pacing

Raising and the packing of a quiet namespace had no pace. They have no rate to keep up with, so they get a window of bytes that follows their swaps' delay in the log, against twice the quickest seen.
A fixed delay would have held an idle cluster of slow disks to one batch at a time. On simulated time, sixteen movers begin over 600 batches a second while entries are prompt, and under 40 while they are slow. It was not measured on a cluster.

The compaction of a busy namespace stays bounded only by its slots, now eight. It must keep pace with deaths, and each rate that was thought of either let a large deletion through or fell behind a steady load.

## Set aside

The first plan was fewer rows: a pack of copies is read or written 15 times in its life. Then the tables came to cost 0.1 to 0.4 µs a row, and each of these would have saved about 1 µs a commit.

| plan | what it would cost |
| --- | --- |
| no layout for young packs | repair would scan the queue, which in a small cluster is every pack |
| the list of blocks in the pack's row | each read of a young file would copy it |
| deaths that are counted lazily | dead packs would be found only by a scan |
| a worker for each holder of copies | three times the batches, to save half a trip of the bytes |

## What is left

About 65 µs. A third follows the bytes, which are read, hashed, coded, sent and read again, each time from memory that has gone cold. A third is the rows of three replicas. The rest follows the packs and shards: with blocks of 32 KiB a commit makes about three, and each is indexed, ordered erased twice, trashed and purged.
