# 207. Sorting blocks by how long they will live

**The problem.** After five minutes of the main job, 16 GiB took 34 in shards and 59 in the stores' files ([journal 184](184-the-figures-on-32-cores.md)). A quarter of the stripes' bytes were dead.

**The wrong guess** was that compaction is too lazy. A small model played `publish.json` at 40,000 commits a second for five minutes: its paths, retention and snapshots, with blocks of one size and twelve to a stripe.
It ended with 20.8 GiB alive.

| compaction begins when so much is dead | mixed stripes: copied; dead, GiB | sorted stripes |
| --- | --- | --- |
| never | 0; 31.6 | 0; 9.4 |
| a half | 5%; 17.9 | 0; 9.4 |
| a quarter, as it does | 21%; 6.4 | 6%; 4.9 |
| an eighth | 32%; 5.9 | 16%; 2.7 |
| a sixteenth | 33%; 5.9 | |

Taking nearly empty stripes sooner changed nothing. A stricter threshold only copies more, because every stripe mixes blocks that will stay with blocks that will not.

## The choice

What a block takes the place of says how long it will live: a path that is overwritten once is often overwritten again. The log knows that, so it sets a bit in the pack's list of blocks, which is written anyway.
The bit travels with the block through surveys and swaps. Re-coding and compaction cut each kind into stripes of its own, unless that makes a runt, and the stores keep the lasting ones in other segments.
Where the guess is wrong, the stripes are only as mixed as before. Transactions set no bit, and [a batch that is a stripe at once](205-stripes-at-once.md) is sorted only when it is compacted.

A pack's blocks now come to a swap in two runs. The proof that they all still lie there is about their set, as in `model/previous.pml`, so the model is unchanged. The code strikes each off the pack's list, so that none is sliced twice.

The threshold stays at a quarter, since an eighth would nearly treble the copying.

## Measured

Twelve nodes on a crowded machine, the main job with 20 namespaces at load 0.4 for 100 s, batches as copies, one run each. The second carried 12% less.

| MiB | commits/s | re-coded | compacted | dead | the stores' files |
| --- | --- | --- | --- | --- | --- |
| mixed | 3,868 | 1,551 | 114 | 435 | 5,764 |
| sorted | 3,408 | 1,273 | 27 | 360 | 5,291 |

So compaction copies about a quarter as much, as the model said. The room gained is small: the threshold sets that. On 32 cores, a minute at 30,200 a second compacted 107 MiB beside 6,400 re-coded,
and 6.7 GiB took 14.7 in shards, of which 4.2 were young copies. Five minutes were not run.

## The rows of sliced packs

No layout counts a pack whose blocks have all been re-coded, yet its row stays, and such rows soon outnumber the others. So an inventory took a scan of the table for cheaper than it is. The header now counts them, and the audit checks that.
