# majority-without-notaries

**Found by** an independent tester (a model) of consensus, at de1d3e55. It stays open, and `test/cases` has its script.

**How it shows.** A cut leaves two voters of three with two other nodes of twelve. Neither side commits.

**Why no rule mends it.** Let A, B and the two others commit. Then let B and one of the others come back old, while A and the last die.
The ten machines that are left hold no trace of the commit. They see a group that has lost one replica and one store, and in which a voter has restarted.
The first promise has the newest version read after such losses, with no operator. If they go on, two faulty disks have lost a commit in silence. If they wait, that promise is broken, even where no disk is old.
Both of those rank above the promise that commits go on. So the side of four must not commit.

Its snapshots and numbered versions read, and `status` says `GROUP_WAITING`.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
`TestAMajorityThatIsCutOffFromItsNotariesWaitsUntilTheCutEnds` replaces the script, with the same cut of twelve nodes: both sides are `unavailable`, `status` says `GROUP_WAITING`, and after the cut the next commit has the next number.

A second checker (a model) found that the test tried only reads behind the cut, where the script had also tried a commit. It now sees that no commit is acknowledged there either.
