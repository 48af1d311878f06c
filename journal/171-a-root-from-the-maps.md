# 171. A root from the nodes' maps

**Problem.** With three of the root's five disks gone, no node could be marked down, removed or replaced, and one restart then stopped 6 of 8 namespaces for good.
A namespace gets its era from the root (journal 170). The root has nobody to ask.

## Options

| question | taken | not taken |
| --- | --- | --- |
| Its state | The newest map of any node, over the survivor's committed rows if there are any. | The survivor's log: another node's map is often newer, and there may be no survivor. |
| Who gives the era | Every node that answers promises it on its disk, at most once. Most of the nodes outside the root must. | A majority of all nodes: the last node of three could never recover. No quorum: both sides of a cut could. |
| Too few nodes | `--force`, which is off. With it, two recoveries on two sides of a cut may take one era. | |
| Replicas that the lost root had moved | Each namespace is unconfirmed until its leader has committed an entry and listed its voters. No replica is dropped before that. | Believing the map: it would erase voters that it does not list. |
| When a change of names or keys is acknowledged | Once up to three nodes outside the root have synced it, in as many zones if they answer. Three of those nodes, or half, may be away. | Most of them, so that every recovery meets one: 2,000 syncs of the whole map for each change. |
| Numbers that the lost root gave | Epochs, generations, incarnations and new namespaces' first versions all begin in the new era. | |

A node takes a map of a later era only whole, since its own may have records that the new root never had.

## Evidence

`model/root_era.pml` holds in 3,624,008 states, and breaks without each of its 7 clauses. On 12 real nodes the command takes 4.7 s. Twelve simulated runs recovered the root 11 times, with old voters that were wiped, down or only paused.

## A replica that was dropped all the same

Under the race detector `TestAReplicaThatHasMissedAWholeEraDoesNotSayThatNothingIsLost` failed about once in 12 runs: a node had erased the namespace's last replica.
It came back from a cut, and first heard the lost root's last map, from nodes that had just restarted. There the namespace had three voters, so its retired replica was of no use.
It asked the root to second that, but only whether the replica had left. The new root said yes, although it had yet to hear from the namespace.

Now the root must also second that no retired replica is needed. With a pause of 150 ms before the question, the old rule erased the replica in 1 run of 12, and the new one in none of 18.
The first fix changed `isUnwanted`, which also makes such a replica refuse reads; dropping now has a check of its own.
Two voters of the lost root that have not heard of the new one could still second the drop: [journal 220](220-dropping-a-retired-replica.md) closes that.

**Left.** A cluster of fewer than nine nodes asks for no such deposit, so its last changes can be lost with the root. The report names the nodes that alone could have known.
