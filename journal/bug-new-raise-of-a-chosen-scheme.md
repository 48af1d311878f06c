# Bug. To raise a scheme that only commits chose re-coded nothing

**How it showed.** In a `replicated` namespace a file was put with `--protection erasure`, as 2+1. After `ns set --stripe 3+3` health was `ok`, and the file stayed 2+1, so two dead nodes made it unreadable (P87).
It was the same for `--copies` in an `erasure` namespace.

Found by: an independent tester of operations.

**Cause.** Only the default protection's schemes were compared to tell a raise, and the pass took only those as owed.

**Fix.** More parity in the copies or the stripe is a raise. If the default protection stays, the header notes the kind until the pass ends, and packs of that kind are owed the new scheme wherever the default would leave them weaker.
If the default changes too, old blocks go to the new default as before: a namespace that grows out of one copy should not get its large files as three. Entries have the flag `raises_chosen`.

**Test.** `TestARaiseReachesTheFilesThatChoseThatScheme` in `internal/metadata/namespace`.

**Cost.** One more pass over the packs for such a raise. A pack does not say whether its commit chose it, so where the copies are raised beyond the stripe, every large block that is kept as copies stays copies.

## On too few zones

**How it showed.** With 7 stores in 3 zones, a chosen 2+1 stayed so after `ns set --stripe 5+2`, with health `ok`, also once a fourth zone had joined (P87). And in an `erasure` namespace of 5+2, two chosen copies stayed two after
`--copies 3`, and `PROTECTION_RISING` never ended.

Found by: an independent tester of the fix.

**Cause.** The pass waited for zones only for the default's schemes. And it left chosen copies to the default's stripe if that was no weaker, even where the zones forbade that stripe.

**Fix.** The pass waits for a raised stripe too, while there are weaker stripes. Copies that cannot go to the stripe take the raised copies.

**Test.** `TestTheRaiseOfAChosenStripeWaitsForAZone` and `TestChosenCopiesRiseThoughTheStripeLacksZones`.

**Cost.** `PROTECTION_RISING` stays until a zone joins or the stripe is lowered.

## Still open

This has since been closed: see [journal 113](113-a-pack-is-owed-its-own-kind.md).

A block can stay weaker than the scheme that its commit chose, with health `ok`, though never weaker than the default:

- if `--protection` changes in the same command as the scheme;
- if its raised stripe lacks zones, and the default's copies are stronger than its old stripe. It becomes those copies, and nothing then says that it was a stripe;
- if a format up to 3.10 ignored the raise.

To lower the setting and raise it again mends the first and the last. A pack would have to record its commit's choice, which was not tried.
`TestAChosenSchemeMayRiseOnlyToTheDefault` expects `chosen-scheme-stays` for the first two. `TestARaiseReachesTheFilesThatChoseThatScheme` shows that an old entry starts no pass.
