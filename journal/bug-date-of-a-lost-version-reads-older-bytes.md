# Bug. The date of a lost version read an older one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `tiles@MOMENT` gave other bytes after a recovery than before, with exit 0. By its number the version was `damaged`.

**Cause.** Only numbers were held against the gaps. A date stepped over them.

**Fix.** From level 2 on, a date that names the last version before a recovery is `damaged`, unless the notaries showed that nothing was lost. The query that a gateway asks before every use of a date says so. It now also leaves alone a day that is a snapshot's name.

**Other ways, and wrong guesses.** To refuse only where entries are known to be missing would pass over a stalled backup, of which nothing is known.

**Cost.** Such a date is refused even if in truth nothing was lost. The message names the version. A recovery that falls wholly between that query and its read, within one request, is not noticed.

**Test.** `TestADateThatALostVersionMayHaveHadIsDamaged`.
