# 245. What grows in five minutes at 40,000 commits a second

**The problem.** `publish.json --load 4.15` took 483 µs a commit over 30 s, and 586 over five minutes, in which it fell behind after second 150 ([journal 226](226-the-figures-a-second-time.md)). Nobody had profiled that.

## What begins with time

Twelve nodes on 16 cores, load 1.8 with 0.4 of the data, for 200 s, on a file system in memory of 35 GiB, which that fills. The servers took 10.8 cores at first and 12.4 at the end. These are shares of their CPU from second 172 on.

| | % |
| --- | --- |
| rewriting segments; their writes come on top | 2.9 |
| expiry and saving blocks, on three replicas | 3.0 |
| proofs, orders and the trash | 2.2 |
| Go's marking and sweeping | 2.4 |
| flushing the tables | 1.9 |
| Pebble's own flushes and compactions | 0.7 |
| the stores' lookups in Pebble, once their runs have outgrown 32 MiB | 0.6 |
| asking a nearly full file system for its room, at each batch | 0.8 |
| scrubbing shards; digests; the backup | 0.7; 0.3; 0.6 |

We had hoped for one culprit, and suspected Pebble's compactions and the backup's bases. It is a dozen small things, and the generator is not among them.

## What the data needs

After 85 s of load 1.7, 5.9 GB were stored, 1.4 were dead in packs, and the shards had 11.6. At load 4.15 that is about 28 GB after five minutes, or 39 GiB as stripes.
A quarter of all packs may be dead, which is 13 GiB more, and copies and the trash take 5. **So the shards need 57 GiB of the machine's 125, before any segment wastes a byte.**
The run below ended with 66 GiB of segments, 14.4 of tables, 5.6 of backups, 3.6 of other files, and 28 in the nodes.

## Waste that follows the churn

A log could waste a 64th of the free room ([journal 212](212-waste-that-follows-the-room.md)). At second 150 that was already under a fifth of its live bytes, where copying grows steeply, while 33 GiB stood empty.
What spares the copying is room for the shards that are dying, and those follow the writes. So a log may now also waste half a minute of its writes, up to an eighth of what is free. On a large disk that changes nothing.

Load 4.15 for five minutes on 32 cores, with that and [journal 246](246-a-stores-cache-misses.md); they were not run apart. Each column is 30 s. Cores and memory count from the cluster's start, 12 s earlier.

| | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the servers' cores | | 19.7 | 20.6 | 20.9 | 21.4 | 21.8 | 22.0 | 22.6 | 23.7 | 23.3 |
| GiB available | 97 | 77 | 61 | 45 | 32 | 25 | 16 | 10 | 7 | 4 |
| the median second's p99, ms | 39 | 48 | 56 | 59 | 62 | 70 | 69 | 82 | 104 | 96 |
| the worst one's | 95 | 125 | 85 | 201 | 137 | 189 | 188 | 231 | 393 | 287 |

**It kept pace, at 39,897 a second and 542 µs, and did not hold:** the p99 was 123 ms, and that of copies 184. It had been 11,944.

## Why the tail follows the CPU so closely

Nearly every batch has a stripe, and so waits for nine nodes of the twelve. Whatever holds up one node holds up most commits. The nodes collect garbage three times a second between them, and stop for 4.6 ms each time on average.
On 16 cores a quarter of those stops took over 8 ms, and the worst 47.

## Set aside

| | |
| --- | --- |
| Copies for all but a namespace's batches of 256 KiB, so that few wait for nine stores | Run for 85 s on the same machine: **7% more CPU**, 6 GiB more, and a median second of 61 and 63 ms against 48 and 56. At this load 70% of the small bytes are stripes at once, which [journal 205](205-stripes-at-once.md) could not show to pay. |
| Compacting packs at an eighth dead | In a model it freed 0.9 GiB of 6.1, for 27% of the bytes copied in place of 21%. |
| Expiring after 128 commits and not 32 | Its pieces then overflow, and the leader sends entries for the rest. Not measured. |
| Background threads at the kernel's idle priority | On paper. Go cannot stop the world until they have run. |
| Dropping outcomes and traces from memory once they are written back; compressing the tables | On paper. Each would free about 3 GiB, for CPU in all five minutes that the room repays only in the last. |
