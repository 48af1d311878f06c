# 86. A status that fits one screen, and works without the root

**Problem.** `status` had health codes and counts of nodes and packs. It did not say how near the data was to loss, when repair would end, or what to do.
Without the root it repeated the last map, so it said "3 up" of a cluster in which two nodes were dead.

**Where the figures come from.** All but the choice were judged on paper, and not built.

| option | for | against |
| --- | --- | --- |
| Nodes push figures to the root, and status reads them there | one call | a standing cost for every node, and nothing to show when the root is down, which is when it is wanted |
| The command reads every node's `/metrics` twice, for rates | no new message | the operator's machine must reach 700 nodes, and each look takes a second more |
| **The gateway asks each node once, and one replica of each namespace** | no cost until someone asks; needs no group | a link to every node |

Each meta node was asked about its disk already, so that call became the node's report. For rates a node keeps two samples of a few counters, 5 s apart.

**The weakest pack** would need a look at every layout. A healthy namespace looks at none, so its margin is taken from its settings, and lowered by the layouts that
lack shards. That can be too low and never too high.

**Without the root**, a node that does not answer counts as down for groups, packs and zones, under the code `NODE_SILENT`. `nodes_down` stays the map's, since scripts wait on it for the mark.

**The time to finish** is the packs that are due, times the shards that a degraded pack lacks on average, over the shards repaired in a second. With 2,200 small packs and a budget of 8 MiB/s,
looks 4 s apart said 25 s, 6 s and 4 s, when at most 13, 9 and 4 s were left. The first is too long because half of its window lay before repair began.

**At size.** Twelve real nodes on four shared cores, with 5,000 namespaces of one file each:

| state | a status takes | namespaces counted |
| --- | --- | --- |
| healthy | 0.43 to 0.47 s | all |
| a zone killed | 0.74 s | all |
| the root and some whole groups killed, asked in the map's order | 5.3 s | 77 of 5,000: the dead ones held all 32 places until the time was up |
| the root and 1,250 whole groups killed, those with the most nodes down asked last | 5.3 s | all the 3,750 that could answer |

700 real nodes were not tried. Adding up a made-up map of 700 nodes and 5,000 namespaces takes 19 to 38 ms, and the reply is 27 kB.
A client keeps to one gateway for its statuses, since each that is asked opens a link to every node.

**Alerts** need the whole cluster's health, which no node has. `/metrics` cannot work it out, since 700 scrapes would make 700 statuses. So gateways have `/v1/metrics`,
which needs a key and keeps a status for 15 s, and the example scrapes two of them.

**Wrong guess.** The full disk was first a field of the replicas' soundness. That is also read while the log is being opened, and a node whose log was damaged crashed on it. The node's tests found it.
