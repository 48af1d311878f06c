# A checker that took a new disk for the one that was gone

`TestPromisesHoldWhileDisksAreLostAgedAndDamaged` failed on 82de8b6a, on a very crowded machine: a status had called all packs whole while a layout named a node that it knew to be written off.

The status began at 45.36 s past the minute, and had n7 written off in its first incarnation, with all its shards rebuilt. At 45.59 s n7 joined again on an empty disk.
The survey reads its layouts after the status, and the one in question named n7's *second* disk. So the status was true, and the checker had gone by the node's name.

It now counts a write-off only against the disk that the status knew. Any older disk counts as before.
