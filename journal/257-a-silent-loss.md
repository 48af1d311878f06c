# 257. Resuming after a silent loss

## The problem

Commits are to resume within 2 s of losing a leader or a zone, and no 10 s are to have a p99 over 150 ms while a store or a gateway fails. A process that dies closes its connections, but one that is paused or cut off says nothing.
We ran `publish.json` on 20 processes in four zones, with the default timers, and dropped a zone's packets with nftables. Writes took 3 s, and some 7.
If jobs could still reach the zone's gateways, a fifth of the load stood still for as long as the cut lasted.

## The causes

| cause | change |
| --- | --- |
| Each request waited its own 1.5 s for a leader. One that was sent after 1.4 s ended after 2.9, though the leader had long been a suspect. | Once one attempt has heard nothing in all its time, the others on that link stop waiting. |
| An idle group began to elect only once a request had waited in vain. | A follower that misses its leader wakes all of that node's groups. |
| A shard's substitute comes from the same zone if it can, which keeps a pack even. Four of them lay behind the same cut. | After two late sends to a zone, a write prefers the others. |
| An attempt had one hedge, and the standby could lie behind the same cut. Both said that they were at work, and refused after 4 to 8 s. | A hedge is hedged in its turn: after 1.5 s, or after 1 s if both gateways are silent. Not if any has said that it is busy. |

The second and third were found by reading, and have only tests. The first three went in together with a first form of the fourth.

| | p99 of the first 10 s |
| --- | --- |
| a zone cut off from all, 4,800 commits a second: before; with the first three changes | 2,195 ms; 1,778 ms |
| a zone cut off from the other nodes only: before the fourth change, at 4,800; after it, at 7,600 | 10,224 ms; 1,548 ms |

| the longest gap in the logs of the 16 busiest namespaces, 7,600 commits a second | |
| --- | --- |
| a zone killed | 0.28 s |
| the busiest leader paused | 1.53 s |
| a zone cut off from all | 1.54 s |
| a zone cut off from the other nodes only | 1.64 s |

The floor is an election, 0.5 to 1 s. What binds is the 1.5 s that a gateway gives a leader. We left it, since a shorter one makes suspects of nodes that are only crowded.
A job's own queue comes on top, so the slowest 1% of the first second's publishes take 2 to 3 s.

| p99 of the first 10 s, 4,800 commits a second | |
| --- | --- |
| a store killed; paused | 21 ms; 20 ms |
| the busiest leader killed | 26 ms |
| a gateway killed; paused (small publishes, in the worst second) | 26 ms; 227 ms, and at most 25 in the nine after it |

Two stores killed among 6+3 uploads of 64 MiB failed none, and those took 130 to 150 ms. Two paused stores failed none either. The uploads then took 1 to 6 s, but on a machine so crowded that they took nearly 2 s before the fault.

## What was not changed

- **Hedging after 200 ms.** A paused gateway costs each of its jobs one late operation, which is well under 1% of 10 s. A slow one is now taken off its homes. Hedging at 50 ms has done harm ([63](63-tails-on-small-machines.md)).
- **A full block's second wait, and a copy's reading of whole shards**, had been mended before ([131](131-one-question-for-a-copy.md) has the second). A copy still waited 100 ms for a store that was known to be slow, and no longer does.

## A wrong turn

The first form of the fourth change called a silent hedge off before it made another. That did nothing for gateways that say they are at work. To call those off too would have turned the refusals of a true outage into `unknown`. So all attempts stay out.

## The stall of 7 s with 309 elections

[203](203-one-window-for-a-key.md) met one. To see whether elections feed on themselves, we paused every leader for 1.1 s, and then every node at random for up to a second, at 7,600 commits a second.
Publishes were late by 1.4 s at the 99th percentile, and the third second was as usual. So they do not, at that load.
More elections than groups means that every home lost its leader, which points at the machine. It was not reproduced, and the cause is still unknown.
