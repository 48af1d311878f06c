# No key could free a waiting root once the first admin key was revoked

Found by: an independent tester (a model) of the stricter notaries.

**How it showed.** After a power cut the root waited for a dead machine. `status` and `node rm` were denied to the first key, and `unavailable` to every other (P96).

**Cause.** Without word from the root, only the first key could give those.

**Fix.** Once the map has that key revoked, any admin's key can. It opens no namespace, and its orders are still checked by the maps of the root's replicas.

**Cost.** In such a cluster, a gateway that has not heard of an admin key's revocation gives it `status` for as long as it is cut off, as it did the first.

**Test.** `TestOnceTheFirstKeyIsRevokedAnotherAdminCanMendARootThatWaits`.
