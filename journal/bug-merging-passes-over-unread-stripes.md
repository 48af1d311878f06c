# merging-passes-over-unread-stripes

**Found by** an independent tester (a model) of [merging](417-merging-small-stripes.md). It stays open, and loses nothing.

**How it shows.** The store that is to merge some stripes cannot reach the others for a moment, and none is marked down yet. Those stripes then stay small until the leader restarts, or another node leads. That breaks P355.

**Cause.** A block that cannot be read is no error for a move, so that a lost pack starves no other. `mergeTurn` then moves its cursor past the whole load, and nothing ever takes that back. A load of which nothing was read costs little, so one short cut can pass over many.

No fix was tried: it was found at the last change to collection. The leader could remember the first stripe that it left, and go back to it once a pass has ended. To go back sooner would let one lost pack keep a long pass from ever ending.

**Test.** `TestStripesThatCouldNotBeReadForAMomentMergeLater` is expected to fail.
