# 241. Where a commit's time goes, and the tail of copies

## The problem

Copies were always the first to miss 50 ms: by 8 to 24 ms more than publishes. Timers at each stage gave this, on 32 cores at 40,300 commits a second, with the first change below in.

| stage | median, ms | p99 |
| --- | --- | --- |
| a publish, from joining a batch to its answer | 18.5 | 32 |
| the stores | 2.8 | 8 |
| at the leader: until its beat | 1.2 | 6 |
| until it is committed | 3.7 | 9 |
| until it is applied | 6.0 | 12 |
| until a follower's sum has come | 7.0 | 13 |
| a copy's query and its question to the stores | 9.5 | 22 |
| a copy in all | 24.7 | 43 |

So the roofline of a publish's tail is one beat of 16 ms and about 11 of work, and it is near that. A copy waits twice: for the leader's round, and then for the gateway's batch.
One in 140 is also overtaken by a put to its source, which is just enough to move the p99. It then waited for a third and a fourth round.

The only seconds in which publishes were late, at 51 to 81 ms, came every 10 s, and the gateways did not see them. That is the period of the generator's own collections.

## What was done

**The log tells an overtaken copy where its new sources lie.** That result is fresh, and a second replica has confirmed it, just as a query's answer would be. So the copy goes straight to the stores.
Verifying again now takes a median of 1.5 ms, where verifying with a query takes 9.5. Any answer but "sound" leads to the old way. Two mutants guard it.

**A copy that has just missed a doubled beat goes by itself**, and the leader has a second round between two batches to take it.

Each row is one run in which a setting was switched every second.

| setting | a copy: median, p99 | a publish: median, p99 | the servers' cores | |
| --- | --- | --- | --- | --- |
| a late copy goes alone | 26, 45 → 22, 40 | 20, 34 → 19, 35 | 19.45 → 19.66 | kept |
| a beat of 12 ms for 16 | 22, 40 → 20, 36 | 16, 31 → 15, 27 | 19.29 → 19.76 | no: a long run is short of CPU, and not of those 4 ms |
| the links' beat at most 1.5 ms for 4 | the same | the same | 19.22 → 19.16 | no |
| an applier for each 6 batches, and not 12 | the same | the same | 19.38 → 19.48 | no |

## Set aside

| option | why not |
| --- | --- |
| The leader answers a copy's query from its own rows, and the log checks that it still led | It would save about 5 ms and 1% of the CPU, but one replica alone would name the packs. |
| A gateway holds a put back while one of its copies reads that path | The busiest namespaces have most of the overtaking, and several gateways. |
| The first attempt serves as the query | Every copy would take two beats. |
