# A gateway on an old disk took the revoked first key

Found by: an independent tester (a model) of suspected losses.

**How it showed.** `key rm` had succeeded. A gateway came back on an old image, behind a cut with one of its watchers, and the key deleted a file.

**Cause.** After a restart any watcher's map would do for that key. But a revocation waits only for gateways.

**Fix.** The gateway asks other gateways, with one new message, in place of the watchers' word. One that has had word from the root since its own start knows every revocation that has succeeded, and passes on the age of that word. If none has, the key works only while the map has no other admin key, and for the rest of the time that the gateway has saved in the file `word`.

**Other ways, and wrong guesses.** To need the root after every restart is simpler, but then no snapshot would read after a power cut that leaves the root waiting. At first that time began at the start, and a tester renewed it by restarting two gateways together. **Open:** the same tester had an old disk take the word of a gateway that had been removed, and ran on. Two old disks can do the like. See `docs/limits.md`.

**Cost.** With the root down, a cluster's only gateway serves nothing after a restart. Nor do gateways that have all restarted, if there is a second admin key.

**Test.** `TestAGatewayOnAnOldDiskTakesNoRevokedFirstKeyOnTheWordOfAWatcher`, `TestAfterARestartWithoutTheRootTheFirstKeyOpensANamespaceOnlyOnAnotherGatewaysWord`. They replace the tests of the watchers' word.
