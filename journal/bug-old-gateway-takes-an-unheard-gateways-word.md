# A gateway on an old disk took a removed gateway's word for the first admin key

Found by: an independent tester (a model) of the fixes to keys.

**How it showed.** `key rm` had succeeded, once a cut-off gateway was removed. Another came back on an old image behind that cut, and the revoked key deleted a file through it (P101).

**Cause.** Any gateway with word from the root was taken to know every revocation. A removed one does not.

**Fix.** In part. Another gateway's word counts only if [the nodes that answer must have each change](bug-restart-in-an-outage.md), or if no map shows a second admin key, without which the first cannot be revoked.

**Open.** If that second key too was made after the cut and the image, the first still works, until the same moment as at the removed gateway beside it. The two then see exactly what they would if the root had died, and one had restarted.
To refuse that as well would close it, and ranks higher, but was not built. It would leave a small cluster no way to read a snapshot through a gateway that restarts in an outage.

A lead said that a lapsed first key still lists namespaces and keys. It does not: both listings ask the root first, and check the key again. The test asserts that too.

**Cost.** In a small cluster with a second admin key, a gateway that restarts while the root is down takes no key at all.

**Test.** `TestAGatewayOnAnOldDiskTakesNoRevokedFirstKeyOnTheWordOfARemovedGateway`. `TestAGatewayOnADiskFromBeforeThereWasASecondAdminTakesNoRevokedFirstKey` expects the open part to fail.
