# Bug C6. `varve dev` gave up on a founding that had succeeded

**How it showed.** On a busy machine, any test of a cluster could fail with "`varve dev` did not write cluster.json".

**Cause.** A node that takes over 4 s to save its identity gives no sign of life meanwhile. The client asks again, is told that the node is a member already, and rightly says `unknown`. `varve dev` took that for a failure.

**Fix.** After `unknown` it looks at the nodes again, for the rest of its three minutes, and asks only that same node, and only if all are still blank. The lab's own clusters likewise go by the status.
`varve init` still says `unknown` then, which is true.

**Test.** `TestAFoundingThatIsAnsweredLateStillStartsTheCluster`.

**Cost.** None.
