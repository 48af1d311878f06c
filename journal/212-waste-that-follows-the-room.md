# 212. Waste that follows the free room

**The problem.** After five minutes at 20,000 commits a second the stores held 59 GiB for 34 GiB of shards. That was just what they were allowed: half of the live bytes, and 544 MiB each. At twice the rate it does not fit in memory.

## How shards die

We recorded every put and purge of one store over four minutes of `publish.json --load 0.3 --data 0.075`, which overwrites each path as often as load 4 does.

| shards | share of the bytes | they die |
| --- | --- | --- |
| copies | 66% | 99% within 20 s |
| new stripes | 29% | half by 50 s, three quarters by 120 s |
| stripes from compaction | 5% | a tenth by 120 s |

## The policies, replayed on that record

Bytes copied for each byte put, with segments of 2 MiB:

| the log may waste | choose by waste | by waste × age | the same, with compacted and moved shards apart | by waste and its recent growth, all kinds apart |
| --- | --- | --- | --- | --- |
| a half | 0.07 | 0.04 | 0.03 | 0.03 |
| a quarter | 0.29 | 0.14 | 0.12 | 0.10 |
| a tenth | 0.81 | 0.89 | 0.72 | 0.53 |

The third column was built. The fourth needs a rate for each segment, and gains little but at a tenth. We had expected separate ends to make a tenth cheap. They do not, since stripes die over a minute and a half, and must be moved in the middle of that.

**A tenth costs over twenty times the copying of a half.** On one disk that would be most of what is left of its bandwidth. So neither is fixed: a log may waste a 64th of the free room, within those two.
Twelve stores on one file system then waste a fifth of what is free. In memory the free room is what the machine has available, since the file system does not count what processes hold.

A segment is now rewritten ahead of the allowance only when a sixteenth of it is live, where it was an eighth, and only if its file is wanted.

## At a tenth, under load

On 32 cores, with the free room taken as nil: load 4.1 for 80 s, with half the data. The segments took 25.1 GiB for 21.2 live. That is **18% of waste**: the tenth, and 160 MiB a store for dying copies. Files waiting to be used again took 2.2 GiB more.
The tidiers kept pace, and copied 14 KB a commit, for about 6% of the servers' CPU. The run did not hold: 34,700 commits a second. The same load was not run there with more room.

1.8 of those points went in looking through all recent runs for a segment's records. Runs are now listed by segment, which was not measured.

## Set aside

- **Punching holes.** It copies nothing. But a stripe's shard is 5.5 KB, so only runs of dead neighbours free pages; a purge would have to be durable first; and on a disk each hole is a discard.
- **Writing into the gaps.** A torn write could then reach a shard that has its receipt.
