# Bug 44. Idle connections used up a node's file descriptors

**How it showed.** A client held more idle connections than the node had descriptors, and its log could not open a segment.

**Cause.** Only connections that had shown no key were bounded, and by a number that took no notice of the process's limit.

**Fix.** A node accepts connections for half of its descriptors, and 65,536 at most. The longest idle makes room for the next; a node's never does. Clients' requests under way may use three quarters
of them, and are refused as `overloaded` beyond that, so that other nodes can always get in.

**Test.** `TestIdleConnectionsLeaveANodeItsFileDescriptors`.

**Cost.** At the cap, a request that is sent just as its connection is closed is in doubt, and its client settles it. Without a token, an accepted link no longer writes with `writev`.
