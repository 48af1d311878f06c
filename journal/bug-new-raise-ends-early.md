# Bug. A raise of protection ended while blocks were weak

Both were found by attacking the fix of [bug 16](bug-16-half-formed-cluster.md). Each left a block weaker than the settings for good, with `status` at `ok` (P87).

**Too few zones.** With stores in two zones, a raise from two copies to 3+2 rightly left the copies, since only they survive a zone. But it then ended, and nothing followed when a third zone joined.
Nor did the same `ns set` again. Now a survey says whether zones hold some stored scheme back, and such a pass does not end the raise. It asks every 3 s whether that is still so, and then makes another.

**A re-coding on its way.** The pass left copies that were queued for re-coding to the re-coder. If that had read them before the raise, its stripe had the old parity, and a swap that arrives after the raise
has ended is not looked at. Now the pass also takes the queued copies that are older than the settings, so the late swap finds them gone.

**Tests.** `TestARaiseThatAZoneHeldBackGoesOnWhenThereIsAnother` in `internal/node`, and `TestARecodingFromBeforeARaiseLeavesNoWeakStripeAfterIt` in `namespace`.

**Cost.** While zones are too few, `PROTECTION_RISING` stays beside `TOO_FEW_ZONES`, and the namespace has a query every 3 s. Small blocks that were queued at a raise are re-coded early.
A survey's answer has a new field, `Weak.awaits_zones`.

**Raises that had ended already.** Their rows are also those of a commit that rightly asked for copies, so each namespace that has data, and whose settings had ever been changed, gets one more pass after the upgrade. `status` says `PROTECTION_RISING` until it ends.
A leader sets `Entry.recheck_raises` until the header has `raises_rechecked`. Entries of format 2.10 lack it and apply as they did, and in a new namespace it comes before any data. The test is `TestARaiseThatAnOlderBuildEndedEarlyIsTakenUpOnce`.
The pass costs what a raise does: it also strengthens blocks whose commit had asked for less than the settings, and waits where zones are too few.

**Attacked.** Both fixes held, by reading. But `status` could miss the raise altogether, if it [asked a replica that was cut off](bug-new-status-from-a-cut-off-replica.md).

The pass after the upgrade held too, by reading: one that began before the first new entry cannot end it, and a new namespace has none.
