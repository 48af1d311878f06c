# 273. Moving a shard by copying it

**Problem.** A new store filled at 4 MiB/s, which is 21 days for 7.5 TB. Each shard was rebuilt from six others, although the old one still read. Moves get half of the budget of 64 MiB/s, and each byte counted seven times.

Rule 6 writes only bytes that match a hash, and a block's hash needs the whole stripe.

| what a copy is checked against | verdict |
| --- | --- |
| The store's own checksums | Not built. A shard that is wrong under sound ones would be passed on, where a rebuild mends it. |
| A hash of the checksums that the writer makes anyway | Not built. They are seeded with the shard's name, which a move changes. |
| A hash for every shard | Not built. It adds 90 bytes to each stripe's row, and small shards cost by their requests, not their bytes. |
| **An XXH3 for each shard of over 256 KiB** | Chosen. It is made in the pass that codes the pack, while the bytes are in the cache. |

The hash took 1.4% of the profile of `BenchmarkWrite`, stores included: about 4 ms for a pack of 64 MiB. Wall times on the crowded machine ran from 340 to 1,040 ms without it, and from 600 to 800 with it, and so show nothing.

| a shard of a 64 MiB stripe | rebuilt | copied |
| --- | --- | --- |
| fetching it, on two crowded cores with the stores (`BenchmarkMovingAShard`, three runs) | 41 to 55 MB/s | 573 to 793 MB/s |
| what the default budget lets a new store take, by arithmetic | 4.6 MiB/s | 16 MiB/s |

## Left

The aim is half the disk's speed, and the budget now binds: 5 days for 7.5 TB. It would have to follow what the disk has to spare, as `--repair-budget` does only by hand. No whole store has been filled this way.
Stripes that f68191e wrote have no hashes, and are still rebuilt.
