# 193. Thirty million files

**The question.** With 30 million files, a node of 4 GiB should keep 70% of the warm rate. That had never been run.

`workloads/cold.json` is `publish.json` with 150,000 files and paths in each namespace. Its preloaded files have about 300 bytes, since at 2.6 KB they would not fit in 128 GiB. Their rows are the same, but fewer packs hold them.

```sh
TABLE_MEMORY=1792MiB scripts/main-job.sh /dev/shm workloads/cold.json --load 2 --rest 30s
```

## Options

A lookup in Pebble costs 44 µs on the cluster. A quarter of that reads the block, and over half opens each level's file, index and filter.

| | |
| --- | --- |
| Read Pebble's files ourselves, by an index of our own | On paper only. It might cost a third as much, but would tie the tables to the files' format and to each compaction. |
| Fewer levels | On paper only. Compactions would cost what lookups save. |
| **More rows in the same memory** | Chosen. [Records](190-rows-in-hashed-pages.md) take less, and [garbage](192-a-nodes-memory.md) no longer doubles them. So a machine of 4 GiB gives its tables 1.75 GiB and not 1.25, and Pebble's cache gets a sixteenth of that and not an eighth. |

Also, a view no longer opens an iterator of Pebble until it misses a row. None of these was measured by itself.

## The runs

One run each, with no rest after the preload. The shares are of the servers' CPU in the last 20 or 30 s.

| files; tables' memory; cores | commits/s | p50; p99, ms | µs a commit | seeks | lookups, % | digests | loading and evicting | flushes | compaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 million; 128 MiB; 16 | 9,669 | 73; 832 | 1,363 | 3.5 | 11.6 | 2.1 | 1.9 | 3.4 | 1.5 |
| **30 million; 1.75 GiB; 32** | 19,921 | 23; 2,595 | 1,131 | 2.2 | 7.4 | 5.6 | 5.6 | 3.8 | under 0.9 |
| 3 million; 180 MiB; 16 shared ones; after the two fixes below | 9,916 | 25; 109 | 1,125 | 3.2 | 10.7 | 1.5 | 0.8 | 3.1 | 5.7 |

The 30 million files were preloaded in 83 s. No node had more than 2.9 GiB resident, and each had 2.1 GiB of tables on the disk, which was memory. So no lookup waited for a device.
**That run did not hold.** In its first 12 s the p99 was up to 3.4 s, right after the preload and on a machine whose memory was being touched for the first time. In the other 53 it was 30 to 65 ms, and over 50 in four.

By these shares, cold rows added about a fifth of the CPU, so **the cold rate is about 80% of the warm one by CPU. The highest cold rate that holds has not been sought.** A warm run on that machine, at a higher load, took 711 µs, which is 63% of 1,131; a commit is always cheaper at a higher load.

## What the large run showed

- **A digest counted as a scan**, and a table that is scanned may push others out. So tables were loaded and evicted in turn. Mended.
- **Leaders handed over 252 times**, as they do when they have much to apply. We take it that in the import, commits waited for write-backs of several hundred MiB. Those now take two flushes' worth.
  With 180 MiB that made them so small that compactions took 5.7%, so they are now of 96 MiB at least. The large run has not been repeated since.
- Digests read all cold rows each minute under `varve dev`. The default is every six hours.
