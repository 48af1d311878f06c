# 353. A short `make test`

> [Entry 450](450-tests-that-do-not-depend-on-the-machines-speed.md) has changed the order of the stages, and how the race tests run.

**Problem.** `make test` took 41 minutes on 32 cores, and ended at its first failing stage. So a whole run seldom fitted after the last change, and one run showed one failure.

**What it spent.** Each package was timed by the clock and in CPU-seconds, on eight cores of a busy machine. The first column is therefore an upper bound.

| work | seconds | CPU-seconds | looks at a clock |
| --- | --- | --- | --- |
| compiling every test, with the race detector | | 830 | no |
| the six earlier releases; the linter | | 590; 440 | no |
| the models | | 1,420 | no |
| 10,000 histories of the namespace (ten times the cost of 1,000) | | 2,650 | no |
| the mutants' compile test; the simulation's tests | | 310; 210 | no |
| the namespace's tests, plain; poisoned | | 195; 204 | no |
| Python's environments | 125 | 95 | no |
| `internal/node`, 16 at once | 410 | 1,500 | yes |
| the other packages, added up | 650 | 450 | yes |
| under the race detector, 4 at once: `commit`; `consensus`; `store` | 654; 347; 181 | 1,210; 420; 350 | yes |
| `test/ordeal`, 4 at once | 522 | 2,500 | yes |
| `test/endtoend`; `test/healing`, 4 at once | 441; 241 | 850; 250 | yes |

So 6,500 CPU-seconds look at no clock, and ran before the rest or among it. The tests that do look at one mostly wait: a cluster of `test/endtoend` uses 0.6 of a core.

**What changed.**

- **Work without a clock runs beneath the rest**, in the kernel's idle class. It takes the time that the waiting tests leave, and gives a core up as soon as one of them wakes.
- **No process takes more than 40 tests.** A twentieth of `internal/node` took 21 CPU-seconds, and the whole took 1,500 and not 420. Even in the small run, two fifths went to collecting garbage, and a long-lived process has more to scan.
  `commit` grew to 19 GiB, and under the race detector to 28. The parts of all packages go through one queue, so no single package sets the stage's length.
- **The namespace's tests run poisoned, and with the pointer checks, but without the race detector**, under which they took over 12 minutes. The state machine starts no goroutine.
  Its use from several goroutines is still raced in `host`, `commit` and `node`. What is lost is Pebble's own assertions under these tests' keys, which the detector's build turns on.
- **Most clusters keep their data in memory**, and three such packages run at once. `test/promises` and `test/faults` keep the real disk, and so do all packages' tests in their plain pass.
- **The build whose clock can be moved is compiled beforehand.** Four tests of `test/scenarios` each compiled the whole program at once, beside running clusters.
- **A failing stage no longer ends the run**, which closes with each stage's times and every failure.

**Tried or weighed, and left.**

| idea | finding |
| --- | --- |
| `GOGC=400` for `internal/node` under the race detector | 58 CPU-seconds for a twentieth of its tests, against 57 |
| compiling the mutants without optimisation | 8 CPU-seconds for the namespace, against 12. The whole test takes 310, on spare time |
| one budget of clusters for the machine, by file locks | Not built. A test that holds a cluster while it waits for its subtests' can wait for ever (entry 286), and with fixed neighbours one run says more about the next |
| interleaving the packages' parts, to spread their memory | The last parts of `node` and `commit` then started last, and the raced stage ended with two minutes of a few processes. The largest packages now go first |
| the 10,000 histories beneath `test/`, and not at the start | Not taken: three packages of clusters and `test/promises` leave only 2 to 4 cores idle |
| installing the tools side by side | Not needed. Only `test/` uses them, so they install beside the packages' tests |

With fewer than 16 cores, every stage runs in turn and at the usual priority. With under 64 GiB, all data stays on the disk.

## The first whole run

It took **26 minutes**, which misses the aim of 22. Other work took 3 to 12 of the 32 cores throughout, and the largest packages' parts did not yet start first.
It showed three failing tests at once. Two had not followed a change of the product, and the third is at the end of this entry.

| stage | began | seconds | CPU-seconds |
| --- | --- | --- | --- |
| compiling the tests, plain and raced | 0 | 120 | 1,030 |
| `test-packages`, beside the tools' 173 s | 120 | 249 | 1,830 |
| `test-race` | 369 | 520 | 7,300 |
| `test-clusters`; `test-faults` | 889 | 629; 648 | 6,200; 2,830 |
| the scripts of open bugs, a stage that has since gone | 1,537 | 28 | 30 |
| all that runs on spare time | 0 | 1,144 | 7,480 |

That is 26,700 CPU-seconds, or 14 minutes of 32 cores, which no schedule can beat. The raced stage is the largest part.

## On a quiet machine

At ebb1f6ea, in a fresh clone with nothing else running, it passed in **20 minutes** (1,208 s): 126 s of compiling, 203 for the packages, 383 raced, and 496 for the real processes. It had taken 41.

## For steadiness

- **Slow syncs on purpose.** `test/faults` has a new run of 30 s in which the only fault is a slow disk.
- **`test/python` had no bound**, and started 32 Python processes at once beside other packages' clusters. It now runs 12. Its tests add up to 1,490 s and 720 CPU-seconds.
- **A race that seldom came about.** `TestTheLeaderDiesAtEachStepOfARepair` needs the worker to draw the dead leader as a source, which it should in three set-ups of four, and has 16 tries. It did in 6 of 25, and once needed 11, which took 214 s.
  My first guess, data in memory, was wrong: the disk missed as often. The tap closed the dead leader's link just after it had delivered the held order, so the worker mostly suspected the leader before it chose.
  The link now stays open until the worker has begun. The assertions and the limits are as they were. It then came about in 13 of 24, so something else still makes the worker suspect the leader at times. Sixteen misses in a row go from about 1 run in 80 to 1 in 250,000.
- **A fault of the product.** `TestAClusterWhoseFreeRoomIsInOneZoneRefusesItsLargestNamespaceFirst` failed once, raced on a crowded machine, and passed 7 runs by name. It took 32 s to fill its disks, and takes 13 alone.
  By reading, a gateway forgets its own unreported writes every 30 s and starts again from the map's figure, which lags. A disk that fills just then runs full before its largest namespace is refused. [That is mended](bug-a-long-fill-forgets-its-own-writes.md).
