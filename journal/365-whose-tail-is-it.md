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
