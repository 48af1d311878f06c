# A test of the console at times took the root's majority

Found by: a rehearsal of CI.

**How it showed.** `TestAnOperatorSeesANodeDieAndRepairFinish` waited for a killed node to be `down`, and it stayed `silent`.

**Cause.** It killed a second of the root's three voters once the packs were repaired, which can be before the first voter is replaced. Without a root nobody marks a node down, and the page rightly said so.

**Fix.** The test first waits until every group can lose one more. What it asserts is unchanged.

**What else was weighed.** To accept `silent` would have been weaker.

**Cost.** None.

**Test.** That test.
