# Bug. `ok-to-stop`'s reading starved clients, and might never end

[Its fix](bug-new-ok-to-stop-goes-by-rows.md) had the stores read all the other shards of a node's packs. That brought four faults of its own.

**How it showed.** Twelve real nodes had 40 namespaces and 3.8 GB of shards, and a build made for the purpose had each store check shards at 7 MB/s, to stand for a disk that holds much.
During the documented loop clients' reads failed with `unavailable`, and five turns brought no yes.

| cause | fix |
| --- | --- |
| 32 namespaces were gone through at once. They took all 16 readers of each store, and waited for each other beyond their 15 s. | A gateway has two readings at a store at a time. The 15 s begin with the turn, and a node that is marked down is not waited for. |
| The client chose a gateway at random, so each turn of the loop began another reading. With many gateways each was dropped before it was asked for again. | The client chooses the gateway by the nodes' names. |
| A store told nobody of rot that it found beyond a shard's first 16 KiB. The answer stayed no until its scrub came by, in up to two weeks, and the rows did not know when they were gone through again. | The store scrubs such a shard at once, which reports it. |
| One page that went wrong threw away the whole reading: in an election, while a store restarted, or since a namespace had been deleted. | The page is tried again for as long as the reading has taken, and at most a minute. A deleted namespace needs nothing. |

**Tests.** The two `Test…LeavesMostOfAStoresReadersToItsClients` and the two `TestALongReadingIsNotLostTo…` in `internal/fleet/admin`, `TestWhetherSomeNodesMayStopIsAlwaysAskedOfTheSameGateway` in `client`,
and `TestRotThatOkToStopFindsIsRepairedAndTheStopIsThenAllowed` in `test/healing`. Each fails without its fix.

**Cost.** No format or protocol changes. These are single runs of that cluster on four busy cores, with 6+3 stripes and 320 MB on each node.

| | before | after |
| --- | --- | --- |
| shards in memory, one node: 2.1 to 3.1 GB are read | 0.2 to 0.3 s | 0.2 to 0.4 s |
| the same for a zone of three nodes: 2.9 GB | 0.2 to 0.3 s | 0.4 to 0.5 s |
| at 7 MB/s under steady writes, one node | no yes in 110 s; reads stall for 40 s, and fail | yes after 45 s; no call fails, and the slowest small read takes 0.1 s |
| the same for a zone | the same | yes after 63 s |

So in a small cluster a yes takes about as long as one disk needs to read what it holds, and a zone costs little more than a node. With full disks of 16 TB that is about a day for each stop, by arithmetic.
`node rm` held all readers too, for up to a minute, and now takes the same turns. Where disks are fast it may read less in that minute.
