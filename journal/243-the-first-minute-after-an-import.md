# 243. The first minute after an import

## The problem

With 30 million files, `cold.json` kept pace, but its first 19 s were seconds late ([193](193-thirty-million-files.md), [226](226-the-figures-a-second-time.md)). A rest of 30 s before it did not help.

A smaller copy showed the same: 9 million files and 540 MiB of tables, on 16 cores of a crowded machine, at 9,800 commits a second, after a rest of 6 s.
The profile of its first seconds, and timers on the tables' chores, gave two causes. Both are work that the import leaves, and that only new commits set off, so no rest could help.

1. **The import expired.** A namespace keeps 100 versions, so its last 100 commits of 1,000 files go as soon as it has 100 new ones. Each file had a row of history. To read those took 10% of the CPU, and to drop them from memory 9%.
2. **Over half of the replicas built their Bloom filters in the first two seconds.** A group that found another being warmed asked again only at its next seek, and during the import each step of warming waited for a whole flush.

## What each change gained

One run each, of the first 10 s. Each row has the changes above it.

| | p99 of publishes; copies, ms | the worst second | seeks a commit | µs a commit |
| --- | --- | --- | --- | --- |
| filters and tiny tables are kept through a lull | 778; 1,527 | 1,057 | 4.4 | 1,256 |
| a commit of new paths has one row of history; a table that is much sought displaces unread rows | 70; 112 | 115 | 2.3 | 970 |
| groups queue to be warmed, and their filters begin in the same gap between flushes | 47; 55 | 54 | 2.0 | 1,013 |

Other layers' changes came in between these runs too. Of the second row's two changes, the first removed expiry from the profile. The fewer seeks may be owed to either, since history no longer takes the files' room.
**The run with 30 million files has not been repeated.**

A commit lists up to 1,000 new paths in its row, if it overwrites and deletes nothing. That costs whoever reads the version, as `log` does, the decoding of that list: by estimate 0.1 ms.
A larger commit still has a row for each path.

## Wrong guesses

- **"Idle groups have lost their filters."** An eviction did drop the filter of any group that had had no reader since the last one, though filters have memory of their own. That is mended, but the stall stayed: most groups had never had one.
- **"Expiry can pass over a version that only creates files."** That is the commit "Try expiring an import without reading its changes". It was not timed, since the profile then showed that half of the cost is in dropping the rows.
  It would have dropped 100,000 of them in one batch.

## Commits that wait for a flush

[192](192-a-nodes-memory.md) ends with a rule that nobody had checked: while memory is an eighth over its limit, commits may be only one generation ahead. It cannot wait for ever, since such a generation has always woken the writer.
But a flush rested until it was *two* generations behind, so commits could wait for one that kept to 60 MB a second. It now stops resting once memory is a sixteenth over.
Afterwards, in the second run above, batches waited 17 s in all during the import, on twelve nodes, and none waited over 4 ms under the load.

## What is left

In the last two runs lookups in Pebble took about 6% of the CPU, flushes 3 to 4%, digests 2.6% and loading 1.4 to 3%. So cold rows add about a sixth, where 70% of the warm rate allows three sevenths.
Each block that misses Pebble's cache is new memory, so Go collects two or three times as often.
