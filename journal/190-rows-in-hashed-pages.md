# 190. Rows in hashed pages

**The problem.** With [a B+tree for each table](136-rows-in-trees.md), a get or a put cost about 1 µs. The tables, without encoding and decoding, were 17.3% of the servers' CPU under `publish.json`, and 55% of the one applier that binds `hot.json`.
A lookup waited for memory eight or nine times in a row, and touched about 35 lines. Six bytes of a key often did not tell it from its neighbours, and then each of those was read too.
A row was sought three times: when it was expected, read and committed.

**The roofline.** A hash table needs two waits and three lines. A replica touches about 35 rows in a commit's life, so three replicas need 315 lines. At 200 ns a miss and twelve at once that is 5 µs, or 0.5% of a commit.

## Options

| | |
| --- | --- |
| A hash index of hints before the trees | On paper only. It spares an overwrite the descent, but not an insert or a delete, which are most of the writes. |
| A hash table whose buckets are copied for views, as the nodes were | On paper only. Each write beside a view would copy 4 KiB, and a view would have no order. |
| A chain of versions in each record | On paper only. Twelve more bytes a row, and an old view would keep memory from dropping any. |
| Hash tables for some tables, and sorted runs for the others | On paper only. Two designs for views, eviction and write-back, and the queues are appended to in many places. |
| **Append-only pages, a hash index, and the keys' order aside** | Chosen, for every table. |

Three things make it simple. A record's position says when it was written, so a view is a position for each table and a list of the records that have died since; it needs no field in a record.
The order holds keys and no places, so overwriting or moving a record never touches it. And pages are Go's memory, so one that a view still reads is freed when the view lets go.

The price is a lock: each lookup shares the group's, where a tree's reader needed none. Work in the background therefore holds it in turns, and sleeps between them while a batch is open.

## What each change gained

Shares of the servers' CPU in the last 8 s of `publish.json --load 1.5 --data 0.2`, on twelve nodes and 16 cores, which that load saturates. One run each. One per cent is about 10 µs a commit.

| change | the tables | committing | finding a row | all of applying |
| --- | --- | --- | --- | --- |
| trees | 17.3 | 9.4 | 4.1 | 28.6 |
| hashed pages, with each new and removed key listed for the order, and [net changes logged](191-a-redo-log-of-net-changes.md) | 12.4 | 5.9 | 2.2 | 22.8 |
| new rows sorted only for a scan; prefetch instructions | 10.6 | 3.8 | 2.1 | 20.7 |

The two changes of the third row ran together. By their functions, keeping the order fell from 2.1 to 1.1, and fetching ahead from 2.7 to about 1.7.

`BenchmarkLife/publish`, one replica on a crowded machine, side by side: 62.9 µs a commit with trees and 42.1 with hashed pages. It could not tell the lazy order from noise (29.5 against 32.5, the wrong way).

**Digests** hashed the rows in order with SHA-256, so every row would have had to be sorted. A digest now adds up a 128-bit XXH3 of each row, and goes through the pages as they lie. Nodes are not malicious, so only chance matters.
With `varve dev`'s comparison each minute that is 0.17% of the CPU. Rows from memory are paced by their time alone, since a view that lasts keeps dead rows alive.

## Wrong guesses

- **"With two waits a lookup, the tables will be near the roofline."** They are about twenty times above it. A batch has two or three commits and writes to twelve tables, and each table has about ten lines of its own:
  its counts, its last page, its slot. All are cold, or dirty in another core's cache, so the cost is by the batch and not by the row. Larger batches or fewer tables would lower it.
  So would gathering several batches' writes before they go to the tables, by perhaps a seventh; that was not built, since views and scans would get one more layer.
- **"Listing keys in batches makes the order nearly free."** It took 550 ns a key. Most keys are of rows that die unscanned, so the gain came from not listing them.
- **"A plain load is as good as a prefetch."** It holds up what follows it, and asks for a line that must be asked for again when it is written. Go offers no other, so there are six lines of assembly for each of two processors.
- **"A flush may list the groups after it ends the generation."** A group made in between counted its next changes as saved. No random test met that; it was found by reading, and its test fails three times in five without the fix.

## Checks

The comparison with a plain map through write-backs, imports and power cuts is as it was, with one table unordered. New tests compare the key set with a sorted list, and scans, sweeps and lookups of old views with the map of their moment.
