# 248. More room for garbage

**The problem.** At 40,000 commits a second, twelve nodes collect garbage 2.7 times a second between them, and [most commits wait for nine nodes](245-five-minutes-at-forty-thousand.md).
In one run that switched collections off and on, the p99 inside the gateways was 42 ms without them and 76 with them.

## What was tried

The commit "Let a node's garbage take more while the machine has memory to spare" gave it a 32nd of what is available, and still no more than lives.
Load 4.15 for 125 s on 32 cores, one run each. "Host" is how many cores, on average, waited for the machine's host.

| | host | collections | nodes at the end, GiB | µs a commit | the median second's p99 by 30 s, ms | p99 of the run |
| --- | --- | --- | --- | --- | --- | --- |
| 8590f887 | 0.5 | 355 | 21 | 500 | 35, 40, 39, 58, 293 | 544 |
| more room | 2.0 | 255 | 28 | 507 | 138, 130, 157, 43, 43 | 184 |

Neither held. **The tails say nothing**, since the host withheld so much more from the second. The first fell behind in its last 30 s, with 42 GiB available. We take that for the host too, but its waits are known only for the whole run.

## The choice

It was removed, by "Give a node's garbage a fixed room again". It spares 28% of the collections for 7 GiB, and five minutes end with only 4 to spare.

For collections to leave the p99 they would have to be about five times as rare, which takes 24 GiB. So they must become less harmful, or a commit must allocate far less than its 32 KB.
One guess is untested: Go marks on every idle processor, and one that does so looks at no timers and is the first that the kernel preempts.
