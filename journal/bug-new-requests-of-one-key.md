# Bug. One key could take all of a node's requests

**How it showed.** One key began requests and never sent their bodies, until the node had all that it may have under way. Every other key was then refused there, in any namespace (P56, P81). The key needed no right.

**Cause.** The bound of [bug 44](bug-44-cap-on-connections.md) went first come, first served, before any door knew the key.

**Fix.** A request counts for its key as soon as a door knows that. A key may have seven under way for each that there is still room for, as with [transactions](bug-new-shares-of-keys.md). Anonymous callers count as one key.

**Test.** `TestOneKeysRequestsUnderWayLeaveRoomForAnothers`.

**Cost.** A key that is alone gets seven eighths of the bound: 43,008 requests at a node with enough descriptors. A refused request keeps its place for up to 2 s while its body is awaited, so a flood of new connections can still fill the rest.
