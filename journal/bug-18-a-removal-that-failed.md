# Bug 18. After a `node rm` that failed, the root did without a voter that was still a member

**How it showed.** `node rm` told the root's nodes not to wait for a node, and then failed. The node came back, and later recoveries still passed it over.

**Cause.** The operator's word was kept by each node until it restarted.

**Fix.** It was made with [journal 42](42-every-start-is-a-recovery.md): the word is kept by the replica that waits, ends with that wait, and is dropped when the node speaks (`screen` in `consensus/recovery.go`).

That left the wait itself. With a second voter away, `node rm` ended in `unknown`. When that voter returned, or was removed too, the root went on by the word, and the first node stayed a member.
To withdraw the word with the call would keep two dead voters from being removed one after the other, and the root could still go on in the call's last moment. So the word and the removal now go together:
a replica that passes a node over on the word alone says so, and its node has the root record the removal (`finishRemovals` in `rollback/operator.go`).

**Tests.** `TestANodeThatTheRootHasDoneWithoutIsRemoved`, both ways, leaves a member without that.
`TestARemovalThatFailedDoesNotLetTheRootDoWithoutANodeThatHasComeBack` and `TestVoterThatWasGivenUpIsWaitedForAgainOnceItHasSpoken`. Both fail if the word outlives the node's next message.

**Cost.** A `node rm` that ended in `unknown` can take effect much later, when the root goes on. Its message says so. To call it off, start the node, or restart those of the root.
