# Bug 10. A failed sync leaves a hole in the Raft log

**How it showed.** One sync failed and the node was restarted. After the next reboot its log was damaged, with all that it had acknowledged since.

**Cause.** Linux marks pages clean when their sync fails. The start read them from the cache, synced nothing, and counted them as durable.

**Fix.** The start writes again what the last frame did not know to be synced, and then syncs.

The siblings were tested on the same model of the cache (`disktest.PageCache`):

- The store never writes on in an old segment, and what a failed sync held has no receipt. A copy whose sync failed could take over from its original, but only if the start lacked a file descriptor to compare them. That now fails the start.
- Both Pebbles write a new manifest as they open, and never name a table whose sync failed. They needed no change.

**Tests.** `TestWhatIsAcknowledgedAfterAFailedSyncAndARestartSurvivesAReboot` and `TestAStartDoesNotTakeACopyForLackOfAFileDescriptor`. Two more guard what was sound: `TestReceiptsFromBeforeAndAfterAFailedSyncSurviveAReboot` and `TestRowsThatAStartFindsAfterAFailedSyncSurviveAReboot`.

**Cost.** One write at each start, of a few frames.
