# Bug. To raise a scheme that only commits chose re-coded nothing

**How it showed.** In a `replicated` namespace a file was put with `--protection erasure`, as 2+1. After `ns set --stripe 3+3` health was `ok`, and the file stayed 2+1, so two dead nodes made it unreadable (P87).
It was the same for `--copies` in an `erasure` namespace.

Found by: an independent tester of operations.

**Cause.** Only the default protection's schemes were compared to tell a raise, and the pass took only those as owed.

**Fix.** More parity in the copies or the stripe is a raise. If the default protection stays, the header notes the kind until the pass ends, and packs of that kind are owed the new scheme wherever the default would leave them weaker.
If the default changes too, old blocks go to the new default as before: a namespace that grows out of one copy should not get its large files as three. Entries have the flag `raises_chosen`.

**Test.** `TestARaiseReachesTheFilesThatChoseThatScheme` in `internal/metadata/namespace`.

**Cost.** One more pass over the packs for such a raise. A pack does not say whether its commit chose it, so where the copies are raised beyond the stripe, every large block that is kept as copies stays copies.
A raise that an older format ignored is not made up for, and nor is a chosen scheme taken beyond the default if `--protection` changes in the same command, or if it would give up surviving a zone.
