# 450. Tests that do not depend on the machine's speed

**Problem.** `make test` failed in three runs in a row under the race detector, mostly in other tests each time, and never for a data race. Most had met a timeout.
That stage took 14,500 CPU-seconds and 1,210 s. Every figure below comes from a machine with a load of 100 to 360 on its 32 cores, so only CPU-seconds and outcomes mean much.

## Was the product wrong?

Not in these. `TestAChangeToAnAbsentFolder…` takes 1.5 to 1.8 CPU-seconds without the detector, and took 1.9 to 2.2 at c8990491. With it, it takes 11.
In `TestALargeCommitGetsNoVersion…` one request went unanswered for 12 s while the group lagged. `unknown` is the promised answer to that, and a timeout that never ended would be worse.

## Two causes

**Nodes in a test's process tuned it as if each were alone.** The rigs of `node` and `mirror` did not set `SharesProcess`. So every node laid 80 MiB of ballast, the first grew the heap by 5.4 GiB,
and each held the whole process to its own limit of memory. The ballast of eight clusters exceeds that limit, so by reading the process then collected garbage without a pause.
One test of 12 nodes went from 23 CPU-seconds to 12.5 under the detector. All of `node` now takes 370 without it, where entry 353 measured 1,500.
The check that a node reports its process's CPU and memory has moved to a real process, in `test/endtoend`.

**The detector slows code down, but not its timeouts.**

| option | finding |
| --- | --- |
| longer timeouts, or less data | It changes the tests, one at a time, and the next slow host finds the next one. |
| `testing/synctest` | The rigs of `node`, `commit` and `collect` use loopback sockets, on which a bubble's clock never moves. Not tried. |
| a clock that always runs slower | Tests that wait 75 s would wait as many times longer. Not tried. |
| **a clock that runs 16 times slower while any goroutine runs or could run** | Chosen. It is laid over Go's runtime for that stage alone, as the simulation's is. Waiting takes as long as ever, and so a hang still meets its timeout. |

A busy test would slow its neighbours' clock, so each test has a process of its own. That also bounds memory. The plain pass still runs every one of these tests on the real clock.
The overlay also gives a bubble's timers their processor's context of the detector, which removes the abort of entry 323 by its inferred cause.

The price is paid by a test that spins while another goroutine sleeps: `TestTablesAgreeWithAMapThoughFlushesRunOutOfRoomHalfWay` takes 200 CPU-seconds.

## The rest of the cost

For that test of 12 nodes, one run each:

| setting | CPU-seconds |
| --- | --- |
| none | 12.5 |
| `GOMAXPROCS=4` | 10.2 |
| and `clear_shadow_mmap_threshold` of 4 MiB | 9.6 |
| `GOMAXPROCS=4` and `GOGC=300`, not taken | 10.4 |
| the threshold without a bound, before `SharesProcess` | 32, 11 GiB and a failure, since it cleared the shadow of the whole heap |

- Each package is now linked once, and not once for each part. The command line's tests are given their programs, which their processes took 1,900 CPU-seconds in all to build.
- `TestACopyFromARelativeRefThatCannotBeHeld…` fills all the places for holds, which level 3 had made forty times as many: 375 CPU-seconds. Under the detector it now fills level 2's, and without it still level 3's.
- The random histories have a flat profile, and were left alone.

The race stage took 6,600 CPU-seconds, of which about 750 compile. The plain one took 1,780, and had taken 2,860.
The race stage now shares the first step with all other work that has no limit in real time, and nothing heavy runs beside the later ones. The idle class is not idle to a host that withholds cores.

## What repeating the tests found

To the tests the new clock is a quicker machine, which brought two races out. Three more tests failed when they were repeated.

| test | failed | cause | change | after |
| --- | --- | --- | --- | --- |
| `AGatewayThatRestartsWhileTheRootIsDown…` | 3 of 24 | The test. It stopped a namespace's majority before that had named notaries among the newcomers, and then no snapshot reads. | It waits for the naming. | 0 of 40 |
| `AClusterThatClientsHaveFilledRepairsAStore` | once; 0 of 40 without the detector | **The product.** Stores kept 4.75 MiB, which is four shards, so rounding ate the slack. On a model of the map, up to 5% of full cells with disks of 24 shards had no place for a shard, and none of 80 with 200. | Room of under 8 MiB grows by up to a half. | 0 of 40 |
| `DisksOfMixedSizesAndNewCellsEvenOut` | 22 of 144 | **The product.** Two cells' means may be 5 points apart, and each cell's stores too. If those lie askew, the extremes are 11 apart, and the manual promises 10. | Such cells count as uneven. | 0 of 120 |
| `TheLogThatAFollowerMissesOutlastsRestarts…` | 5 of 820 | **The product.** A new leader asks for all of its own log for a follower that is away. Another follower, whose log began a little later, took it for too late and dropped all. One of the five was a snapshot beside two long logs, and was not traced. | A follower ignores a wish that lies before its log. | 0 of 900 |
| `AClosedStoreHoldsNoFile…` | hung in 196 of 400 | The test. Since a large shard's steps became short, a closed store may refuse before it has read the body, and the write to the test's pipe never returned. | The rest is drained. | 0 of 300 |

For the second, more room at every size left no shard homeless in 2,600 runs of the model, by the square root of the shards' number. But it cost disks of mixed sizes two points of their room, and was not taken.
So five disks of 48 shards each still fail in about 1 run of 30.

At a load of over 200, two tests of real processes failed once each, and were left as they are: `TestADeadNodesReplicasAreReplaced…`
with commits that were `unavailable`, and Python's download that is killed half way, which had got further than 70%. Starvation is inferred.

The busy folder's limit of 3 s failed in two runs of two, with 3.3 to 5.4 s. The stage of clusters alone makes a load of 200. By itself, the test's slowest writer took 0.20, 0.34 and 1.37 s,
and at c68d27af 0.27, 0.28 and 0.32, in turn and with some other work on the machine. It now has a stage to itself, with its limit and workload unchanged.

A whole run at e7922177, beside other work at first, took 2,121 s, since the hung test held two stages up. The race tests took 5,800 CPU-seconds, or 7,500 with compiling, and the real processes 632 s.

The tests of the mount and of the GeoTIFF viewer run here, and pass.
