# Not a bug. Repair's replacements keep no fallback

**The doubt.** A drain, or a new node's share, replaces sound shards. If the new ones are lost between their receipts and the entry, the old ones are erased all the same.

**Why nothing is lost within the protection.** A replacement is coded from bytes that match every block's hash, and its store has synced it. It takes one place for one, and the gate keeps the pack's shards on distinct
machines and within the zones' limit. So after the entry each place has a shard that was sound on its store, and a place is empty only if that store has failed. To lose the pack takes more failed stores than its parity,
all among those that the rows name. That the failures came just before the entry, and not just after it, changes neither their number nor the outcome.
A store that crashed meanwhile is checked again once the leases from before the crash have ended, so its receipt does not hide a loss either.

A fallback would therefore only move the moment from which such a loss counts by some tenths of a second, for a row and a second reading of every pack that is repaired.
An upload is another matter: there a client's write could destroy a snapshot that it had nothing to do with.

**Test.** `TestReplacementsLoseNoPackUnlessMoreStoresFailThanItsParity` in `internal/metadata/namespace` replaces any shards, applies the replacements late or twice, fails stores unreported at any time, and erases at once what is dropped.

**Cost.** None, since nothing has changed.
