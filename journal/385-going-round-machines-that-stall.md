# 385. Going round machines that stall

This replaces the budget of [383](383-slow-stores-and-cut-gateways.md), and shortens the spans of journal 267.

## The problem

On crowded hosts every machine stalls for some milliseconds now and then, and a few lose half their time for tens of seconds ([365](365-whose-tail-is-it.md)). The stores' stage had a p99 of 35 ms, and a read's fetch 44.

- Early substitutes were switched off once more than one write in 25 had had one. There more than one in ten was late, so they must have been off for most of the time.
- A read was hedged after 20 ms and four times the usual. A copy's verification was not hedged at all, and a snapshot's read waited for one particular follower.
- A starved gateway was marked after 10 to 22 s.

## Stores and followers

| change | bound |
| --- | --- |
| A small write, read or verification is repeated elsewhere after 2 ms and twice the usual time. A stripe's range is then read from its other shards. | Beyond one repeated call in eight the wait grows, up to fourfold. So it is the slowest calls that are repeated, and not those of every other moment. It needs a busy node with cores to spare. |
| A store that loses to such a substitute is passed over for 100 ms, and four times as long each time, up to 8 s. Each receipt in time takes an eighth off. | The rests grow only for a store that loses over one write in twelve. The old rest of a second would have left few stores in use at this rate. |
| Once the leader has vouched for a snapshot, a follower has 2 ms and the leader's time, and then another is asked too. | One more query. The leader is still needed. |

**They gained little in the runs of [384](384-a-copy-goes-by-a-guess.md)**, where they were timed together.

| | before | after |
| --- | --- | --- |
| writes whose stores took over 16 ms, % | 2.6, 2.1, 2.0 | 1.5, 1.5, 1.5 |
| fetches that took over 16 ms, % | 1.5, 1.4, 1.4 | 1.4, 1.2, 1.4 |
| a fresh read's p99, ms | 43, 41, 41 | 41, 41, 42 |
| a snapshot's p99, ms | 31, 30, 31 | 31, 31, 31 |

A stall there is over after 20 ms at most, and a hedge is answered after about 13. What is left is probably the gateway's own stalls, which no hedge of its own can help.
They should pay where stalls are longer, as the stores' echoes on separate machines were, with a p99.9 of 70 ms. On a simulated clock, a read, a write and a verification each go round a silent store in under 10 ms.

## Gateways

The 16 gateways of journal 365's second run lost anything from none to 85% of the time that they asked for. Two that lost about three quarters had a p50 of 52 and 72 ms. Those that stayed under half had 30 to 36.
A mark needed only 15 points more than some peer, which most had at some time. So it fired 43 times, the spare gateways were marked too, and the worst had none to give way to.

- A span is now a second. A node is held to the best of its last three, and a peer speaks with the worst of its last eight. So a mark comes within about four seconds.
  With spans so short, a sudden rise could reach one node of a machine before another, so nodes on the same cores are no longer compared.
- A gateway is marked only if it also loses half. For the nodes of one home the margin alone still counts.
- If the planner has no gateway to put in its place, replies leave it out, as long as its home keeps two thirds. In the first run a gateway that carried three quarters more than the mean had the best p99 but one.

Stopping a process withholds nothing that the kernel counts, so **these three were tested only on a simulated clock**.

**Set aside:** a client that leaves a gateway which is half as slow again as another, and not twice. In a cluster that is merely busy the idle standby is that much quicker, and all jobs would go there.

## A failure that was not traced

`TestAJobGoesRoundItsHomesPausedGatewayAndEachCommitAppliesOnce` failed once, on a machine with a load of 240, and its message was not kept. It then passed 28 of 28 on the same code.
A false mark among nodes of one machine is a possible cause, and led to the rule for the same cores. With that rule it passed 40 of 40, which proves little.
