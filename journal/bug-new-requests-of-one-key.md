# Bug. One key could take all of a node's requests

**How it showed.** One key began requests and never sent their bodies, until the node had all that it may have under way. Every other key was then refused there, in any namespace (P56, P81). The key needed no right.

**Cause.** The bound of [bug 44](bug-44-cap-on-connections.md) went first come, first served, before any door knew the key.

**Fix.** A request counts for its key as soon as a door knows that. A key may have seven under way for each that there is still room for, as with [transactions](bug-new-shares-of-keys.md). Anonymous callers count as one key.

**Test.** `TestOneKeysRequestsUnderWayLeaveRoomForAnothers`.

**Cost.** A key that is alone gets seven eighths of the bound: 43,008 requests at a node with enough descriptors.

## Attacked

**How it showed.** One key could still take them all, since each of its refused requests kept a place for 2 s while its body was awaited. So could a few keys together.

**Fix.** A request takes a place only once its key is known and it is admitted. Until then, and if it is refused, its connection may be closed like an idle one.
The last sixteenth of the connections is kept for keys that have nothing under way. With enough descriptors that is 4,096 places, and a cluster has room for about 4,000 keys.

**Tests.** `TestRefusedRequestsTakeNoRoomFromAnotherKey`, `TestSeveralKeysRequestsUnderWayLeaveRoomForAnothers`.

**Cost.** A key that is alone gets 39,424 requests. So do the callers of a cluster without keys, who had 49,152.
