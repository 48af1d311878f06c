# 165. What the notaries left failing

## Seed 3002739, at 290dd8b: no leader for 30 s

All five nodes were killed and four restarted, and both namespaces waited for the fifth. The first guess was a naming that had failed and was still to be retried, since the log was full of those.
It was not. Both groups had promoted a learner within 30 ms of the kill. In five nodes a group has two notaries, and a restart needs both. One of them is the newcomer of every move.
Once it votes, its own word no longer counts for it, so it could pass over nobody, and four voters need three.

| option | result |
| --- | --- |
| Name anew as soon as there are four voters | It shortens the window, and this seed would still fall into it. |
| Have `status` call the cluster unhealthy until the notaries fit | The simulation would then strike later. A power cut does not ask. |
| Name the others first, and only then promote | Chosen. A move costs one more entry, and only where the set cannot spare a member. |

The first version waited for that naming without end, so a leader that could not reach the only other node never promoted. It now waits for `--down-after` at most.
In four nodes the learner is the only other node. If it replaces a voter that is down, the three that are up become the notaries. In a drain they cannot, and the group is about to have three machines anyway.

## Seed 127352, at 7360404e: a clean stop hung on a full disk

The notaries' files were suspected, since they were new. Reading them, and the closing of the log and the tables, found nothing. The simulation now logs the stacks of a node that does not stop, and those showed it at once.
The node was dropping a replica, and waited for the log, which waited for room. The log gives up when it is closed, but the server closed it only after the drop had ended.
The replicas now stop first, which ends every wait for room. `TestAStopEndsADropThatWaitsForRoom` stages it.

## `TestPromisesHoldWhileNodesComeAndGo`, whose log was lost

The crowded machine was blamed. But with the faults as they stood at 99a8dc7d the run is inconclusive: four probes for refusal, where eight are needed. The other four came from the wait that notaries had ended.
702f8c02 had mended that, by a fault that does take a majority. The floor is as at f68191e, and the first workload must now go on where it had to refuse. Three runs on a machine with a load of over 100 passed.

## Two tests that waited for a false alarm

`EachHealthCodeOfGroupsComesAndGoes` and `ANodeThatTheRootWaitsForIsRemovedThough…` expected `GROUP_WAITING` of groups that now go on. They had passed on the early report that 6c39e8d4 took away.
Each now also takes notaries from the group, so the wait is real. Their assertions are unchanged.

## A test that lost its own race

`TestAPausedVoterConfirmsNoRead…` hung about once in a hundred runs. In those the leader had heard of the copy before any voter answered, and had rightly refused the read. The test now ends then too, with the same assertion.

## A test that jammed one notary twice

`TestOkToStopCountsNoNotaryWhoseDiskTakesNoWrites` failed about one run in six under the race detector on crowded cores. The first guess was that the leader had replaced the first jammed notary by two voters,
so that the third could rightly stop. Allowing for that alone left 8 failures in 48. Printing what `ok-to-stop` saw showed one jammed node, and not two: the test took its two notaries from two walks of a map.
It now takes the list once, asks about every voter, and lets one stop only if the other two have become notaries. 78 runs of 78 then passed.

## A failed store that `status` did not name

Simulation seed 5000342, at b1ac3bb0, did not heal. A store had failed while the root was down, and `status` went by the root's map, so it named no failed store and nobody restarted it.
ab1f6ed5 had `status` take a node's own word too, and was reverted. Its count of packs, and `ok-to-stop`, still went by the map, so for a moment it named the disk and counted its shards as present.
The whole fix marks such a store in a private copy of the map, and `status`, its count, `ok-to-stop` and `node rm` all go by that copy.
`status` counts again if the reports bring such news. To wait for them before the first count would slow every status that has a silent node.
`TestAFailedStoreCountsBeforeTheRootHasHeardOfIt` has a root that never hears.
