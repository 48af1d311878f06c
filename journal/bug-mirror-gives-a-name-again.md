# Bug. A mirror of an earlier release can give a snapshot's name again

**Found by** the author of [entry 280](280-testing-mirrors.md).

**How it showed.** `--removed-snapshots` left a name out, and the mirror gave it to another tree.

**Cause.** Such a release does not list removed snapshots.

**Still open.** No fix is possible from the mirror's side. With under 1,000 snapshots, a source that has removed one and a source that never had it answer alike to all but a request that names it, and names cannot be tried out.
Only a mirror that takes no snapshot at all would be safe. `TestAMirrorOfAnEarlierReleaseMisleadsNobodyByWhatThatCannotTell` expects it.
