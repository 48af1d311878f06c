# A zone that has been away strands capacity

Fixed by [balancing](411-balancing.md). Found by: an independent tester (a model), as an operator.

**How it shows.** Sixteen stores in four zones are 70% full. One zone stops until repair has done what it can, and comes back with its disks. Writes are later refused with about a quarter of the disks empty. No data is lost.

**Cause.** Repair moves the zone's shards to the other three. Only a new incarnation of a store is owed a share, and nothing else evens disks out.

**Test.** `TestAZoneThatRepairHasEmptiedIsFilledAgainOnItsReturn`, on whole nodes. The expected failure asked the namespace's log for a share, which is not how it was fixed. It now checks that every pack is listed for the balancer.
