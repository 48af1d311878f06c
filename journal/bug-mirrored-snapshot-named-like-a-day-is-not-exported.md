# Bug. A mirrored snapshot that is named like a day was not exported

**Found by** an independent tester (a model) of the command line and mirrors.

**How it showed.** `get -r --manifest` of `2027-06-01` was `not_found`, and the address of `2027-30-06` was `invalid`.

**Cause.** The export wanted a name of today's form, and a day that does not exist was no ref.

**Fix.** The export looks such a name up. Clients leave a day's name to the namespace, which from level 2 on finds its snapshot, also before a `~N`.

**Cost.** A mistyped day is refused by the cluster, and not before.

**Test.** `TestAMirroredSnapshotThatIsNamedLikeADayIsExported`.
