# 365. Whose tail is it?

## The question

In [journal 363](363-a-third-of-the-target-with-shorter-waits.md) a bare echo between two machines had a p99 of 18 ms while the main job ran. **Do the hosts stall by themselves, or does our own load make them?**
If an idle cluster's echoes are quick, then the tail is a queue that Varve fills, with its messages or its CPU, and can be shortened. If they are not, no build can hold the target on these machines.
Only separate machines can say, and the smallest cluster with the target's load on each meta node and gateway is again a third of the target. The same runs give the first profiles of the shorter waits on separate machines.

## The hosts stall by themselves

It took 24 core-hours. Before any node ran, **a bare echo had a p50 of 2.7 ms, a p99 of 12 and a p99.9 of 21** to the meta nodes, in 5,782 echoes. Under the load it had 2.3, 15 and 30, and 2.4, 26 and 70 to the stores, which have one core.
So the load adds little on the meta nodes, and doubles the stores' tail. Both runs are of c68d27af, at load 0.333 over a million files. No answer was wrong, and neither held.

| run | commits a second | small publish: p50; p99 | copy | fresh read | withheld from a gateway: median; worst | hand-overs |
| --- | --- | --- | --- | --- | --- | --- |
| 50 s, with profiles | 20,406 | 29; 101 | 41; 231 | 19; 70 | 7%; 28% | 18 |
| 60 s | 20,367 | 34; 291 | 53; 3,136 | 23; 147 | 14%; 47% | 67 |

**The tail follows the few machines whose hosts withhold most, and they stay in use.** In the first run, three gateways that lost 4 to 8% had a p99 of 60 to 67 ms, and those that lost 18 to 28% had 144 to 175. One that lost 4% had 203, which was not traced.
In the second, one that lost 47% had a p50 of 72 ms and a p99 of 1,212. It was marked as starved only 22 s into the run, and carried 820 operations a second on average while another gateway stood idle.

## Going round the slow machines

Gateways now leave a starved machine sooner, repeat late reads and writes elsewhere, and verify a copy by one replica's word. Leaders call the quickest notaries.
On one machine these were tried against pauses that only imitate such hosts. **Do they shorten the tail on the hosts themselves?** The same cluster runs the build before them and the build with them, in turn.

It took 43 core-hours. These hosts were the worst yet: **an idle echo to the meta nodes had a p50 of 3.1 ms, a p99 of 35 and a p99.9 of 74.** Each run is 50 s on a new cluster, in the order of the rows. No answer was wrong, and none held.

| build | withheld at the median: meta nodes; generators | small publish: p50; p99 | copy | fresh read | means: the append; the notaries; a copy's verification | p99: the stores; a read's fetch |
| --- | --- | --- | --- | --- | --- | --- |
| f37f6188 | 14%; 26% | 49; 378 | 69; 1,612 | 34; 121 | 8.8; 6.3; 13.7 | 32; 30 |
| c68d27af | 12%; 23% | 51; 5,460 | 1,175; 12,436 | 32; 744 | 6.1; 6.6; 22.8 | 50; 55 |
| f37f6188 | 13%; 19% | 38; 2,572 | 52; 4,784 | 26; 225 | 5.8; 5.7; 14.7 | 44; 43 |
| c68d27af | 9%; 17% | 39; 705 | 86; 5,583 | 26; 160 | 6.1; 6.2; 21.8 | 48; 46 |
| f37f6188 | 9%; 16% | 30; 140 | 36; 183 | 21; 101 | 4.8; 4.6; 11.4 | 30; 27 |

- **The stages that were changed are shorter in every run**: a copy's verification by a third or more, and the tails of the stores and of a fetch by 6 to 50%. The older build ran only twice.
- **The publishes' p99 says nothing about the builds.** It changes more from minute to minute than between them.
- **The p99s of seconds belong to single generators.** In the third row the four had 260, 382, 4,366 and 234 ms, and in the second 308, 1,036, 352 and 8,413, though all use the same servers. The worst generator of those runs lost 36% and 53% of its time, and each needs 38%. Its jobs probably fell behind, and an operation is timed from when it was due. A later run should have twice as many generators.

The whole target was not run, since a third of it does not hold. What stands in the way here is an echo whose p99 is 12 to 35 ms, five times in a row.
