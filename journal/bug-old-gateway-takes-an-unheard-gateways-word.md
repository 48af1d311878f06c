# A gateway on an old disk took a removed gateway's word for the first admin key

Found by: an independent tester (a model) of the fixes to keys.

**How it showed.** `key rm` had succeeded, once a cut-off gateway was removed. Another came back on an old image behind that cut, and the revoked key deleted a file through it (P101).

**Cause.** Any gateway with word from the root was taken to know every revocation. A removed one does not.

**Fix.** Another gateway's word counts only if [the nodes that answer must have each change](bug-restart-in-an-outage.md), or if no map shows a second admin key, without which the first cannot be revoked.

That left a disk and a map from before the second key. Behind a cut they look exactly like a restart in an outage. But the word that they go by is then older than that key, and lapses within `--trust-for` of its making.
So if any node has been removed or replaced, the first key's revocation is pending until the gateway that is asked has known another admin key for that long. It is applied, and told to all, at once. A gateway that knows such a key saves no more word, since its saved map may lag.
The wait covers gateways that were never told, and replaces nothing. It goes by one process's clock, so no field is replicated.

Two gateways that are both on old disks have [an entry of their own](bug-two-old-gateways-take-the-first-key.md).

**Other ways.**

- To wait in every cluster closes that too. It was built, and undone: every script that sets a cluster up and replaces its first key then failed for an hour.
- To refuse the first key too would leave a small cluster no way to read a snapshot through a gateway that restarts in an outage.
- To ask two other gateways bears two old disks, but not a removed zone, and fails a cluster with two gateways.
- To name the gateways in `unheard_by` would have the command advise their removal. So it is a plain `unknown`, which says how long is left.

A lead said that a lapsed first key still lists namespaces and keys. It does not: both listings ask the root first, and check the key again. The test asserts that too.

**Cost.** In a small cluster with a second admin key, a gateway that restarts while the root is down takes no key at all.
Once a node has been removed or replaced, `key rm admin` exits with 6 for about an hour after the second key was made, or after the gateway that is asked has started.

**Test.** `TestAGatewayOnAnOldDiskTakesNoRevokedFirstKeyOnTheWordOfARemovedGateway`, `TestAGatewayOnADiskFromBeforeThereWasASecondAdminTakesTheFirstKeyOnlyWhileItsRevocationIsPending`,
and `TestBesideARemovedNodeTheFirstKeyHasEndedOnlyOnceAllWordFromBeforeAnotherAdminHasLapsed`.
