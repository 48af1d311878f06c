# What still grew with the cluster

**The problem.** With [cells](73-cells.md) in place, 200 node processes were run on one machine, and the code was read for work in proportion to the cluster. [The results](269-scale-before-the-target.md#nodes-and-peers).

| found | done |
| --- | --- |
| Each change of the map crossed every link between watchers by itself | A node rests after a push, 0.1 ms for each node up to 50 ms, and the next takes all that came meanwhile |
| Every node wrote and synced the whole map up to four times a second | It rests 5 ms more for each node |
| Any change of a record, even of free space, copied a table of all nodes, counted the zones, listed all homes' gateways, and sorted three rings twice | Nodes are found by position, the rest is worked out when it is needed, and the rings are made in linear time and only for a change of fate |
| A new namespace's founders heard of it some hops apart | The gateway that creates it tells them |
| **One gateway was the standby of every home.** It dialled the whole cluster, and would have had the jobs of a whole zone's gateways | Homes share a standby only if there are too few |
| All nodes greet the same few, at every start and every second while they cannot join, each time with a handshake | They wait longer when greetings are slow, and do not repeat an opening one that was answered |
| Homes without namespaces were formed anew in quadratic time: 62% of planning at 10,000 nodes | Linear |
| A new store drew its share from all cells | From its own |
| 4,096 nodes, since each might have 1,275 bytes of names | 16,000, with 2 MiB of names in all |

| 200 nodes: the median (the worst) | before | after |
| --- | --- | --- |
| idle with 200 namespaces, % of a core | 1.7 (1.9) | 1.4 (1.8) |
| links | 93 (207) | 91 (177) |
| creating a namespace, ms | 215 (525) | 43 (771) |
| each node's CPU for that, ms | 5.1 (11.6) | 2.9 (6.3) |
| CPU for a zone's death, s | 0.30 (1.1) | 0.23 (1.0) |
| CPU for a restart of all, s | 0.65 (2.4) | 0.42 (1.3) |

These are single runs, on a machine whose other work differed between them, and the runtime's timers were loosened in between too. The longer waits for greetings are reasoned, not measured: 200 nodes on loopback did not need them.

**Left alone.** A watcher sends its doubt to all five of the root's voters, so a zone's death has over half of the cluster dial them. Sending to one, which passes it on, would spare the followers but
not the leader, which asks the same watchers. An idle node wakes for its timers some 70 times a second, but no more often in a large cluster.
