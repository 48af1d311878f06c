# 70. The replica when its rows outgrow memory

**The problem.** On 100 machines under `tidewater.json` each replica spent over 300 µs on a commit. `BenchmarkLife/cold` has that shape: eight namespaces of 150,000 files, and one commit
in an entry. It took 107 to 118 µs here, of which compactions were 24, lookups in Pebble 21 and writing back 12. **We aimed at half, and got about a fifth off.**

The machine was loaded, and one binary varies by 10% between rounds. The rows of a table ran side by side, on two Go processors, for 200 to 300 seconds of logged time. Times are µs of CPU a commit.

## Lookups and files

| | all | compactions | lookups in Pebble |
| --- | --- | --- | --- |
| as it was | 107.5 | 24.9 | 25.7 |
| a batch uses `Get`, and no iterator | 102.1 | 25.1 | 23.2 |
| and level 0 twice as deep, over one level | 97.8 | 18.9 | 24.9 |
| `Get`, and a file for each table | 86.8 | 17.1 | 16.1 |
| all three | 81.7 | 12.1 | 18.3 |

**A file for each table was fastest, and is not safe.** History is written at one end and deleted at the other, so each of its files overlaps only the last two. Pebble compacts level 0
by its depth at one key, which stayed at three, while the staircase grew to 17 sublevels in 25 generations. Every view pays for each sublevel, and writing back stops at 40. Tables that are only appended to
also went straight to the last level, in files of 128 KiB that nothing would ever merge. So the keys are cut into four parts, each of which has a place that every write-back touches.

| | all | compactions | lookups in Pebble |
| --- | --- | --- | --- |
| as it was | 118.2 | 29.1 | 28.9 |
| `Get` and four parts | 104.4 | 24.3 | 21.9 |
| and compactions made to cut at the parts too | 104.5 | 23.6 | 21.9 |
| four parts, and level 0 twice as deep over one level | 101.2 | 18.7 | 24.6 |

One level would have a namespace of 10 million files rewritten whole every eight generations. We kept a depth of six where it was four, a first level of 512 MiB where it was 256, and files of 8 MiB there.

| | cold | hot | publish |
| --- | --- | --- | --- |
| as it was | 115.0 | 26.3 | 73.2 |
| as it is | 89.0 | 23.7 | 69.0 |

The last write-back of `publish` had not ended when its run did, so that one is best read as unchanged.
Built without cgo, as a node is, `cold` went from 125.4 to 96.5, and with two commits in an entry from 108.8 to 83.6. The benchmark's most memory stayed at 1.2 GiB.

## What lost

| tried | all, against its own round's | |
| --- | --- | --- |
| columnar files | 106.0 against 103.5; 88.4 against 88.3 | |
| index blocks of 4 KiB | 90.3 against 88.3 | lookups 21.6 against 18.4 |
| data blocks of 16 KiB | 98.7 against 103.5 | within the noise, and a read at a snapshot took 137 µs against 95 |
| files cut from 16 KiB on, and not 128 | 88.6 against 88.3 | |
| packs as a part of their own, and files apart from dead files | 95.7 against 89.3 | that run also had larger files |
| a cache of 256 MiB | 101.0 against 101.0 | reads were up to a third faster |
| a depth of eight | 104.7 against 101.0 | |
| a whole key every 4 rows of a block, and not 16 | 108.1 against 101.0 | |

## Filters

In profiles from the separate machines, lookups of keys that did not exist took a fifth of the meta nodes' CPU, and no filter showed at all. A group loses its filter when it moves or idles, and the next was slow to come; it is now built sooner. One more change rests on paper only:
eight such namespaces outgrow the filters' 48 MiB at about 1 GB, and the first to ask took all of it. A filter now takes a quarter of what is free, unless it needs more. Keys go into a filter 256 at a time, after their words have been fetched.

## Followers

The benchmark applies entries back to back, and so cannot show what a batch costs when it comes alone to a cold cache. Two clusters of three nodes ran side by side, with one namespace at 210 commits a second,
about one in an entry, and were profiled for 60 seconds. With followers gathering eight entries, each spent **0.51 and 0.59 s applying, against 1.00 and 1.05**. The leaders, which did not change, spent 0.82 and 0.75.
Latency was the same. A first try, which began to gather only at twice the pace and ran beside other namespaces, gave 0.42 and 0.48 against 0.43 and 0.69.

## Left on paper

- **Young rows still reach Pebble.** A copy's pack, its place in the queue and in its layout are a quarter of the 16.5 writes of a commit. They live 10 seconds and a generation 15. A longer generation makes a restart too long.
  What would work is to make each generation durable as it lies, unsorted, and give Pebble four at a time. That would also empty level 0, whose files are all in memory anyway and are searched in vain.
- **No index by layout for young copies** saves two of those writes, but repair would have to scan a queue that can hold every pack.
- **All living files in memory** would save about 12 µs, for 150 MiB and a second kind of cache. It would do nothing for the blocks and packs that expiry reads.
- The rest is flat: 155 allocations are 12 µs, from forty places.
