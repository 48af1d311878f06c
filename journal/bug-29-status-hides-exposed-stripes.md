# Bug 29. Status said ok of stripes that one zone destroys

**How it showed.** With stores in two zones, `ns set --protection erasure` made every new pack die with one zone, and `status` said ok.

**Cause.** It went by the settings that the namespace was created with. Since 97a8a78 it goes by the present ones, which still hid the stripes of a commit that asked for its own
protection, and those from before the settings were changed back. The weakest pack's margin was too high in the same way.

**Fix.** A namespace's census also names every scheme that its packs have, and `TOO_FEW_ZONES` and the margin go by those too.

**Test.** `TestStatusTellsOfStripesThatAZoneDestroys` in `internal/node`.

**Cost.** One seek for each scheme in each census, and a new field in its answer.

**Attacked, and broken once.** When a store joined in a third zone, `status` said ok until the namespace had heard of it: the map had zones enough, and the log did not yet count the stripes as crowded.
The census now also says whether the log's own zones are too few (`Counted.too_few_zones`, a new field), and the warning stays that long. The test is `TestStatusIsNeverOKWhileStripesWaitToMoveIntoANewZone`.
