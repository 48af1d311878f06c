# New bug. A copy of an object onto itself undoes a PUT

**How it showed.** Tools change an object's time or type by such a copy. If a PUT came meanwhile, both got 200, and the object had the bytes from before the PUT.

**Cause.** The door read the source's blocks, and committed them with no condition.

**Fix.** The copy has the condition that the object is still the one that was read. If it loses it gets 503, which SDKs retry.

**Test.** `TestRequestsThatRaceOrAreRepeatedUndoNothing/touched`.

**Cost.** Such copies of one object that race are retried.
