# Bug. A late copy of an order redid what had been undone

**How it showed.** Found beside bug 26. One attempt at a drain, at giving a right, or at making a namespace public is held up, and the next succeeds. The operator undoes it.
The first then arrives, and the namespace is public again.

**Cause.** These three requests named no state that they were made against.

**Fix.** They take a `seen_epoch`, and change nothing if their record has changed since. The Go client begins with 0, which no record passes, and is told the epoch in the refusal.

**Test.** `TestALateCopyOfAnOrderDoesNotRedoWhatWasUndone`.

**Cost.** One more round trip for each. The field is new on the wire, so an older gateway refuses these three calls from a newer client.

**A caller that left it out** had no such guard, and nothing tells its late copy from a new order. So leaving it out now counts as 0, and the refusal says what to give (`TestAnOrderThatNamesNoEpochChangesNothing`).
Scripts that make these three calls by hand need a second request, or an epoch so high that it always passes, at their own risk.
