# 365. Whose tail is it?

## The question

In [journal 363](363-a-third-of-the-target-with-shorter-waits.md) a bare echo between two machines had a p99 of 18 ms while the main job ran. **Do the hosts stall by themselves, or does our own load make them?**
If an idle cluster's echoes are quick, then the tail is a queue that Varve fills, with its messages or its CPU, and can be shortened. If they are not, no build can hold the target on these machines.
Only separate machines can say, and the smallest cluster with the target's load on each meta node and gateway is again a third of the target. The same runs give the first profiles of the shorter waits on separate machines.
