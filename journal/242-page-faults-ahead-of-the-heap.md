# 242. Taking the heap's page faults ahead of it

## The problem

On a machine whose memory had long been in use, single turns of Raft's loop and single batches took 10 to 30 ms, several times a second, on one node at a time.
A commit waits for all three replicas and up to nine stores, so one node's stall is nearly everyone's.

A node's heap grows for minutes, by huge pages. Whoever allocates first in one waits while it is cleared, while the kernel compacts its memory to find one, and while a virtual machine's host supplies 512 small pages.
By the profile those faults were about 2.5% of the CPU in a run's first seconds, or by estimate 2 ms each.

## Options

| | |
| --- | --- |
| Touch the whole heap at the start | Not built. A thousand idle nodes would take all the memory. |
| Small pages | They cost 7 to 9% of the CPU ([82](82-a-cheaper-commit.md)). |
| **One goroutine has the kernel fill what the heap will reach in the next second, up to 48 MiB** | Chosen. It sits in a system call, so neither Go's processors nor a collection wait for it. |

## What it gained

A program that keeps 64 KiB more each millisecond ran three times each way, side by side, on the crowded machine. Of its 2,800 allocations:

| | without | with |
| --- | --- | --- |
| took over 1 ms | 62, 37, 47 | 1, 0, 0 |
| the p99 | 6.5, 5.9, 6.0 ms | 32, 36, 32 µs |

It is kept for that. **A gain in the main job's tail has not been shown**, since the quiet machine's memory had been touched beforehand.

| run | without | with |
| --- | --- | --- |
| 32 cores, memory touched beforehand, 40,300 a second; three runs each: p99 of publishes, ms | 38, 34, 35 | 37, 41, 37 |
| the same: p99 inside the gateway | 32, 31, 31 | 32, 34, 32 |
| the same: the largest node, MiB | 1,174, 1,142, 1,238 | 1,293, 1,310, 1,173 |

Two runs of each three also switched other settings. A run on the crowded machine, switched every 4 s, was overloaded and showed nothing, and what is touched ahead outlasts such a turn.
In its profile the goroutine had 3% of the CPU, which would else have been spent on a commit's way.

## It was removed, on a wrong guess

A node under 4,000 hostile connections must grow by at most 250 MiB, and exceeded that in a quiet run of all tests. We blamed the 48 MiB that are touched ahead, and removed them in 7eb2d903. **They were not the cause**, which [296](296-a-small-heaps-garbage.md) has.

| build | growth in MiB, eight runs at a time | over 250 |
| --- | --- | --- |
| before it, 3dcccea4 | 210 to 267 | 3 of 16 |
| with it (9e7cfd65 added it) | 171 to 263 | 4 of 16 |
| after its removal | 175 to 269 | 18 of 24 |

It stays out, since no gain has been shown on the main job. The published figures of a2c50625 are from a build that had it.
