# 185. Why a hot namespace fell behind

## The problem

`hot.json` at load 4 kept 42,000 commits a second for 20 s, and then averaged 34,400 with half of the cores idle ([184](184-the-figures-on-32-cores.md)).

A profile of seconds 33 to 41, on 16 cores, showed each replica's applier busy for three quarters of the time, at about 40 µs a commit. One goroutine applies a namespace's entries, so that bounds it whatever the machine.
For the first 20 s a commit pays only for its birth. Then expiry begins, and each also pays for the death of an earlier one: its dead file, its block, and two rows of packs, all at random keys and by then cold. So the short runs had flattered it.
Once it lags, more of its conditional commits conflict, and those cost nearly as much.

60,000 a second, with a fifth to spare, leave 13 µs for a commit's whole life.

## What was done

Over half of the applier's time was in the tables' trees, which were replaced by hashed pages. Then dead files lost their rows ([186](186-dead-files-in-history.md)), the rows of packs became flat, and a batch came to need less memory ([187](187-what-is-left-of-applying.md)).

On 32 cores, with the whole data in memory, single runs of 44 s. The host was busy: the processors waited for it for the seconds given.

| load | build | commits a second | p50; p99, ms | an applier is busy | upkeep overdue | waited for the host |
| --- | --- | --- | --- | --- | --- | --- |
| 5, the machine's first run | chosen | 51,038 | 27; 501 | 84% | 1.7 s | 28 s |
| 6 | chosen | 60,621 | 31; 795 | 91% | 10.9 s | 93 s |
| 6 | decoding ahead | 52,825 | 92; 5,771 | 75% | 13.9 s | 203 s |

A commit now takes 15 to 16 µs of the applier, and the rate no longer falls when expiry begins. **Neither run holds**, since a queue that is 85 to 90% busy has no room for a stall.
At load 6 a second's p99 was mostly 33 to 55 ms until expiry began. By these figures about 45,000 a second leave the applier a third to spare; that, and five minutes, were not run here.
The appliers' shares are the cluster's applying divided by three, and so include the quiet neighbours'.

## What failed

- **Decoding and checking the next entry on another goroutine** (the commit "Decode a namespace's next entry while the last is applied"). That is 9% of the applier's work. Its run above is too disturbed to judge.
  In `BenchmarkLife/hottest` on a crowded machine it took the applier from 9.45 to 9.07 s of CPU, and added 0.98 s beside it. An entry's median rose, from 540 and 570 µs to 650 and 660: the decoded entry is in another core's cache, and the helper may not be running yet.
- **Judging a batch's pack once** and not for each of its blocks, and **fetching 240 bytes of a row** ahead in place of 112. Neither showed a gain above that machine's noise of a tenth.

## What is left

Of the applier's time at load 6, the commits themselves are 48%, committing to the tables 18%, the blocks' and packs' rows 9%, expiry 8% and decoding 6%.
The largest piece that could still leave it is committing: the next batch would have to read through the last one's writes.
