# Tails on small machines

**The problem.** With batches, `hot.json` made its 10,000 commits a second at once, but the slowest 1% took 380 ms. We timed each step inside the nodes, with a patch that was not kept.
Stores and the log were rarely slow. The time went in the leader's one applying goroutine, which was busy for 60 to 100% of the time, and in queues that our own remedies made.

All figures are single runs on separate virtual machines, whose hosts had other tenants. During the same hour the bare model of a hot namespace, with no TLS, leases or upkeep, had a p99 of 39, 55 and 44 ms,
where it once had 25 to 29. So a difference of less than two times in a tail shows little.

## What helped

| change | before | after |
| --- | --- | --- |
| Applying costs a third less ([entry 54](54-the-applying-goroutine.md)) | the leader applied for 50 to 90% of the time | 30 to 50% |
| Admission waits for a delay that stands ([entry 62](62-admission.md)) | one hiccup began a backlog of 5 s | none seen since |
| A gateway whose node has other roles is counted as half a core | `slice.json` at load 1: 3.3% late | 1.1% |
| The client hedges after 200 ms, not 50 | we think that a hiccup of the leader had all 800 jobs hedge, and each lose a connection | not measured alone. It gives up row 6 for a paused gateway |
| A digest takes at most a sixth of a core | five minutes of `hot.json`: 1.2% late | 0.54% |
| 96 MiB of ballast, and two processors on one core | with `GOGC=400` a replica grew to 1.2 GiB within 40 s | 0.5 to 0.6 GiB at that point |

## Wrong guesses

**Huge pages.** The first run with them held (p99 44 ms, against 383), and the profile was all misses of the cache. But the gateways had become a third cheaper in that run too, which pointed at the hosts.
With the heap advised from inside the process, and one run each way, the replicas used the same CPU: 67, 88 and 65% of a core with them, and 69, 79 and 68% without. Not kept.

**Threads of low priority for compactions, write-backs and digests** (701b1f3, taken back in 0e37ff8), with two more processors than cores. One run held, and we believed it. On the same machines and
nearly the same code, 0.95% were late with them and 0.61% without. `SCHED_IDLE` was worse still, at 14%, though on a slower set.

**That the applying goroutine waited for locks.** It took twice as long by the clock as by its CPU. A trace of four seconds showed 30 ms of waiting for locks, 17 for reads and 76 for Go's scheduler. The rest is the
kernel running other threads on the same core. Giving that thread a higher priority made 2% late on the slower set, against 14% in the run before it. That needs a privilege, and was tried once; it is what we would try next.
