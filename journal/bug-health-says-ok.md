# `/readyz` said `ok` on a node that no other could reach

Found by: a reader (a model) of the limits.

**How it showed.** A node that was cut off, or had advertised a wrong address, stayed in a load balancer's pool.

**Cause.** The probe looked only at whether the node had started.

**Fix.** It also fails once no watcher has answered for `--down-after`, or the node is marked down and nobody calls it. A start, and the second case, get 20 s more. It goes by pings that are sent anyway. The doors still answer what they can.

**Other ways.** To go by the root's word would take every gateway out of service when the root is down.

**Cost.** The last node of a cluster is not ready either, though it serves snapshots: it cannot tell that it is not the one that is cut off.

**Test.** `TestANodeThatNoOtherCanReachIsNotReady`, `TestANodeThatCallsOutAndCannotBeCalledIsNotReady`.
