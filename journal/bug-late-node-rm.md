# A `node rm` that ended in `unknown` took effect much later

Found by: a reader (a model) of the journal.

**How it showed.** The root waited for two nodes, and the removal of one got no answer. Whenever the other returned, the first was removed.

**Cause.** The root's replicas kept the operator's word for as long as they waited.

**Fix.** A word that has not let its replica go on lapses after a minute, and the error says so. The timer covers an order that nobody means any more. It voids the word as a message from that node does, so no safety rests on it.

**Other ways.** To take it back when the call fails would miss a gateway that dies, and two nodes could not be named one after the other.

**Still so.** A replica that did go on by the word within that minute has the node removed once the root answers. That is the removal's effect, and cannot be undone: a voter that was passed over must not vote again.

**Cost.** Nodes that a waiting root needs removed must be named together, or within a minute.

**Test.** `TestARemovalThatDidNotFreeTheRootDoesNotTakeEffectMuchLater`.
