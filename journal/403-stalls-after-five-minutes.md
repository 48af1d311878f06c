# The stalls after five minutes

## The problem

`years.json` ran with a p99 of 20 to 35 ms for some minutes, and then stalled for 1 to 7 s about once in half a minute, for good.

## The cause

Stacks were dumped whenever the rate of requests fell. In most, the tables' writer was evicting, deep in the removal of keys from a table's
order, and the applier was waiting for the group's lock.

No commit scans the table of blocks, so memory leaves its keys unsorted. But that held only for four million rows, which `years.json` has
after under three minutes. From then on commits sorted each new key in. Once memory was full, each eviction took an eighth of it at once,
and had to remove some two million random keys from that order. It held the lock for milliseconds at a time and left it for half of one,
while a batch needs it for each lookup.

The first benchmark did not show this. It had a quarter of the memory so as to fill it sooner, and so never held four million rows.

## The changes

- Commits never sort an unordered table. Large copies, bases and audits read frozen files, and need no order in memory either.
- An eviction takes one page at a time, and leaves an open batch three times as long as its turn took.
- It frees 32 MiB at a time, so that flushes go on in between.

## What was measured

One run each of `BenchmarkYears`, side by side on a machine that was far over its load, with all three changes together. It applies commits
as fast as it can, so memory fills faster than under `years.json`. Each figure is the longest that a second's 26,000 commits took.

| million | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- |
| before | 2.4 s | 12.6 s | 3.7 s | 1.0 s | 1.7 s |
| after | 2.4 s | 6.8 s | 1.5 s | 1.1 s | 0.35 s |

That shows a gain, and no cure. Both runs were worst around the first eviction, when our filter of absent rows has yet to be built.
**`years.json` itself has not been run since**, so that is the next step. It should show whether the filter must be built before memory is full.

Its last run also had one stall of 15 s at three minutes, with transactions that idle for an hour, and none that long with 10 s. Its cause is not known.
