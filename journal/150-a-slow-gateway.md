# 150. Leaving a slow gateway

## The problem

A client hedged after 200 ms, which is four times a publish's budget. A gateway that added 30 to 190 ms was therefore never left, and two such among two hundred use up the whole 1%. The load report did not show which they were.

## The choice

A job cannot tell from its own delays whether the gateway, the namespace or the distance is slow. Only another gateway's answers can.

| option | |
| --- | --- |
| hedge at 50 ms | Tried in [63](63-tails-on-small-machines.md): one hiccup had all jobs hedge at once. |
| time a probe | It sees the way to the gateway, and not the gateway's way to the stores and the leader. On paper only. |
| leave once answers take twice what is usual | A slow leader moves every job to the standby, and a gateway that was always slow is never left. On paper only. |
| **send some real operations to another gateway, and compare** | Nothing is sent twice. It costs one connection. |

The first version ("Leave a slow gateway, and report the tail by gateway and by home") began at a mean of 30 ms, and had the two gateways take turns for five answers each. Two things were wrong with it.
A namespace that was slow on every second operation fell in step with the turns, and the gateway was blamed. And a client that may keep only one idle connection made a handshake for each turn, under overload too ([149](149-overload.md)).

Now a trial is four answers from the gateway, four from its rival, and four from the gateway again. It is left only if it took twice as long both times, so the end of a stall blames nobody.
It begins at 40 ms, since a run that holds near its limit has a median over 20. While the gateway says that it is busy, only a tenth of the trials that are due are made.

On simulated time, a gateway of 45 ms beside one of 10 is left within 5 s, and then gets at most 16 of the next 6,000 operations. It has not been measured on slow machines.

## The report

`gateways` and `homes` have the judged groups' figures. The gateway is the one that answered, as `Config.OnAnswer` tells, so an operation that was hedged counts against the second.
The home is the namespace's replicas as the timed part starts.
