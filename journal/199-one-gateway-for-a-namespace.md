# 199. One gateway for a namespace

## The problem

With a beat of 16 ms, arithmetic gave about 9,000 entries a second at 31,000 commits. There were about 13,000, and 19,000 at saturation.
Each client preferred its own among a home's two or three gateways, so each of those made a pack and an entry for the same namespace in the same beat.

At 36,800 a second the load was lopsided too. Four nodes took 2.7 to 3.0 cores each, and six took 1.2 to 1.3. The likely cause is that the busiest home had passed the rate at which its followers are spared gateway work.

## Options

| option | decided |
| --- | --- |
| Fewer gateways | It has the same effect only with one for each home, which would carry 19,000 requests a second at the goal. |
| Fewer homes | Rounds go by the group, so it saves only Raft's own writes: 3,500 of 35,000 a second with four homes, so about 1% of the CPU with two. A leader's loop is one goroutine, and by the profile would need about 0.7 cores at the goal. With journal 147's objection, not built, and not run again. |
| The client hashes the namespace | It cannot know that a namespace is too hot for one gateway. |
| A gateway names others when its own count is high | The others see a low count, and send the clients back. |
| **The root pins namespaces, and replies name one gateway** | Chosen. Old clients follow it too. |

A home's record has a bit for each of 64 buckets of namespaces. A pinned bucket has one gateway, by rendezvous hashing. The root frees the busiest buckets until no gateway has 15% more than an even share,
and lets a division stand up to 30%. An idle home pins nothing, and nor does one whose gateways have one core, where it was not measured. A list of the hot namespaces was written first, but would have added 700 KB to the largest map.

Followers are now spared from five times a gateway's capacity, and not three, since applying has become cheaper. That was not measured by itself.

## What it gained

16 cores, 12,100 commits a second, a beat of 16 ms, one run of 18 s each, with the list in place of the buckets.

| | entries a second | allocations a commit | CPU a commit |
| --- | --- | --- | --- |
| each client its own gateway, and no prefetching (journal 197) | 7,370 | 266 | 945 µs |
| pinned, with prefetching | 5,940 | 250 | 914 µs |

The count is to be believed. The CPU is within the noise. Both runs were near saturation, and the pinned one had the worse p99, 345 ms against 186; its clients moved during the run.
By arithmetic the entries fall by a third at 40,000 a second.

The cost is a new connection for about half of the jobs when their home becomes busy, and one for each gateway for a job that uses many namespaces.

A run on 32 cores had a p99 of over 200 ms in its first two seconds, while jobs reconnected. So a client now takes up a small change of the list at a random time within 4 s.
A list that has doubled, or has no gateway in common with the last, is still followed at once. That has not been timed on 32 cores.
