# Homes: fixed triples, one leader, and gateways that follow the load

**The problem.** Gateways batch on a beat, and meta nodes talk once a beat, but replicas and leaders were spread by their number over all nodes, and a client used two gateways for a namespace
however hot it was. With 200 namespaces every gateway spoke to every leader, and every meta node to every other, so a beat seldom held two commits for one link. [The design](../docs/design/commit.md#homes).

All figures are from one machine with several times more work than cores. Counts and CPU time mean something there, and latencies do not.

| run | messages | syncs | elections | hand-overs |
| --- | --- | --- | --- | --- |
| `publish.json --load 0.15`, 12 nodes, four homes | 9.7 | 3.02 | 0 | 0 |
| `publish.json --load 0.3`, three meta nodes, one home | 3.7 | 0.59 | 0 | 0 |
| `hot.json --load 0.4`, 12 nodes, four homes | 1.5 | 0.55 | 0 | 1: the hot namespace's neighbour left |

The first two show what is left: the cost follows the number of homes and gateways that are at work, far more than the number of commits. Packing a light load into fewer homes was not built.

**One leader for a home, or three.** With three meta nodes that do nothing else, in ten seconds of steady load:

| | leader, % of a core | followers | the same work, spread evenly |
| --- | --- | --- | --- |
| `publish.json --load 0.3`, 200 namespaces | 75 | 47, 47 | 56 |
| `hot.json --load 0.3` | 34 | 31, 30 | cannot be: it is one group |

So three leaders could raise the limit of a saturated home by a third at most, and only with many namespaces. Against that, each node would send to two peers where followers now send to one, and each gateway
would write to three leaders, or the home need three sets of gateways. Where a message costs 100 to 400 µs, those 400 to 800 more messages a second on each node take most of the gain. That is reasoned: three leaders were not built.
One leader also leaves two nodes of three free for gateway work.

**Who decides on gateways.** A function of the map alone needs no reports, but cannot keep a hot home's eleven gateways clear of its neighbours'. Putting loads in the map would send every node a delta every few seconds.
So gateways report to the root's voters outside the log, and only decisions enter it. A plan for 15,000 namespaces on 1,000 nodes takes 9 to 11 ms, and runs only after a change, or every 5 seconds under load.

**A vacancy in a triple.** Dissolving the triple moves three replicas of each group. Mending each group by itself scatters them. Borrowing a follower from another home moves one replica a group, and keeps them together:
on paper, with 200 namespaces on 12 nodes, a node that stays away moves 50 replicas, its return 50, a lone newcomer none, and three newcomers 120.

**Going round a gateway.** Probing a silent gateway sooner would find a paused one and not a slowed one. A second attempt finds both, and request IDs already made it safe.

**The client's own cost.** `BenchmarkASmallPublish`, in CPU for each 4 KiB publish, with the test server's share included:

| | µs | allocations |
| --- | --- | --- |
| through `http.Transport` | 109, 121, 139 | 124 |
| **written and read on the caller's goroutine** | 75, 85 | 99 |

**Wrong guesses.**

- A gateway that lost a hedge was at first avoided for 5 seconds, like one that is dead. One stall in a hundred operations would have kept a third of all jobs on the standby. It is now 200 ms, doubling.
- Hedging at 50 ms made the tail of `hot.json` on separate machines: one stall of the leader had all 800 jobs open a second connection and lose one, and p99 passed 160 ms.
  A gateway now says on the same connection that it is only waiting, which a paused one cannot. Whether that makes 50 ms safe there is not measured, so the default is 200.
- A home's peak was at first the sum of its namespaces' peaks. With 200 namespaces that is mostly noise, and a home with 3,700 requests a second kept two gateways of 8,000.
- Hedging was on in the tests' own clients. Two scenarios then failed now and then, since they note a file's shards as soon as it is committed, and a second attempt's pack had taken the block over. No data was at risk.
  Those clients now make one attempt at a time, as before. The checker's and the simulation's clients hedge.
