# An old build opened a directory whose record of formats had rotted

Found by: an independent tester (a model) of suspected losses.

**How it showed.** One bit rotted in `formats`, and f68191e, started by mistake, wrote in the directory.

**Cause.** Every build writes a damaged record anew, with its own format.

**Fix.** From level 2 the level is also in both copies of the identity, and sets their format byte. Earlier builds stop at that. They still rewrite `formats` first, which this build mends. A directory at level 1 stays as it was, so that an upgrade can be undone.

**Cost.** Two more syncs at an upgrade's finish.

**Test.** `TestBothCopiesOfAnIdentityAtLevelTwoHaveAFormatThatEarlierBuildsRefuse`.
