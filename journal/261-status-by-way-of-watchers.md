# 261. Status by way of watchers

**The problem.** `status` called every node, and the console did so every 2 s. With 500 nodes the first call made about 450 handshakes, each over a path that may have gone cold, within a limit of 2 s.

| option | the gateway's links | why not, or why |
| --- | --- | --- |
| call all | one for each node | as above |
| ask one store of each cell to ask the rest | the cells, and every gateway and meta node | those are up to 300 |
| have pings carry the figures all the time | none | idle nodes would pay for a question that nobody asks, and the answers would be seconds old |
| **send the question down a tree of watchers** | its own six | every link on the way is in use each second |

Only the last was built. The gateway finds the shortest ways in the watchers' graph, and sends each watcher its branch. Reports come back unchanged, so every figure and culprit is as before.
Each node waits 70 ms less than the one above it. The gateway then calls whichever nodes are missing, so a silent node hides no other, and costs the status at most a second more.
Up to 64 nodes are still all called, which also shows one that this gateway alone cannot reach.

The question of who waits for whom now goes only to meta nodes, since no other has replicas.

| first `varve status`, on one machine | |
| --- | --- |
| 500 processes, before | 0.53 and 0.54 s |
| after | 0.07 to 0.30 s, in six runs |
| 1,000 processes, after | 0.13 s |

**What is left.** Packs are still counted by a query to two replicas of each namespace, so the gateway has a link to most meta nodes. Loopback has no cold paths, so what this gains on a real network was not measured here.
