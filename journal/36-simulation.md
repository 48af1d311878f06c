# 36. Simulation: whole nodes on a seeded runtime

Real processes cannot lose unsynced writes, take minutes for a run, and never fail the same way twice. We wanted the production nodes, the
real client, the faults of `lab/faults` and the checker of `lab/check` in one process, on simulated time, with a seed that replays.

## How to get one schedule from one seed

| option | |
| --- | --- |
| Rewrite the core as state machines on one event loop | On paper only. It would test other code than we ship, and leave out Pebble and `net/http`. |
| `testing/synctest` | On paper only. A wait for a mutex is not idle to it, and Pebble and the store hold locks across calls to the disk. It does not fix the order of goroutines, and cannot stop one. |
| A few changes laid over Go's runtime, for this one build | Chosen. |

`lab/simulation/toolchain` replaces about thirty pieces of text in Go's source as it builds, and adds one file. The program has one thread and no preemption.
The seed draws the next goroutine from those that are ready, and may also switch before any lock. The clock jumps when none is ready. Every goroutine and timer belongs
to a *process*, which can be paused, killed or given its own wall clock. A killed node runs no further instruction, not even a deferred one.

The disk keeps what was synced. Of the rest, a loss of power keeps nothing, or all up to some byte, or some sectors, and undoes changes of names from some point on in each folder.
A file's sync does not save its name. Every write, rename and sync takes time, and half the crashes wait for a moment when one is under way.

## Replay

A run's trace is a hash of every message and every change to a disk, with its bytes and its time. The first build replayed, but only with the very same allocations:
profiling changed the order of maps whose keys are pointers. A line of logging would have done the same, and made a failure go away as soon as someone looked at it. Now all pointers
hash alike, pools are never emptied, and garbage is collected while the simulation stands still. The price is that a map may have only about 7,000 keys that are pointers. A first limit of twice
that overflowed a counter in Go's maps, and failed 3 seeds of 585.

59 seeds ran three times each on 32 cores with a load average over 100, and every trace was the same. `make test` compares 8 seeds between two builds that collect garbage at different times.
That test failed at first, in 7 seeds of 8. Two guesses about the heap of timers changed nothing, and stay as precautions. Printing every draw found the cause: package `unique` takes a lock when it makes anew what
was collected. It also showed that protobuf varies the spaces in its JSON by a hash of the program's file.

A seed does **not** replay:

- on another commit. Any change to what is sent, written, drawn or locked makes it another run. So a fix is proved by its regression test, and not by its seed.
- with another Go. One whose source differs is refused, as is one that lies in the module cache.
- always, under `-profile`, whose timers changed 1 trace of 3.
- surely on another kind of processor. Only one was tried.

## What it cannot see

Computing takes no time, reads take none unless the disk is made slow, and goroutines switch only where they block or lock. So it finds no data race, no overload and nothing about speed. A failed sync leaves
the pages as they were, where Linux may drop them. Monotonic clocks do not drift. Clusters have 5 to 9 nodes, all with every role.

A build whose Raft log acknowledges while its sync is still under way failed 1 seed of 24, and one whose store does so none of 24: the window is a few milliseconds, and
several disks must lose power within it.

## Cost

A seed has about a minute of simulated time, 10 faults and 1,700 calls, and takes 2.7 CPU-seconds. Of 1,470 seeds the worst took 9.8 s, and the largest 663 MiB. A cold build takes about 130 CPU-seconds.
An idle cluster first took 4 s for that minute, where it now takes 0.3: a trash time of 1 ms is also how often the trash is looked at. The shortest is now 50 ms.

One early seed spun without ever moving the clock, so that no garbage was collected, and took 43 GB. The scheduler now ends a run at 2 GiB, or after a million turns in one instant.

## Runs

| seeds | failed | by Varve's fault | by the lab's |
| --- | --- | --- | --- |
| 16 | 16 | 2: a start that spun for ever on a full disk | 14: the checker misread `not_found` |
| 100 | 7 | 4 of the same; a panic on a failed sync; a read that was answered `full` | the operator removed dead nodes in a fixed order |
| 500 | 10 | a slow learner that never got the vote; 2 where `node rm` refused what `status` asked for | 5 cuts of the only zone; a restart that the operator did not know of; a recovered panic of Raft's that is no crash |
| 415 | 201 | `status` said ok of a group that was losing a voter, and one wiped disk then cost its majority | 199 loads that could not start; a disk called healed too soon |
| 585 | 8 | | 3 by the map's counter; 3 inconclusive, as the operator asked a node that could not answer; 2 disks called healed too soon |
| 1,470 | 1 | two dead nodes that kept each other from being removed | |
| 60 | 1 | a transaction that deleted a folder missed a file that had come and gone there | |
| 675 | 1 | | inconclusive: a group rightly waited for `node rm` through nearly the whole run, as the operator comes only after the faults |
| 280 | 1 | | inconclusive: one namespace made a single version |

Each was on a later commit, with the failures before it fixed. None lost an acknowledged write or returned wrong bytes. The slow learner was luck: a disk's usual time for a sync is drawn with the same rare
long tail as each single sync, so a few machines are slow for good. That was not meant, and it stays.
