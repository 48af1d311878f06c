# New bug. A node that restarts with room is still taken to be full

**Found by** simulation seed 940058, at 7b66dd7.

**How it showed.** A voter's disk filled, it lost power, and it came back with room. Another voter was then killed, and a commit was refused as `full`. Nothing was lost, and it passed within 3 s.

**Cause.** A node's word that it is short of room is believed for 3 s, or until it takes it back. A new process never said it, and so does not.

**Fix.** The word counts only while the node's start is the one in which it was heard. At first that left out a node's very first start, which a tester of the fix showed on real processes.

**Tests.** That seed, and `TestANodesWordThatItIsShortOfRoomEndsWithItsProcess`.

**Cost.** By reading, a node that restarts and is still short can count as having room for half a second, until it says so again.
