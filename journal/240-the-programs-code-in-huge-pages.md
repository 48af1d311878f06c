# 240. The program's code in huge pages, and what is left of a commit's CPU

## The problem

At 40,000 commits a second a commit took 483 µs, against a roofline of 60. The profile is flat. Applying is 17% of it and Raft's loop 9%, and no line of either has over 0.6%.
What those lines share is a wait for memory. One comparison of two words in Raft's library takes 0.16% of all the CPU.

The heap has had huge pages since [82](82-a-cheaper-commit.md). The program's 20 MB of code, its 20 MB of types and tables, and the runtime's records of the heap had not.
Thirteen processes take turns on each core, so a thread that wakes must translate each of those small pages again, and on a virtual machine that takes two sets of page tables.

## Options

| | |
| --- | --- |
| Copy the code into private huge pages | On paper only. Twelve processes would have twelve copies in the caches that they share. |
| **Have the kernel collapse the file's own pages, and any small private mapping that is mostly in use** | Chosen. A kernel or file system that cannot do it refuses, and nothing changes. |

Both runs switched it on and off as they went, on 16 cores of a crowded machine. The two kinds of memory were not timed apart.

| commits a second | turns | cores without | with |
| --- | --- | --- | --- |
| 15,500 | 1 s, with the switching counted | 10.79 | 10.49 |
| 12,600 | 4 s, without the first | 9.69 | 9.33 |

So it saves about 3%. By the second run's median seconds it is only 1%. A first test, which called 300 scattered functions after each sleep, gave 155 to 408 ns a call either way, and showed nothing.

With it and the first change of [241](241-the-tail-of-copies.md), `publish.json --load 4.15` ran six times for 26 s on 32 cores, with all its data and with timers at each stage.
All six held, at 40,200 to 40,400 a second: publishes had a p99 of 34 to 41 ms, copies 42 to 47 and reads 28 to 33. A commit took 473 to 482 µs, 161 to 174 allocations and 1.3 to 1.4 messages.
**That is hardly less CPU than in the run of [226](226-the-figures-a-second-time.md), whose p99 was 70 ms.** This host withheld under a tenth of a core and that one half a core, which is the likelier cause of the difference.

## Small savings

A put's metadata is now a sorted list in the log, where each replica built a map and sorted it. A result's sum needs no buffer of the replica's own, a lease's totals and a replica's promises are fetched ahead, and a request looks its leader up once.
By the profile these lines had about 1.5% together. What is left of them was not measured.

## Set aside

Shares are of the servers' CPU.

| option | at most | why not |
| --- | --- | --- |
| Flat entries that need no decoding | 1.1 to 1.5% | Part of that is the first touch of the entry, which would stay. The checks would be written twice. |
| One table of requests | 0.3% | A small commit touches only one of them, and level 0's must stay. |
| Going round Raft's `Ready` for news of a commit | 0.7%, and 10 allocations, by estimate | A follower would apply entries that its Raft does not know to be committed. |
| A Raft of our own | 3 to 5%, and 38% of the allocations | As in [197](197-a-turn-of-raft.md). It is what stands between 165 allocations and the aim of 100. |
