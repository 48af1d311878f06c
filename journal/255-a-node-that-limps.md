# 255. A node that limps

## The problem

A leader that ran for 20 ms in every 200 still sent its heartbeats, and so led for ever: 4,230 commits a second fell to 480, with health `ok`.
A leader handed over only after one wait of 1.5 s. A store that lagged rested for a second, at each gateway apart, and each client had to find a slow gateway for itself.

## The choice

| option | |
| --- | --- |
| Lower the leader's 1.5 s | Its waits are counted in ticks, which a starved loop misses. On paper only. |
| Compare the delay of requests with the followers' | A leader has more to do, so every overloaded leader would hand over, to a node that is then overloaded. On paper only. |
| Let peers time the node, and vote | A round trip also waits in the queue of a node that is only busy, and only that node can tell. On paper only. |
| **The node measures causes, compares them with its peers', and marks its own record** | One finding serves the reconciler, the planner, every gateway and `status`, and consensus is unchanged. |

Every 200 ms a busy node takes one sample of four causes: its timers' lateness or its wait for cores, its shortest round trip, and the syncs of its log and of its store.
Seven of its last eight must exceed, by 20 ms, three times the second worst of most peers. So 1.4 s is the least that it can take, and a stall of a second marks nobody.
The mark is a field of the map. It covers the fault "machines slow down", for which there were only the three local remedies above. Those stay, for a node that cannot speak.

## What it gains

Real processes with the default timers, on 16 cores, data in memory. Single runs.

| one hot namespace at 4,230 commits a second, 12 nodes | before | now |
| --- | --- | --- |
| its leader runs 20 ms in 200 | 480 for as long as it lasts | one second at 1,896, then 4,198 |
| its leader's syncs take 300 ms | not run | two seconds at 600, then 4,199 |

| `publish.json` at 4,800 a second; one node of 20 is slowed | marked after | p99 of the first 10 s | small publishes' p99 once it is gone round |
| --- | --- | --- | --- |
| a store runs 20 ms in 200 | 1.6 s | 30 ms | 30 ms |
| a gateway does | 1.8 s | 38 ms | 33 ms |
| the busiest leader shares one core with nine busy loops | about 3 s | 54 ms | 30 ms |
| the busiest leader runs 20 ms in 200 | 1.6 s | **354 ms** | 31 ms |
| the busiest leader's syncs take 300 ms | 1.9 s | **1,106 ms** | 20 ms |

The last two miss the 150 ms. That leader has a quarter of the load, so only a hand-over within 0.4 s would do, and a stall of that length is common on a sound machine.
A paused follower adds about 12 ms for as long as it limps, since each commit then waits for it a little, and then for the notaries.

A store whose syncs take 300 ms is marked and named. Its two runs had a p99 of 220 and 1,450 ms, but on a machine so crowded that they tell little.

Periods of 200 ms in place of 250, and waking the reconciler and the record's keeper at the mark, together took the bad seconds of a paused leader from four to two.

## Where it must not fire

| | marks |
| --- | --- |
| `publish.json` at about twice what 16 cores carry; `hot.json` at `--load 6` | none, and no election. The first had three hand-overs, as namespaces moved to other homes |
| 178 test clusters on 16 cores, at a load average of over 100 | **32** |
| the 28 clusters of the tests that had those, after the change below, at a load average of up to 330 | one, of a node whose timers had been 1.6 s late |

## What was wrong

- **The ratio of waiting for a core to running** means little for a process that hardly runs: 50 µs of work can wait 3 ms. It now counts only if no peer has the same cores of the same kernel. It still speaks for a peer.
- **A leader handed over only if most voters were quick.** One follower still had a mark from an earlier fault, so a leader with syncs of 300 ms stayed for all 10 s. One quick voter is enough.
- **A store's syncs were picked out by their folder**, but segments are opened under temporary names. No test saw that none was counted, since gateways went round the store by themselves. A run's `status` showed it.
- **Every slow node was a warning.** The simulation gives one machine in 100 a disk that is up to 20 times slower for good, and such a cluster was never healthy. Nor would one with a hard disk among flash be.
  `status` names every slow node, and warns only of one that must still lead.
- **On 400 stores whose hosts withheld a third of the machines' cores, it fired seven times.** The peers were starved too, and stalls of 15 ms are under the floor. That needed the kernel's own count of withheld time.
