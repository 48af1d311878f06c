# Bug 12. Equal bytes cost a replicated file its zone

**How it showed.** With two zones, three copies survive the loss of one, and 6+3 does not. A put of equal bytes with `--protection erasure` moved a replicated file onto
the stripe. And a put as copies was skipped, or thrown away, if the stripe was there first.

**Cause.** Commits compared schemes by parity alone. Only re-coding asked about zones.

**Fix.** One scheme covers another if it has as much parity, and survives a zone where the other does (`stores.covers`). Skipping, the gate and the take-over
all go by that. Where neither of two schemes covers the other, the pack is owed copies, one more than the larger parity.

**Tests.** `TestEqualBytesNeverCostAFileItsZone` and `TestAStripeThatAZoneDestroysDoesNotStandInForCopies` in `namespace`.

**Cost.** Only where a zone destroys the stripe: such an upload is written twice, and kept as four copies in the place of 6+3, with the other blocks of its pack.
Entries of commits apply differently there, so builds must not be mixed.
