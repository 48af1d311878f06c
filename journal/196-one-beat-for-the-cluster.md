# 196. One beat for the cluster

## The problem

`publish.json` saturated at 33,000 commits a second, and held its 50 ms only to 23,000. Timers at every stage showed where the time went. This is the median and the p99 in ms, on 32 cores at 27,000 a second, with journal 195 in.

| stage | | |
| --- | --- | --- |
| a publish, from joining a batch to its answer | 25 | 44 |
| the stores | 2.4 | 10 |
| **waiting for the leader's beat** | **5** | **12** |
| from the log to the commit | 2.2 | 8 |
| applying at the leader | 4 | 8 |
| a follower's sum | 0.8 | 4 |
| a read's query; its bytes | 12; 1.4 | 25; 7 |
| a copy's query and its question to the stores | 14 | 25 |
| any goroutine's wait for a processor | 0.0 | 1.4 |

The rest of a publish is the gateway's beat. So it was gathered twice, and a copy three times. Go's scheduler is not the trouble.

**The roofline** is one wait for a beat, and about 10 ms of work in a row.

## Shorter beats

Settings were switched each second within that run, so each has about eight seconds. Differences under 0.4 cores show nothing.

| leader's beat | gateway's | links' | publish: median, p99 | servers' cores | writes a second |
| --- | --- | --- | --- | --- | --- |
| up to 12 ms | 8 to 24 | on | 25, 44 | 18.4 | 35,000 |
| 2 | 8 to 24 | on | 15, 35 | 20.3 | 55,000 |
| 2 | 8 to 24 | off | 15, 39 | 20.4 | 66,000 |
| 2 | 20 | on | 22, 49 | 19.5 | 52,000 |

The guess had been that the leader's beat was nearly useless, and its time better spent at the gateway, where it makes entries larger. That was wrong. It saves a tenth of the CPU, since all that follows
it comes in bursts too: answers, fetches from stores and replies to clients. So both should be long, and be **the same beat**.

## The design

- A gateway's beat ends on a multiple of its length by the time of day. The lengths are 8, 16 and 32 ms, so gateways that choose differently still meet.
- The leader needs no clock. It goes once it has a batch from each gateway that sent one lately, or 4 ms after the first. With clocks that differ it has more rounds, and nobody waits longer.
- Reads leave with the batch. Other requests get one round in between, so that a copy can be verified in time for the next batch.
- Up to three appliers are woken for a large beat, and the loop hears of their results once.
- A batch leaves early when one namespace has 256 changes, and no longer when all together have.

| 32 cores | commits a second | publish: median, p90, p99 | of that, at the leader's beat | servers' cores |
| --- | --- | --- | --- | --- |
| as before | 31,400 | 25, 35, 44 | 5, 11, 14 | |
| one beat of 16 ms, with reads sent at once | | 22, 28, 35 | 1.2, 4, 11 | |
| and reads held for it | | 22, 28, 35 | 1.4, 4, 11 | |
| the same at 24 ms | | 28, 39, 44 | 1.2, 5, 12 | |
| as before | 36,800, saturated | 39, 62, 87 | 7, 12, 17 | 22.8 |
| one beat of 16 ms, and reads held | | 35, 62, 98 | 3, 6, 11 | 22.9 |

So it takes 9 ms off the p99. The first run's samples took in its read-back, so its cores are left out. On 16 cores the CPU was the same within 3%. **At saturation it does nothing for the tail.** Threads then wait for a core, 0.5 ms on average at each wake-up.
The last three points of the design came after these runs. On 16 crowded cores the round in between took a copy's median from 28 to 25 ms, for 2% of the CPU, and the appliers took applying from 1.5 to 1.2. The p99s of that run were between 87 and 139 ms, and lowest with the old beats.

## Two ways to hold reads

The first, in "Have gateways beat together, and hold their reads until the beat", woke each query's goroutine at the beat. That is the table's. On 16 cores it made a fifth fewer queries, but they left before the batch, many in writes of their own,
and a read that came while the stores were writing missed the round: the median rose from 19 to 28 ms.
"Send a busy gateway's reads with its batch, and wake appliers by the size of a beat" replaced it. The batch's sender sends them, and a reader is woken once. In another run its median was 12 ms, against 10 with the old beats, and queries took 1,800 writes a second for 3,000.

## Tried, with no gain

| option | result |
| --- | --- |
| The kernel's time slice at 0.3 ms, or 10 | The same delays, with the cores 75% and 86% busy. The short one made 12 to 25% more switches. |
| A timer slack of 50 µs for 500 | The same delays, and 4% more CPU. |
| Each home's beat 4 ms after the last one's, to even the load | The same delays and CPU. |
| The links' beat on the same clock, every 2 or 4 ms | A sixth fewer writes, the same CPU, and 3 to 6 ms more for a copy. |
| Full blocks wait for the beat | As many writes, and no less CPU. |
| The leader tells gateways when its next beat is | Not built. It needs no clocks, but a loop of control for each pair, and stores would not share their syncs. |
