# A zone that has been away strands capacity

Open. Found by: an independent tester (a model), as an operator.

**How it shows.** Sixteen stores in four zones are 70% full. One zone stops until repair has done what it can, and comes back with its disks. Writes are later refused with about a quarter of the disks empty. No data is lost.

**Cause.** Repair moves the zone's shards to the other three. Only a new incarnation of a store is owed a share, and nothing else evens disks out.

**Test.** `TestAZoneThatRepairHasEmptiedIsOwedItsShareOnItsReturn` is expected to fail.
