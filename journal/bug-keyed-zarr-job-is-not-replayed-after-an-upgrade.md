# A keyed Zarr job was not replayed after an upgrade

Found by: an independent tester (a model) of the fixes to the doors and clients.

**How it showed.** A job with an empty chunk that ran before the upgrade, and again after it, was told to use a new key.

**Cause.** [Our own fix](bug-deleting-an-absent-path.md) made the library claim each absent chunk by a deletion, which counted for the key.

**Fix.** Below level 2, where a claim guards nothing, a gateway refuses it as de1d3e55 does. From level 2 on a transaction also sums its claims apart, and matches a key with them or without. The new field `Transaction.absences` covers a first run by an earlier library or level, and replaces nothing.

**What else was weighed.** Never to count a claim would refuse a repeat that claims what its first run had deleted, where it does not begin at the same version.

**Cost.** 32 bytes in such a transaction's row.

**Test.** `TestAKeyPassesOverClaimsOfAbsenceThatItsFirstRunLacked`.
