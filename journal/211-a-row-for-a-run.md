# 211. One row for a run of shards, and one parcel for a message

**The problem.** The stores took 85 µs a commit, against a budget of 15. A commit leaves about 4 shards and 23 KB. Each shard was three writes to Pebble (put, trash, purge), was decoded and queued by itself,
and was opened or read by itself for each question. To find the last few live records of a dead segment, the tidier read every header.

**The roofline.** A byte of a small file is written 4.5 times (three copies and a stripe) and read 2.5 times (to re-code it, and to read the stripe back). Each write to a store
is summed four times (by the sender, by each end of the link, by the store), is encrypted and decrypted unless the store is the sender's own, and was copied seven times in Go and three in the kernel.
The files' share of that alone, 38 KB at 3 GB/s, is 13 µs. So the budget cannot be met while every copy is re-coded.

## What was built

Shares of the servers' CPU, from `perf` on `publish.json --load 1.5`, twelve nodes on 16 cores, data in memory. The first run was overloaded, which makes batches larger, and other layers got cheaper between the two. Both flatter the first column.

| | before | after |
| --- | --- | --- |
| **A row for each run**: up to 32 packs that one writer has numbered in a row. Saving to Pebble | 0.93% | 0.66% |
| the trash and purges, which include most of that | 1.38% | 0.89% |
| **A dying segment's records are found in the recent runs**, and neighbours are copied with one read. The tidier | 0.71% | 0.35% |
| **A question reads neighbours at once**, and checks the name of a file that is open in place of opening it | 2.13% | 2.22% |
| writing the log, with its receipts ([213](213-one-disk.md) made the syncs more, and smaller) | 4.16% | 5.53% |

**So the stores' whole share did not fall in these runs.** The index is no longer what they pay for. It is pages: a third of a write is the kernel's finding them, and the rest is spread thinly over copies, sums and messages.
We had expected more of the questions. Read-backs do lie together, but a copy's shards lie anywhere, and a read costs by the page more than by the call.

Two changes came after that profile:

- **A put carries its shards as the log lays them out.** The store gives each its header in place, and writes from the message. Decoding and copying had been 0.85%.
- **Small reads share a large shard's open file.** Opening it was half of a read from an import's stripes.

## Why a run, and not a beat

A beat's extent holds many namespaces, whose shards are asked about by name and die apart. A run is found from a name by arithmetic, stays within one namespace and lease, and mostly dies together.
Runs of 128 packs were set aside on paper: a stripe that dies alone would rewrite 2.5 KB. With 32 the index writes 250 to 370 bytes a commit to the disk.

[Entry 138](138-what-a-store-pays-for.md) feared that another format would mean reading the whole store at the upgrade. It does not: the old rows are in order, so one pass over the index joins them.

A run is rewritten whole, so one that is wrongly taken for new would lose its other rows. The test for new names is therefore asked about every run before it is first changed, purges included.
