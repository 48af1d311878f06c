# A snapshot rested on one keeper while the other was away

Found by: a reader (a model) of the limits.

**How it showed.** It was not seen in a run. If the majority is then lost, and that keeper comes back on an old image, an unforced recovery loses the snapshot.

**Cause.** One keeper's word showed a snapshot.

**Fix.** In part. A leader waits for two keepers, and has the next candidate stand in for one that fails. **Open:** where only one candidate works, or the backup is given up, a snapshot is still made. A removal still needs only one keeper.

**Other ways, and wrong guesses.** To insist on two would deny snapshots to a cluster of four, and to one of five with a node away.

**Cost.** While a keeper is away, a snapshot waits until a stand-in has the namespace's rows. For a large one it may end as `unknown`, and must be repeated. Not measured.

**Test.** `TestASnapshotIsShownOnlyOnceTwoKeepersHaveIt`, whose end expects the open part to fail.
