# Re-coding by the pack, and previous copies without a scan

**The problem.** Upkeep took 333 µs of a commit's 2,487. A profile of `publish.json` put 5% of all CPU in `fallbackFinder.keeps`: a previous copy was a row for each pack
and entry, so each pack that died, and each verdict, opened an iterator to look for one. Re-coding also read and rewrote the row of every block, whose key is random.

**The roofline.** A commit has 5.2 KB. To hash, code, send, write and read that back takes about 12 µs, and its two blocks' deaths about 6 µs on three replicas.

## What was built

1. **Previous copies lie in the pack's row.** The row counts the entries that hold it, and keeps its shards until the count is 0. One flat row for each entry lists what moved.
   A verdict is one lookup. The leader asks only about the entry's new packs, and looks up no block unless one of those fails to read.
2. **Slices.** A swap of copies into a stripe writes into the old pack's row where its ranges lie now. Blocks' rows stay as they are, and a reader follows one step.
3. **Rows are decoded into memory that is used again**, and garbage is a flat list. The encoding is still protobuf, so level 0's rows need no second reader.

The swap command did not change. Its comparison needs no block's row, because no block ever joins a pack that has a row: the blocks are all there still if none of the pack's is dead,
or if they add up to its live bytes and the rest are dead. Otherwise they move one by one, as in compaction. `model/previous.pml` came first, and breaks without any of its five rules.

## What each gained

12 nodes on 16 cores, data in memory, `publish.json --load 0.6 --data 0.2`, one run each.

| a commit | CPU, µs | allocations | table writes | seeks | p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 1,988 | 1,672 | 44.1 | 4.07 | 1,305 |
| 1, 2 and 3 | 1,779 | 1,233 | 34.4 | 0.65 | 55 |

1 and 3 were not measured apart. By the profile the scan was about 100 µs, and nearly all of the seeks.

Slices by themselves, in `BenchmarkLife` with rows in memory. The other design is the same build without the call of `proveLive`, since compaction keeps that path alive. Two runs each, on cores that others used too.

| one replica, a commit | by slices | block by block |
| --- | --- | --- |
| hot: rows and µs in swaps | 0.9; 1.2, 1.5 | 2.7; 3.3, 3.6 |
| hot: rows in commits and expiry | 10.3 | 9.3 |
| hot: all CPU, µs | 19.5, 23.4 | 18.4, 18.3 |
| publish: rows and µs in swaps | 8.1; 4.8, 6.9 | 11.1; 11.3, 13.4 |
| publish: rows in commits and expiry | 26.0 | 24.7 |
| publish: all CPU, µs | 38.9, 50.3 | 55.6, 65.4 |
| cold: all CPU, µs | 72.9, 64.2 | 90.7, 63.3 |

So slices halve a swap, and give half or more of that back when blocks die, since a death now counts in two rows of packs. [Journal 56](56-counting-by-pack.md) had found the same.
With four blocks in five dying, the totals are within the noise, and on `hot` they may be worse. A read also takes one more lookup. Slices are kept because a swap holds up commits for half as long,
and because an import that is kept for years, the user's usual case, never pays for deaths. That case was not measured with cold rows.

## Smaller steps

- Surveys and moves are decoded in arenas, and neighbouring places share their pack. With the stores' own changes, upkeep's allocations fell from about 73 a commit to 29.
- A pack's shards stay encoded while only its counts change. Decoding packs' rows fell from 7.2 to 5.5 µs a commit. The guess had been 10 µs with the encoding: most of that time is the first touch of the row.

## Set aside

- **Slices that go with their stripe**, uncounted. It saves a write for each death. But when a large folder is deleted, its last few hundred blocks are each the last of a stripe,
  and one entry would delete the rows of up to 256 packs for each.
- **A fixed layout for the pack's row.** In place, protobuf costs no allocation either, and one format serves both levels.
- **Reading back six shards of nine.** It would release three good copies for a stripe that can lose nothing.

## What is left

At 9,700 commits a second upkeep still takes about 130 µs a commit, against a budget of 25: 50 in the state machine on three replicas, 19 for the stores' answers (copies' questions included), 24 to read and write
the bytes, 15 for the trash, and the rest for rounds, surveys and orders. Committing its rows to the tables comes on top. A row costs about a microsecond, nearly all in misses of the cache,
and at that rate nearly each commit has a pack to itself, which is written to ten times in its life. Two of those writes could go if the table of packs were its own queue, and one if a release left the row alone.
Each would save under 1% of a commit.
