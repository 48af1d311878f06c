# 147. Light load on fewer homes, and admission at the leader

## Fewer homes

Beats cost the same whatever they carry, so a light load is cheapest on few nodes. A home's gateways follow its load already. Its namespaces do not: they are spread evenly over all homes.

To see what that costs, the planner was made to form one home of the 12 nodes, in place of four. One run of each, of `publish.json` at 990 commits a second, on busy cores:

| homes | writes to links a commit | syncs | CPU | median, p99 |
| --- | --- | --- | --- | --- |
| four | 14.1 | 3.6 | 3,790 µs | 7.7, 19 ms |
| one | 10.5 | 2.9 | 2,850 µs | 9.0, 20 ms |

So it would save a quarter, which is one core of a cluster that is nearly idle.

**It was not built.** To spread out again, 150 of 200 namespaces would have to move, at three snapshots each. The planner moves two every 5 s, so a load that came all at once would have one leader for six minutes.
The gain comes when CPU is plentiful, and the loss when it is not. It may be worth building for machines of one core, where a light load is not light.

## Admission at the leader

A leader refuses a batch when its group's own queue has stood, keeps only 256 KiB in the log ahead of a slow applier, and refuses a query that has waited 1.5 s for a worker.
The plan was to add a rule for the whole node's backlog.

A run on 16 cores was offered 45,000 commits a second, about three times what they carry. It made 12,760, which is 91% of the 14,080 that was the best rate then, and had no election.
The profile showed no more applying than usual. What was new was 8% in TLS handshakes, and a generator that took 300 µs a commit in place of 185: clients that waited had opened further connections.

So the rule was not added. A batch that a leader refuses has had its bytes stored already, and comes again. Overload is cheaper to meet at the gateway and in the client.
