# 225. Placing a local cluster's processes on cores

## The problem

The main job's profile is flat, and cache misses bind it. Twelve nodes and the generator wander over 32 cores, which have 1 MiB of L2 each and share 32 MiB of L3.
The guess was that a node which kept to its own cores would find its caches warm, and save a fifth.

## Options

5eb34dec on 32 cores, `publish.json --load 2.8 --data 0.2 --duration 20s`, data in memory, about 26,200 commits a second. Each row changes one thing, and was run twice, in turn.
The script is in the commit "Try placing a local cluster's processes on cores".

| | servers' µs a commit | generator's | p99 of small publishes, ms |
| --- | --- | --- | --- |
| unchanged: six processors a node, on any core | 848, 698 | 201, 170 | 219, 37 |
| the generator on 8 cores, the nodes on the other 24 | 706, 712 | 165, 166 | 41, 45 |
| that, and each three nodes on 6 cores | 683, 648 | 174, 163 | 55, 49 |
| that, and each node on 3 cores, two of them shared with a neighbour | 640, 641 | 171, 169 | 59, 57 |
| `SCHED_BATCH`, so that a waking thread interrupts none | 681, 708 | 168, 172 | 35, 39 |
| three processors a node | 679, 668 | 181, 180 | 78, 75 |
| ten processors a node | 736, 730 | 170, 169 | 40, 41 |

## The choice

None was kept. Fixed cores save at most 8%, and add half to the tail, which is what fails first: the busiest node takes 1.6 times the CPU of the idlest, and cannot borrow.

## The first run on a new machine

The 848 µs are the machine's first run. Its nodes spent 241 s in the kernel, against 141 in the same run later. The likely cause is that a virtual machine gets each page from its host when it is first touched.
[Journal 184](184-the-figures-on-32-cores.md) did not allow for that. A comparison should drop its first run, or touch the memory beforehand, and say so.
