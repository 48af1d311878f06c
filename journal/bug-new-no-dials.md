# New bug. Nodes that could not dial took a led group for an outage

**How it showed.** Bug 21's first case still listed the removed snapshot in 4 of 8 runs. It lets no new connection be made.

**Cause.** The question to other nodes, and theirs to the replicas, went on the lane for calls, whose links are dialled when first needed. The six nodes were drawn from all, linked or not. Their silence counted as an outage.

**Fix.** These questions go on the control lane, and first to the nodes that it already links.

**Test.** `TestALeaderIsFoundOverTheLinksThatAreOpenWhenNoneCanBeDialled`.

**Cost.** In an outage these small messages share Raft's lane.
