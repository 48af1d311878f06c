# Two gateways on old disks took the revoked first key

Found by: the author of [the fix for a removed gateway's word](bug-old-gateway-takes-an-unheard-gateways-word.md).

**How it showed.** Two gateways came back behind one cut, on disks from before there was a second admin key. Each took the revoked first key for the rest of its saved hour (P101).

**Cause.** When every gateway in reach had restarted, any one other's map ended the doubt. Two disks may be old.

**Fix.** A gateway that has run since it had word from the root was told of any revocation, so one such still suffices. Saved word counts only once the map has been compared with those of gateways on two other machines.
Of three disks one is sound. It must also have the revocation, so `key rm` of the first key now has every gateway sync its map, and names those that have not. One with no room counts as a faulty disk, and is done without.
Both use messages that de1d3e55 has.

**Other ways.** To keep the revocation pending for an hour was built earlier, and undone: it failed every script that sets a cluster up.

**Cost.** If all gateways in reach restart while the root is down, and are on fewer than three machines, the first key opens no namespace until the root is back. No other key did.
The first key's revocation takes a sync at each gateway, and is pending for one whose disk fails.

**Tests.** `TestTwoGatewaysOnDisksFromBeforeThereWasASecondAdminTakeNoRevokedFirstKey` and `TestTheFirstKeysRevocationIsPendingUntilEveryGatewayHasSavedIt`.
`TestThreeGatewaysThatRestartWithoutTheRootTakeTheOnlyAdminKey` guards what must go on.

**A lead** said that a second admin key which is demoted and promoted again shortens the first key's wait. By the code it cannot be: no request changes whether a key is an admin's, and a revoked one never returns.
