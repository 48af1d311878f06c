# Replicas stayed on disks that were low on room, and were moved onto them

Found by: an independent tester (a model) of [the fix for a low leader](bug-new-low-leader.md).

**How it showed.** With one follower low, a drain put another replica on a second low node. Every put was `full`, although other nodes had room.

**Cause.** The map did not say which disks were low.

**Fix.** From level 2 a node marks itself `meta_low` after `--down-after`, and unmarks itself as slowly. The planner counts that as it counts a shared zone or machine, so every existing move avoids such a disk, and moves come to an end for the same reason.
One low disk weighs less than a zone, and two among three voters more. The field covers a volume that something else fills, and replaces an operator's drain.

**Other ways.** To treat a low node as absent, like a full one, would keep a cluster that is low everywhere from mending its groups.

**Still so.** A leader whose dips last under 2 s does not hand over, and puts are `full` during each.

**Cost.** A namespace may have two voters in one zone while two of its disks are low. `status` says so.

**Test.** `TestADrainMovesNoReplicaToADiskThatIsLowOnRoom`, `TestAReplicaLeavesALowDiskButGivesUpAZoneOnlyToKeepAMajorityWithRoom`.
