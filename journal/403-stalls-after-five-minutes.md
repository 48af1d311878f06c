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
