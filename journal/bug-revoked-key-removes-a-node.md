# A revoked key removed a node

Found by: an independent tester (a model) of suspected losses.

**How it showed.** It sent `node rm --force` to a gateway that was cut off, while the root waited for that node. The cut ended meanwhile. The gateway refused the key, but the node was removed.

**Cause.** The root's replicas were told not to wait before the key was checked again, and they carry that word out by themselves.

**Fix.** The gateway first takes in the maps of most of the root's replicas, and checks the key by them. `ns recover` also checks again after its survey. A revocation that is pending is now deposited too.

**Other ways, and wrong guesses.** To wait 2 s for every replica made `TestANodeThatTheRootHasDoneWithoutIsRemoved` time out. It waits 0.1 s beyond the majority.

**Cost.** While most of the root is silent, `node rm` is `unavailable`, where it was `unknown`.

**Test.** `TestARevokedKeyDoesNotHaveAWaitingRootGiveUpAVoter`.
