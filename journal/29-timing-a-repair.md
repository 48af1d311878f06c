# Timing a repair on separate machines

**The question.** Does repair get faster with more machines, and do jobs notice it? `varve-lab load workloads/publish.json --watch-repair` answers both: it follows
`status` while one machine, with all three roles, is destroyed without a word. The timers were those of `varve dev`, so about 13 s pass between the loss and the write-off.
The machines are virtual, their traffic goes through tunnels that use their own cores, and their speed varied by a factor of two from one cluster to the next.

## What the first runs found

All on 12 machines of one core. Times are from the write-off, and the p99 is that of publishes.

| run | load | packs | took | calm p99 | p99 in repair |
| --- | --- | --- | --- | --- | --- |
| as first built (timed from the down mark, with `--repair-after 1s`) | 0.02 | 33,108 | 38 s | 157 ms | 19,005 ms |
| the client probes a mute gateway | 0.04 | 30,742 | 33 s | 254 ms | 7,209 ms |
| small packs are read a handful at a time | 0.04 | 28,248 | 37 s | 836 ms | 5,145 ms |
| the same | 0.015 | 28,456 | 35 s | 35 ms | 179 ms |
| a request costs three times as much of the budget | 0.015 | 23,911 | 72 s | 51 ms | 121 ms |
| three clusters on slower machines, with 64, 42 and 28 MiB of budget | 0.015 | 13,199 to 16,537 | unfinished, 73 s, unfinished | 187, 108, 201 ms | 4,620, 1,044, 1,286 ms |

- **The client was a part of it.** It avoided a mute gateway for five seconds, and then tried it again with a real request, which cost that job four seconds, again and again. Now a probe in the background
  finds out that the gateway is back. Each job still pays the first four seconds, so the p99 around the loss itself is 2 to 3 s on 12 machines.
- **We guessed that repair's reads were the rest, and batched them.** The runs do not show a gain: the cluster was saturated either way. The change stays because it sends a fraction of the messages.
- **We guessed that the collector's questions were the load**, and let 128 namespaces be asked at once where 8 were. Packets fell from about 2,170 a second to 1,990, and neither processor time nor latency moved, in
  two pairs of runs. It was not kept.
- **A one-core machine has no room.** At 300 commits a second over 12 of them each sends about 2,000 packets a second and is half busy, of which Varve's process is about a half. Once re-coding begins, p99 goes from 25 ms to
  about 100. **On one-core machines we have not kept p99 within twice its calm value**; the best was 2.4 times. That is work for the step on speed.

## The result, on machines of two cores

Eleven such machines hold `publish.json` at load 0.06 and not at 0.1; forty-seven just fail at 0.24. Both sizes have the same data and load for each machine.

| machines | load | data | packs | from the write-off | from the loss | calm p99 | p99 in repair |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 0.05 | 0.8 | 44,348 | 97.6 s | 111 s | 41.7 ms | 39.2 ms |
| 48 | 0.2 | 3.2 | 48,830 | 32.7 s | 47 s | 24.8 ms | 43.3 ms |
| 12 | 0.03 | 0.4 | 29,357 | 47.8 s | 62 s | 22.5 ms | 24.4 ms |
| 48 | 0.12 | 1.6 | 30,119 | 21.1 s | 35 s | 24.3 ms | 31.4 ms |

So 48 machines repair 3.0 and 2.3 times as fast, or 2.4 and 1.8 times if the fixed wait is counted, and p99 is at most 1.74 times its calm value. Each row is one run. No answer was wrong in any run on this page.
It is not four times, since a set of nodes has at most 16 spares (entry 25), and the busiest of them sets the time.

## One core again, and why we stopped

We went back to twelve one-core machines with a mind to make repair yield. First the old setting, then half the load, with one machine cut off; data 0.4, one run each:

| run | load | calm p99 | p99 in repair |
| --- | --- | --- | --- |
| as built | 0.015 | 305 ms | 14,483 ms; the eleven jobs never worked off their backlog |
| as built | 0.008 | 184 ms | 1,851 ms |
| four threads for Go, and a budget to match | 0.008 | 213 ms | 457 ms |

No answer was wrong, and no repair had ended when its run did, 60 to 120 s after the write-off. **Even when calm, these machines held neither load**, and 0.008 is six jobs, so we found no "half of what they carry" to measure at.
Three of them were three times slower than the fastest, and two lost a tenth to a fifth of their time to their hosts. On one of those, 7% of the processor was idle before the loss, and during
repair the functions of repair came to under a tenth of the profile. So a repair that yields would not help, and we did not build one.

What fills them does not follow the load. At 80 commits a second over 200 namespaces, each machine sent about 4,500 TCP segments (its tunnel's included) and made 280 flushes a second: some 40 flushes for each commit.
We take it that a commit that comes alone pays alone for its lease's opening and ending, its expiry, its re-coding, and every store's questions about all of these, but have not counted them by kind. Letting a link's writer yield before
it takes its batch, with 128 namespaces asked at once, saved 13% of the segments and no processor time, and was not kept. This needs a change of design, and belongs to the work on speed.
**The bound on p99 is met on machines of two cores, and missed on machines of one.**

## Two cores again, at 29ed194

These machines were faster than the last, so the load was doubled. Twelve do not hold 0.2, and forty-seven do not hold 0.8, so the last two rows are at more than half of what each carries.
The machine was cut off from all others for good. Each row is one run, and no answer was wrong.

| machines | load | data | packs | from the write-off | from the loss | calm p99 | p99 in repair |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 0.05 | 0.8 | 45,408 | 92.2 s | 106 s | 15.0 ms | 20.9 ms |
| 12 | 0.1 | 0.8 | 65,530 | 106.6 s | 120 s | 33.5 ms | 32.8 ms |
| 48 | 0.4 | 3.2 | 56,160 | 31.7 s | 44 s | 27.5 ms | 51.7 ms |

That is 3.4 times as fast, or 2.7 with the fixed wait. On 48 the p99 is 1.88 times its calm value, which is close to the bound of 2. It stayed near 40 ms after the repair, so part of the rise is not repair's.
