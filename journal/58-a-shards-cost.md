# What a shard costs its store

A small commit leaves three to six shards, and each is put, trashed and purged. The figures are from profiles of `publish.json --load 0.2` on a busy machine, so they are rough.

| | before | now |
| --- | --- | --- |
| lookups in the index over a shard's life | 4 | 2 |
| rows written or deleted | 5 | 3 |
| checking new names, for each put | 19 µs | 2.5 µs |
| trash and purge, for each shard | 12 µs | 8 µs |
| writing zeros for new segments, in 15 s | 1.48 s | 0.34 s |

- **The trash keeps lots.** Its queue had a row for each shard. It now has one for up to 256, and names are sorted first, since a row is cheap to find just after its neighbour.
  A trash in memory would be cheaper still, but an hour of it at full load is millions of names, and a restart would forget them.
- **A new name needs no lookup.** Leases and serials count up, so the store remembers each writer's highest. Anything out of order is looked up as before.
- **Dead segments are used again.** Preallocation wrote a zero for every byte of shards. An old file does as well, since its records have another salt. Each write now ends with a header's length of zeros,
  so that a start can tell the end from damage. A file that someone still reads is removed instead.
- **A rewrite reads headers first.** It used to read 32 MiB and check all its sums in one go, dead records too. It now reads the live records, 256 KiB at a time.
- **A busy store may waste 8 more seconds of its writes**, 512 MiB at most. Without that, all twelve stores once copied as many records as they were given and fell 4 s behind, probably
  since segments were rewritten while their copies were still dying. With it, after two minutes, they copied one for four. A store that is behind also copies four times as much for each sync.
- **Reads of a segment share an open file**, for a quarter of a second.

Set aside on paper: a second log for copies, so that they die together and stripes are never moved. The index's one checkpoint would become two. And keeping iterators of the index between reads,
which would save about 4 µs a commit.

## A store that had stopped, and was not dead

Simulation seed 319, at 4fa5795, never became whole. A read of the index failed while a batch was entering it, which stops the store. But the error had a code by then, and so passed for an echo of an earlier
failure: the store took no shards, was not marked dead, and nobody repaired it. The first failure now always counts, unless it is for lack of room. With that change alone the seed meets the same error and passes.
