# A gateway on an old disk took the revoked first key

Found by: an independent tester (a model) of suspected losses.

**How it showed.** `key rm` had succeeded. A gateway came back on an old image, behind a cut with one of its watchers, and the key deleted a file.

**Cause.** After a restart any watcher's map would do for that key. But a revocation waits only for gateways.

**Fix.** The gateway asks other gateways, with one new message, in place of the watchers' word. One that has had word from the root since its own start knows every revocation that has succeeded, and passes on the age of that word. If none has, the key works only while the map has no other admin key.

**Other ways, and wrong guesses.** To need the root after every restart is simpler, but then no snapshot would read after a power cut that leaves the root waiting. What is left takes two old disks: see `docs/limits.md`.

**Cost.** With the root down, a cluster's only gateway serves nothing after a restart. Nor do gateways that have all restarted, if there is a second admin key.

**Test.** `TestAGatewayOnAnOldDiskTakesNoRevokedFirstKeyOnTheWordOfAWatcher`, `TestAfterARestartWithoutTheRootTheFirstKeyOpensANamespaceOnlyOnAnotherGatewaysWord`. They replace the tests of the watchers' word.
