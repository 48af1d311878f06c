# 235. Time-outs under the race detector, and a check of the changed tests

**The problem.** After [the tables were rewritten](190-rows-in-hashed-pages.md), five tests failed now and then under `-race`, and `gateway/commit` took over 400 s. A lost wake-up would look the same.
"Old" below is 5eb34dec. All ran under `-race` at load averages of 400 to 1,500, so CPU time is the figure to trust.

## Where the time goes

| test | old | new | cause |
| --- | --- | --- | --- |
| `SmallEntriesThatWriteMuch…` | 2.0 s of CPU | 1.8 s | Each batch of 8 MiB grew its records anew, by a quarter at a time: 493 MB for 100 MB of rows. Over half of the CPU is the kernel's. With 25 copies on one core, all fail, old and new. |
| `AFollowerCatchesUpHoweverMuch…` | 9.2 s of CPU | 9.2 s | Its small log admits about four commands at once, so each flood of 576 is some 140 rounds in a row, and has 30 s for all. Beside the whole package, floods took 7 to 12 s, with no gap over 1.6 s. At twice that load one failed; that run was not timed. |
| `RebuildsTakeTurnsInLittleMemory` | 0.33 s of CPU | 0.38 s | Sixteen readers queue within one patience of 8 s. In the failed run thirteen had had their turn, and the test took 20 s. With 50 copies on a core, old and new fail already in the write. |
| `gateway/commit` | 10 s of CPU in 253 s | the same | Its stores sync to the real disk. Both were still in `LeasesRotate…`, which runs alone, with threads in `fsync` behind the disk's queue. In memory that test takes 8 to 10 s. CPU then binds: 59 and 63 tests passed in five minutes, and the slowest were `TheYoungestFails…`, `FilesAroundEveryBoundary…` and `JobsOfEveryShape…`. |
| `AStopEndsADropBehindABatch…` | | | Its own staging, mended before. It passed over 100 starved runs, and fails without the fix that it guards. |
| `AFollowerWhoseLoopMissesTicks…` | 0.24 s of CPU | 0.24 s | **Not found.** It passed over 100 starved runs, old and new. |

Nothing showed a hang, and no limit was changed.

## Large batches

| option | MB allocated for records | CPU for five runs, side by side |
| --- | --- | --- |
| as it was | 493 | 10.3 s |
| doubling | 404 | not run: the batch's last small row doubles it once more |
| **a batch that has used half of its memory leaves it to the next, up to 16 MiB** | 150 | 5.5 s |

The next small batch or the garbage collector frees it. The test then passed beside the whole package in 16 s, where it had failed at 36, but under half the load.

## Wrong guesses

- **"Another test's dumps of all stacks held these up."** Beside 594 dumps, `SmallEntries…` took 5 s.
- **"The follower whose applier is held gets elected, and stays."** Made to campaign, it hands over within two seconds.

## The changed tests

| test | what it had lost |
| --- | --- |
| malformed Puts | The huge size now lay in a field that a call ignores. Without the check of a record's size, both tests of bad Puts passed. A new test fails. |
| a table against a map | Nearly all values between 128 bytes and 4 KiB, and so the limit of overwriting in place. |
| calls that wait for a flush | It wrote to many groups, and checked only the first for unflushed rows. |
| `TheBeatGrows…` | Any round of 15 to 30 ms gave the same beat, so it no longer showed that the quickest counts. |
| consensus's `fresh` | It woke the loop before every read, which could hide a lost wake-up. |

All five are mended. The test of filters needs its smaller memory: with the old, as few as 7 steps of 300 had a filter, against 107 or more. It now fails if none has.

## Digests

A sum of XXH3-128 is sound against chance. A row is hashed with its key's length, key and stored value. Addition does not cancel a duplicate, and the rows are counted.
Stored bytes are hashed, so the level plays no part. A new test swaps values, moves the border of key and value, and compares other histories and a restart.

It covers less than before. It sweeps the pages, while lookups go through the index and listings through the order. Wrong memory in those two shows only once it changes a row.
Checking them would cost the lookup and the sorting that the sweep was made to spare.
