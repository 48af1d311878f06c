# The cut-off original of a copied node serves a removed snapshot

Found by: a reader (a model) of [bug 21](bug-21-removed-snapshot.md). It is open.

**How it shows.** A node is cut off, and a copy of its disk is started. The copy confirms a removal. The original serves that snapshot until `--trust-for` ends.

**Cause.** A removal waits for one answer from each replica.

**Why it stays.** The original hears nothing, just as the last replica of a dead group does, which must serve (P37). The others see a node that has restarted, as after any crash.
A design exists: a removal stays pending until the trust of each replica's former run has ended, which is up to an hour after any restart. To wait only after a change of address would pass the test and miss a cloned machine. Neither was built.

**Test.** `TestTheOriginalOfACopiedNodeServesNoRemovedSnapshot` is expected to fail.
