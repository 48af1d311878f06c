# 142. One write for each link and beat

## The problem

On `publish.json` a commit made 7.8 writes to links. They took 345 µs of its CPU, and Go's scheduler, which they wake, 236.
Counting the writes by the kind of their frames showed that only proposals and Raft were batched. At 5,900 commits a second, on 12 nodes:

| kind | frames a second, both ways | writes |
| --- | --- | --- |
| proposals | 9,020 | 1,300 |
| Raft's batches | 5,430 | 4,730 |
| cross-checks of reads | 7,330 | 4,480 |
| puts | 4,820 | 4,730 |
| queries | 4,120 | 3,620 |
| gets | 3,360 | 3,210 |
| questions to stores | 3,100 | 2,430 |

(That is after the first step below, and after journal 143.)

**The roofline.** With TLS on loopback a write costs its sender 24 µs and its reader 17, and at this load about 36 more in the scheduler. A further frame in the same write costs under 3, most of it misses of the cache.
So the budget of 50 µs allows about one write a commit.

## Options

| option | decided |
| --- | --- |
| An envelope message for each pair of roles: gateway to leader, gateway to store | Not built. A write is an envelope already, and each frame in it has its own answer, time-out and doubt. An envelope would need all three again, and a way to answer in part when one namespace is stuck. |
| Each caller says how long its message may wait | That was the old `Passenger`. Only fresh reads used it, by a hook from the batcher. Removed. |
| A beat that follows the rate of frames | Not built. A few callers in a closed loop would lengthen it, and so slow themselves down, on an idle machine. |
| **A beat that follows the number of open calls** | Chosen: 50 µs for each beyond 16, up to 4 ms. That is about what those calls would cost if each were written alone. A lone job has too few open to meet it. |
| **Answers wait for those to the calls that came in the same write**, for 2 ms or a beat | Chosen too. It needs no measure of load, and a stuck call holds up only its own company, once. |
| Both directions on one connection | Not built. Requests and answers to one peer could share a write, which by the table would save about a seventh. But `ErrNotSent` rests on a link that one side alone dials and ends. |

`route.Start` had a goroutine, a context and a timer for each entry. Its first attempt now has none: a slow call is handed over, still open, to a goroutine that goes on with the search.
A handler's `reply` is still a closure of 32 bytes. One that was used again would turn a second answer, which is a bug, into an answer to another call.

## What each change gained

12 nodes and the generator on 16 cores, data in memory.

| change | load | writes a commit | CPU a commit |
| --- | --- | --- | --- |
| the beat, and `Start` without a goroutine | 5,850/s | 7.82 → 7.52 | 1,988 → 1,936 µs |
| the beat, switched off and on within one run | 12,500/s | 3.5 → 3.0 | within the noise |
| a beat that grows ten times as fast | 12,500/s | 3.0 → 2.4; with the next row, 2.5 → 2.3 | within the noise; p99 65 → 74 ms |
| answers with their company | 12,500/s | 3.0 → 2.5; answers to cross-checks 3,990 → 780 a second | not measured apart |

On 32 cores, at 23,000 a second, switched within each of two runs: 2.0 and 2.1 writes a commit with no beat, 1.4 and 1.3 with it, and 1.2 and 1.3 with one that grows six times as fast. The CPU differed by less than the noise.

A lone job in a loop, with journals 143 to 145 and the other layers' changes, three runs in turn: a median of 1.9, 2.2 and 2.4 ms before, and 1.4, 1.9 and 1.3 after.

## What was guessed wrong

That the beat would do most of the work. Gets, puts and questions go from every gateway to every store, so at 12,500 commits a second a link has one in about 10 ms.
No beat that fits the 50 ms can gather those. They fall only when fewer are sent, or when the load is higher.

The beat also made `TestAnswersBeyondTheBoundAreDroppedAndTheCallerIsTold` a race. It ended the caller's deafness once every goroutine rested, when most calls were still waiting for the beat.
It now waits until all have been answered, with the same limits.
