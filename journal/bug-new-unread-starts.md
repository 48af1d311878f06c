# Bug. A node that could not read its record of starts was never heard to have failed

**How it showed.** A node started with read errors in both its log and its record of starts. Even after it had given its log up, a voter that restarted waited for it for ever.
So it did for a node whose log read, but whose record could be neither read nor written.

**Cause.** Without the record a host takes a low number for its start. Its peers drop what it sends, and tell it the number that they know. Only the loop took that in, and a host whose disk has failed has no loop.

**Fix.** A failed host takes a later number too, if its disk did not read as it started. It runs no replica under that number, and only says that it has stopped. A host that has hung does not, since it may resume without recovery.
Nor does one that started soundly: a later start than its own is then a copy's, which it should not displace.

**Tests.** `TestAHostThatCanReadNeitherItsLogNorItsStartsIsHeard` and `TestAHostThatCanNeitherReadNorSaveItsStartsIsHeard`.
`TestProcessThatAFailedCopyHasOvertakenDoesNotVote` shows that the later number shuts out a paused original, as any copy's does.

**Cost.** None. The two minutes in which a read error may pass are as before.

## A test that had to win a race

**Found by** CI, on c2b5526: `TestAHostThatCanNeitherReadNorSaveItsStartsIsHeard` ended in "never happened: a start ends before its save has failed".

**Cause.** A save of the starts runs beside `Open`. If it failed first, `Open` failed, and the node did not start at all; if second, the node ran and said that its disk had failed. The test wanted the second, and opened again until it got it. On CI's host the save came first for 30 s.

**Fix.** Chance no longer decides: a host that is still opening does not fail on such a save, and does at the next try, once it is open. Until then it is as deaf to unsaved starts as a full one.
The test now opens once, and forces each order in turn. "The save fails while it opens" fails without the change.

**Cost.** None.
