# Bug 34. A listing drops a shard that moves

**How it showed.** An audit called a sound shard absent.

**Cause.** Its segment was rewritten and removed after the listing had read its row.

**Fix.** `Store.has` (97a8a78) looks the row up again. `Store.sees`, which now answers audits, does so too.

**Tests.** `TestAListingKeepsAShardThatMovesUnderIt`, which fails if the listing does not look again.

**Cost.** None.
