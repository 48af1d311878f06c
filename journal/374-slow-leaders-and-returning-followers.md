# 374. Slow leaders and returning followers

[372](372-losing-a-leader.md) left three things: a leader whose syncs are slow, a follower's return, and a count of needless elections.

## A leader whose log trails

A leader applies only what it has synced, so syncs of 200 ms held up every answer though its followers had committed. It handed over once one wait had lasted 1.5 s, or once it had marked itself slow, which takes about 2 s.
Both are slow because they must rule out a trouble that all share. But a leader has better evidence: a majority of others has an entry, and it has not. If that is so at ten ticks in a row, it hands over.

- A first version timed single entries, with a limit of 0.3 s. It would have moved leaders for one hiccup, against P303, and it missed some groups whose entries happened to meet a sync well. The finding now counts for all the groups of the node.
- The older rule wants a majority with a good record of ten seconds. Here one such heir is enough, since the trailing proves the rest.

A home's groups also move eight at a time and not two, and a hand-over is looked at five times in a tick. On separate machines 65 of them had taken 1.6 s, nearly all of it in waiting for the next look. That change was not timed by itself.

## A follower's return

One turn of the leader's loop could read 1 MiB for followers, and a commit needs four turns. Worse, the bound covered only what Raft sends after a response. After a proposal it read up to 256 KiB for *each* group.
Both now draw on one allowance, which is 64 KiB a turn while requests wait. An overloaded leader has few turns, so each proposal adds three times its size, and a follower still gains on the writers. The two halves were not timed apart.

## Measured

`publish.json` in memory at 8,500 commits a second, on 3 meta nodes, 4 gateways and 12 stores that were 2.4 ms apart, on a quiet machine. Each figure is the worst second's p99 of a publish in ms, from three runs of each build in turn. Calm seconds had 40 to 60. No answer was wrong.

| fault | before | after |
| --- | --- | --- |
| a follower goes on after a pause of 6 s | 348, 168, 202 | 87, 92, 88 |
| a follower starts 6 s after it was killed | 276, 177, 192 | 63, 68, 75 |
| the leader's syncs take 200 ms | 3,342, 2,916, 2,342 | 1,023, 1,245, 782 |

The last row is from before one heir was enough, and a follower had restarted 4 s earlier. On simulated time all groups have moved within 0.7 s, for syncs of 0.1 to 3 s.

**Behind a link of 2 Mbit/s**, at 2,700 commits a second on a machine that was far too busy, all 202 groups had another leader after 0.8 s in one run and 1.1 s in another, and the worst second's p99 was 1.3 and 1.4 s.
A third run had few commits for 3 s, and the first of those two had such a stall after the link was mended. Stages that touch no disk were slow then too, so the machine is suspected, and that is not proved.
The lateness by which followers leave must first build up to 0.5 s, which takes longer with few jobs. Nothing was changed for it.

## Elections under overload

Twelve nodes and the generator ran `publish.json` at 3 to 65 times what they could do, on five cores that they shared with other heavy work, for 20 to 25 s. Of 201 groups, 120cca21 had no election in four runs.
This build had 4, 1, 0, 0 and 0. The other work varied severalfold between runs, and the two with elections got the least CPU, so this neither shows nor rules out a small rise. No node lost all its groups, as the early ways to stand would have made it.
