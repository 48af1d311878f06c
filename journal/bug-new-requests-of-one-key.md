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

**Cost.** A key that is alone gets 39,424 requests.

## Attacked again

- The counts were looked at first and raised afterwards, so requests that raced for the last place all got it. One lock now covers both. `TestRequestsThatRaceForTheLastPlaceDoNotBothGetIt`. It costs each request that lock.
- A cluster without keys kept places for other keys, which cannot come. Its callers have all 49,152 again. `TestAClusterWithoutKeysKeepsNoPlacesForThem`.

No place was lost by 3,200 connections that hung up at various points of ten kinds of request, on the lean path and off it, nor by a panic.

## A flood of connections

**[Since mended](bug-one-keys-connections-take-all.md).** Connections are not shared out by key, since a new one has shown none. When a node has all that it may, the one that has been idle longest makes room, and that can be one still in its handshake.
A node with 400 descriptors may have 200. One key held all its places, as did a second, whose 400 further clients asked again 50 ms after each refusal or cut. About three in four new connections of a health probe, and of another key, were then cut (P81). With 100 such clients 1 of 478 was.
It was the same before the changes under "Attacked". With enough descriptors the bound is 65,536. A node's new link is like any other until its first request; links that are open, and requests that were admitted, are not chosen. `TestOneKeysConnectionsLeaveANewOneTimeToSpeak` shows the choice.

No fix was tried. To close refused connections first does not help once the whole flood is in its handshakes. To give each new connection time means that the listener waits, and that the just answered are closed instead, perhaps before their reply has left.
