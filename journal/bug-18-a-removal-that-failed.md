# Bug 18. After a `node rm` that failed, the root did without a voter that was still a member

**How it showed.** `node rm` told the root's nodes not to wait for a node, and then failed. The node came back, and later recoveries still passed it over.

**Cause.** The operator's word was kept by each node until it restarted.

**Fix.** It was made with [journal 42](42-every-start-is-a-recovery.md): the word is kept by the replica that waits, ends with that wait, and is dropped when the node speaks (`screen` in `consensus/recovery.go`).

**Tests.** `TestARemovalThatFailedDoesNotLetTheRootDoWithoutANodeThatHasComeBack` and `TestVoterThatWasGivenUpIsWaitedForAgainOnceItHasSpoken`. Both fail if the word outlives the node's next message.

**Cost.** None.
