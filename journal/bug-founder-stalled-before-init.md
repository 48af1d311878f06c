# A wiped first node that had stalled founded a second cluster

Found by: an independent tester (a model) of consensus.

**How it showed.** The first node came back on an empty disk, and its set-up script ran `varve init` again. The process stalled from the moment that it listened until `init` arrived. It founded a second cluster, although the first one's members were calling it (P50).

**Cause.** A blank node gives a cluster up to 2.5 s to call. An earlier fix counted that wait in steps, but still took off it all the time since the process began, in which it may have heard nothing.

**Fix.** The whole wait now follows the request. That also covers a cut, or a firewall, that ends just before `init`.
To count steps in the background from the start would have spared the wait, and was not built: it covers a stall, and not a cut.

**Cost.** `varve init` always takes 1 s and one and a half rounds of greetings, which is 2.5 s by default. Before, it did so only on a node that had just started.

**Test.** `TestANodeThatHeardNothingBeforeInitStillGivesItsClusterTheTimeToCall` in `internal/fleet/membership`.
