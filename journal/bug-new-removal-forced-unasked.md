# Bug. The root forced a removal that the operator had not

**How it showed.** `node rm`, without `--force`, told a waiting root to do without a node. The root would have refused the removal, since a namespace would lose its majority for good. Its own nodes then removed the node all the same.

**Cause.** [`finishRemovals`](bug-18-a-removal-that-failed.md) always forced. And the gateway did not apply the root's rule before it gave the word: it counted a voter that had leave to give up its replicas.

**Fix.** The gateway applies that rule first, so that the refusal comes before anything has changed. The word says whether it was forced, and the root's nodes ask in the same way. If the root refuses, they log it and stop asking.
The node then stays a member although the root has gone on without it once. That can do harm only if another of the root's disks had gone back as well, while the removal was sure to stop a namespace for good.
Once the word has been given, `node rm` ends in success or in `unknown`, and never in a refusal.

**Tests.** `TestARemovalThatTheRootWouldRefuseIsRefusedBeforeItDoesWithoutTheNode` and `TestTheRootFinishesNoRemovalThatCostsAMajorityUnlessItWasForced` in `internal/node`. `TestARemovalThatIsRefusedAfterTheRootWasToldNotToWaitIsUnknown` in `internal/fleet/admin` is for the last sentence.

**Cost.** A root that waits for a node, beside a voter that is marked as giving up its replicas, needs that node or `--force`. Protocol: the word has the field `unforced`. One from an older build counts as forced.
