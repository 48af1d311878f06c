# 198. What a gateway keeps

## The problem

The aim is 200,000 small reads a second from one snapshot, on 32 cores. That leaves 160 µs for each, the generator's share included, with every core busy.
On 16 crowded cores `cited.json` saturated at 67,300 a second, at 147 µs in the servers and 62 in the generator.

About a quarter of the reads missed the gateway's cache, and by the profile those took 38% of the servers' CPU. Each is a lookup on two replicas and a message each way to a store, which seldom shares a write.
The snapshot has 100,000 files, which need 370 MB. The cache had two generations of 32 MB, and files that were read once pushed the others out.

## Options

A model of 600,000 such reads gave these shares of misses, once it was warm.

| room, in files | two generations | SIEVE |
| --- | --- | --- |
| 17,000 | 26% | 19% |
| 70,000 | 10% | 7% |

Both were done. The larger room follows the machine, and is only for snapshots and numbered versions. Files of a busy head would fill it with what has been overwritten.

Clients could choose a gateway by the path, so that the caches add up. That was not built, since every job would need a connection to every gateway.

## What it gained

One run of 18 s on 16 cores, from a cold cache, with 80,000 a second offered: **79,900 a second, at 108 µs and 51 in the generator, with a p99 of 84 ms.**
The machine was quieter than in the first run and the stores had changed too, so not all of that is the cache's. A fifth of the reads still missed, as a gateway sees only 150,000 reads in such a run.

**200,000 a second on 32 cores was not run.** At 159 µs it would take every core, so it would not hold its 50 ms before the caches are warm.
Most of a hit is the client's connection and the reply's headers.

## A wrong guess

Plain SIEVE can stick. If new files come as fast as its hand moves, the hand never returns to the old ones, and a test found a new set of popular files locked out for good.
A lap now ends after four moves for each slot.
