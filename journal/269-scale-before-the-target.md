# 269. Scale before the target was run

This is what docs/scale.md said before [the runs on 400 stores](266-the-target.md). All its figures are of earlier builds.

**The target, 60,000 commits a second on 400 stores, has not been run.** A seventh of it has, on 100 servers: they carried their share of 8,500 commits a second, and came through
every fault with no wrong answer. Their slowest 1% were not within 50 ms. On 50 servers they were, at 79% of the share.

## Separate machines

Every host runs [`scripts/fleet.sh`](../scripts/fleet.sh) with the same list of hosts and its own index. Each line ends on all hosts before the next begins, but `check` runs beside the load.

```sh
F="scripts/fleet.sh hosts $INDEX"; W="workloads/tidewater.json --namespaces 32 --keep a"     # the target has 200, and load 1
$F stop
$F start
$F load warm $W --load 0.1 --duration 60s        # preloads, and lets namespaces move for their load
$F load faults $W --load 0.08 --duration 840s --watch-repair
$F check record --for 800s --rate 1000 --hot 4
$F varve audit --all
varve-lab merge --seconds */faults.json
```

Expiry, collection and re-coding have the timers of `varve dev`, and scrubbing and digests their defaults. `--repair-after` is 90 s. Stores and gateways have one core, and meta nodes two.
Each store holds 675,000 shards, as at the target. The machines were virtual and slow: in the earlier runs a round trip took 3 ms, and a commit of `slice.json` 1.6 times the CPU that it took on others that day. All are single runs.

**Three sizes side by side**, at d4dc4f7, with 7, 14 and 28 namespaces and three zones. Each ran five loads for 60 s, after a warm run. The last load gives each store its share of the target.
A cell has the commits a second, and then the p99 in ms of `small`, `hot` and `full-blocks`. Bold runs hold. No run had an election, a wrong answer or overdue upkeep.

| load, for each 25 servers | 3 meta, 8 gateways, 14 stores: 28 cores | 6, 16, 28: 56 cores | 12, 32, 56: 112 cores |
| --- | --- | --- | --- |
| 0.008 | **496: 43, 42, 45** | 998: 41, 43, 50 | 1,992: 45, 39, 76 |
| 0.014 | **870: 39, 36, 47** | 1,741: 41, 40, 74 | 3,491: 53, 44, 58 |
| 0.02 | 1,246: 68, 62, 100 | 2,488: 43, 42, 101 | 4,971: 52, 52, 57 |
| 0.027 | 1,681: 59, 57, 94 | **3,357: 43, 38, 46** | 6,730: 139, 57, 87 |
| 0.034 | 2,124: 46, 45, 66 | 4,243: 121, 45, 107 | 8,475: 154, 76, 112 |
| at that load: CPU, and messages, for a commit | 1.79 ms; 4.8 | 1.79 ms; 5.2 | 1.88 ms; 5.5 |

**The aim, that a server holds 80% as much at 100 as at 25, is missed**, since no load held at 100. Every size keeps up with 85 commits a second for each server, and a commit costs 5% more at 100 than at 25.
At these sizes `full-blocks` has only one to five jobs, so its publishes often wait for each other in the generator. The target gives it 34.

With 3,732 commits a second on the 100 servers, at 6b53838, a meta node was killed, a zone was cut off for a minute, and another meta node lost power. The checker recorded 297,791 calls at `--rate 1000`, and passed
with the list of faults. The worst seconds' p99 was 0.3, 7.6 and 0.8 s, and the backlog of the cut was gone after 12 s. With one zone of three away, stripes could not be written. An audit of 7.9 million blocks was clean, in 85 s.

**Earlier runs**, with a sixth of the data:

| meta, gateways, stores | cores | code | load | commits a second | for each server | p50, ms | p99 of `small`; `hot` | CPU a commit | messages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 6, 16 | 28 | near 97fc310 | 0.02 | 1,247 | 50 | 27 | 54; 52 | 3.6 ms | 7.6 |
| 3, 6, 16 | 28 | the same | 0.03 | 1,859 | 74 | 26 | 53; 52 | 2.9 ms | 6.1 |
| 12, 23, 66 | 113 | before homes took more gateways | 0.165 | 8,220 of 10,300 | 81 | seconds | saturated | 3.4 ms | 5.6 |
| 12, 25, 64 | 113 | 6cc08e5 | 0.1 | 6,235 | 62 | 25 | 240; 47 | 3.4 ms | 7.9 |
| 12, 25, 61 | 110 | the same, after the faults below | 0.03; 0.06 | 1,860; 3,741 | 19; 38 | 21; 29 | 63; 33 and 179; 40 | 6.3; 4.3 ms | 12.1; 8.9 |
| 12, 25, 61 | 110 | the same | 0.1; 0.13 | 5,028; 5,239 | 51; 53 | seconds | saturated | 3.9 ms | 9.1; 8.4 |

No load held. At load 0.1 namespaces moved during the first 20 s, and in the last 30 a second's p99 was about 43 ms.
In the runs after the faults they never stopped moving, which is since mended ([journal 69](69-a-hundred-machines.md)). The busiest home's leader is the limit. Preloading 4.8 million blocks took 3 min 14 s.

**Faults**, one at a time on the 101 servers, under 4,981 commits a second and the checker's 500 calls. No operation of the load failed or was wrong.

![each second's p99, and the packs that are short of a shard](269-faults-100.svg)

| fault | a second's p99: median; worst | full protection after |
| --- | --- | --- |
| none | 48; 114 ms | |
| the hot leader, which led the root too, is killed | 55; 528 ms | |
| a zone of 26 is cut off for a minute | 80; 2,408 ms. Commits stopped for 2 s, and had caught up after 8 | 1 s after its return |
| the root's leader loses power | 96; 655 ms | |
| three stores of one copyset are destroyed, two of them in one zone | 68; 1,319 ms | 12 minutes, for 1.5 million packs. Each leader repairs about 1,000 a second here |

- The checker recorded 401,522 calls, and found every answer right. Given the list of faults, it reported six breaches of "commits carry on", all in its own four hot namespaces.
  It had been given too low a `--rate` to leave those any work, and in none of the six gaps had more than one write been tried. The run was not repeated.
- An audit afterwards found 35 of 43 namespaces clean, with 8.3 million blocks and no shard missing. The other eight were refused a turn, for which `audit --all` now waits.
- Measured from outside during the repair, the median machine used 61% of its cores, and the busiest, gateways and leaders, 90 to 98%. That is about twice what the processes use. No process had more than 1.4 GiB.

## Sizing a cluster of 2 PB

| | measured | so for 2 PB and 60,000 commits a second (extrapolated) |
| --- | --- | --- |
| disks | 6+3 takes 1.5 times the bytes | 400 machines of 10 TB, which leaves a quarter free for repair and garbage |
| stores | 675,000 shards take 300 MiB, and 100 commits a second a third of a slow core | one core and 2 GiB is enough for small files. 64 MiB blocks take 7 s of CPU for each GiB, over gateway and stores |
| gateways | a slow core kept up with 330 requests a second of this mix, and earlier saturated at 700 | 230 such cores |
| meta nodes | a home of two slow cores keeps up with 2,100 commits a second over cold rows, and holds 1,700 at best. One hot namespace made 28,000 on faster ones | 40 homes, or 120 nodes of two cores and 4 GiB, that have no other role |
| repair | 1,000 to 2,500 packs a second for each leader, and 64 MiB/s for each store | a lost machine's 7.5 TB means reading 45 TB, in a cell of 36: about six hours at the default `--repair-budget` |

Nothing was measured with real 64 MiB blocks at this size, on hard disks, or on more than 101 servers. Faster cores should need a half or a third of the gateways and homes.

## Nodes and peers

[Cells](../docs/design/storage.md#cells) describes the mechanism. `make peers` repeats the first two tables, and `NODES=24` the small column. All figures are from one machine that had several times more work
than cores, so counts and CPU time mean more than latencies. Loopback has no cold paths: that links stay warm is tested, but what it gains has not been measured here.

**Real processes**, each with every role, one processor, TLS and the default timers. Figures are the median node's, with the worst node's in brackets. One run each.

| | 24 nodes | 200 nodes |
| --- | --- | --- |
| time to form, and CPU for it | 2.5 s; 0.18 s (0.46) | 17.5 s; 0.39 s (2.2) |
| idle, no namespaces: % of a core | 1.1 (1.2) | 1.2 (1.7) |
| links dialled; messages a second | 9 (16); 26 (32) | 51 (88); 33 (76) |
| idle, 200 namespaces that were written to: % of a core | 1.2 (1.4) | 1.4 (1.8) |
| links dialled; messages a second | 30 (31); 28 (33) | 91 (177); 37 (72) |
| idle, 5,000 namespaces: % of a core; MiB | | 1.7 (2.3); 141 (246) |
| a change of the map reaches all nodes | within 24 ms | within 175 ms, which is what it takes to ask them |
| creating one of the first 200 namespaces, ms | 11 (slowest 89) | 43 (slowest 771) |
| creating one near the 5,000th, ms | | 72 (slowest 392) |
| a zone is killed: all marked; all 200 namespaces have committed | 10.9 s; 11.2 s | 11.2 s; 11.4 s |
| its CPU for each node; changes of the map | 0.21 s (0.38); 27 | 0.23 s (1.0); 97 |
| all are killed and restarted: all marked; all have committed | 1.7 s; 2.2 s | 5.9 s; 6.9 s |
| its CPU for each node; changes of the map | 0.26 s (0.45); 43 | 0.42 s (1.3); 348 |

- A mark waits for `--down-after`, which is 10 s. The worst node's CPU bounds that of the root's leader.
- The idle nodes shared one disk, whose free space kept changing by an eighth. So each reported it about once in the 32 seconds that were measured, which is as often as a node may.
  That is the root's worst steady load, and it is within these figures. With the disk at rest, a node of 12 sent 17 messages a second and synced nothing.
- A node with every role keeps links to up to four cells. One with a single role has one or two, as a rule.
- **Missed:** on 200 nodes, more than a tenth of the first creations took over 200 ms, so the test failed. The likely cause is the shared disk and cores.
  On 72 nodes with their directories in memory, `varve ns create` took 31 ms, and the slowest of 100 took 84.

**On paper**: the real map and planner, with no network.

| | 1,000 nodes | 10,000 nodes |
| --- | --- | --- |
| a node's watchers, at most; hops for a change to reach all | 12; 6 | 14; 8 |
| each node, for a change of one node's record | 11 µs | 74 µs |
| and for a mark, which also changes the watchers (twice) | 0.11 ms | 1.4 ms |
| placing the first stripe after a change; any other | 0.24 ms; 0.6 µs | 1.4 ms; 0.4 µs |
| choosing a spare for repair | 8 µs | 8 µs |
| the root, choosing a newcomer's cell | 0.2 ms | 2.1 ms |
| the root's leader, a plan for 200 namespaces under the target's load | 2.0 ms | 18 ms |
| for 5,000 namespaces; with a zone away | 4.9 ms; 12 ms | 18 ms; 700 ms |

A node passes changes on at most 20 times a second, so a storm costs it a bounded number of messages. Load reports enter no log: 200 gateways send each of the root's voters 40 a second.

**The plan for `tidewater.json`**, 75,500 requests a second (`go test -v -run Tidewater ./internal/fleet/replicas`). Both hot namespaces end up alone in their homes, with 10,594 and 6,502 a second.

| meta nodes, stores, gateways | namespaces moved | the next busiest home | gateways used; the busiest | stores' load against the mean | cells; most for a home |
| --- | --- | --- | --- | --- | --- |
| 60, 400, 100 | 25 | 4,370 | 100; 815 | 0.81 to 1.19 | 11; 3 |
| 99, 400, 200 | 31 | 3,735 | 200; 426 | 0.73 to 1.28 | 11; 3 |
| 1,000 with every role | 13 | 3,735 | 276; 392 | 0.67 to 2.04 | 26; 2 |

In the last row the busiest store still has less to do than the mean one of 400. [Journal 74](74-what-grew-with-the-cluster.md) has the run before the fixes.

## What a failure costs

[repair](../docs/design/storage.md#repair) says how it works. Everything here was measured on one busy machine, so trust the counts and the processor times.

**Rows and entries.** One of 90 stores is lost, and has shards of a tenth of a namespace's packs.

| what | before | now | test, in `internal/metadata/namespace` unless named |
| --- | --- | --- | --- |
| counting what 3,000 packs need; the same for `status` or a drain | every pack | 104 rows: one for each node and each layout | `ALossIsCountedWithoutReadingPacksAndOnlyThoseInNeedAreRead` |
| the same at 150,000 packs, in ten layouts | 0.3 s, at 2.2 µs a pack | 0.1 ms | `BenchmarkFailure` |
| listing the 300 packs in need | every pack, for each rank | 1,206 rows | `ALossIsCounted…` |
| checking a crashed store that has 759 of 7,590 packs | every pack, twice | 2,320 rows, twice | `AnInventoryCheckReadsOnlyTheStoresPacksAndMissesNoneThatRepairMoves` |
| an idle namespace with nothing there | entries and scans | no entry, no scan | `OnlyTheNamespacesThatHaveShardsOnAFailedStoreLogAnything`, in `internal/upkeep/repair` |
| a busy one with nothing there | the same | no scan; by the code, one entry ahead of its next commit, and one more after a crash | `ANodeThatHoldsNothingOfANamespaceIsNoTroubleToIt` |
| stores that ask about all their shards again | all of them | none | `OnlyTheLossOfTwoOfItsReplicasHasANamespaceSwept`, in `internal/upkeep/collect` |
| rows in a small commit's life, batched; alone | 11.3; 29.3 | 12.0; 35.8 | `BenchmarkLife` |

```sh
go test ./internal/metadata/namespace -v -run 'ALossIsCounted|AnInventoryCheck'
go test ./internal/metadata/namespace -run '^$' -bench Failure -benchtime 1x -cpu 1
go test ./internal/metadata/namespace -run '^$' -bench Life -benchtime 20x -cpu 1
go test ./internal/upkeep/repair -run '^$' -bench 'Loss/6.3/replacement' -benchtime 1x -cpu 1
```

**Requests between namespaces and stores**, with no failure. Twelve nodes ran a quarter of `slice.json`, 520 commits a second, with a counter added for each kind of request. The last column
is arithmetic, for 60,000 commits a second, 400 stores, and 20 homes with one cell of 36 each.

| kind | goes | measured, a second | at the target, a second |
| --- | --- | --- | --- |
| lists of garbage, with the counts of ended leases | at most once a second from a follower's node to each store that has garbage of its namespaces | 83 | 1,440 |
| questions about shards | one step of a store's sweep; a lease whose count differs | 2.6 | 67, and those leases |
| re-coding | a request for each MiB, and its reads and writes | 16, with 64 reads | 300, with 3,900 reads and writes |
| entries that only open, renew or end a lease | they ride with commits | none | none while a namespace is busy |
| inventory checks | a request for 512 packs to each store that has some, once in `--scrub-every` | | 2, and more after an election |
| reports of faults | only for a fault | none | none |

That is 0.1 requests a commit at the target, of which 0.03 are for garbage. A home with several cells sends more lists, up to 200 a second from each node.

**Repair.** A stripe of 32 KiB costs all the nodes together 414 µs, where it cost 717, and the leader's applying goroutine 14 to 19 of those. These runs had 36 nodes of `varve dev` with
`--repair-after 90s`, one namespace of 150,000 packs of 4 KiB, and 280 commits a second (`varve-lab load --watch-repair`):

| fault | packs short | what repair did | p99 of a typical second, before; during |
| --- | --- | --- | --- |
| three stores of one copyset killed | 87,553 | the 21,000 that lacked two or more in about 9 s; the rest at 2,550 a second once the stores were written off | 20 to 30 ms; 17 to 21 ms during the first part |
| a zone of nine paused for a minute | 152,635 | 250 packs a second; two more batches after the zone was back | 15 to 30 ms; 15 to 55 ms. Commits stalled for 3 s at the cut, as gateways were paused too |

The first run lost two packs. They were young, and so three copies, on just the three stores that were killed. Only stripes survive three losses.

At the target a cell has 2.7 million packs. By the shares above, three destroyed stores leave 1.55 million short, and 370,000 of them by two or more. This is arithmetic:

| limit | packs a second | the 370,000 | all |
| --- | --- | --- | --- |
| 33 stores, before | 1,320 | 5 min | 20 min |
| 33 stores, now | 10,000 | 37 s | 2.6 min |
| two homes' leaders, now; this one binds | 5,000 | 75 s | 5.2 min |

Packs that lack one shard wait for `--repair-after` first. Twice the `--repair-budget` on the meta nodes lifts the last limit to the one before.

**Audit.** That namespace, with 1.35 million shards on 36 stores, took 4.2 s, and under 10 s of processor time on all nodes together. A leader runs two audits at once, so 200 such namespaces on
20 leaders should take under a minute with `varve audit --all --jobs 40`, and 14 minutes one after another. It asks only the stores of the namespace's cells, and holds two pages of 1,000 names for each.

## A full store, and a large namespace

```
go test -tags long -v -timeout 30m -run 'TestScaleAFullStore' ./test/long                            # 4 minutes, 5 GB
TMPDIR=/dev/shm go test -tags long -v -timeout 30m -run 'TestScaleANamespaceOfTenMillion' ./test/long   # 10 minutes, 10 GB
```

Both are part of `make scale-bench`. These are single runs on eight cores of an AMD EPYC machine that was busy with other work, so CPU times are more to be trusted than latencies.
The small machines of [journal 184](184-the-figures-on-32-cores.md#separate-machines) are two or three times slower. [Journal 80](80-a-full-store-and-a-large-namespace.md) has what was fixed, and the worse runs.

**One store with 675,000 shards** of 5,462 bytes, in a process with no other role. It restarts on one core, with none of its files in the page cache, and the time runs until a client has read from it.
Ranges are over four runs.

| | empty | full | limit |
| --- | --- | --- | --- |
| most memory | | 228 to 268 MiB | 2 GiB |
| restart after a clean stop | | 0.1 to 0.8 s | 10 s |
| restart after `kill -9`, with 110 MB just written | | 0.2 to 0.6 s | 10 s |
| CPU for a put | 12 to 21 µs | 20 to 31 µs | |
| for a get | 23 to 36 µs | 40 to 73 µs | |
| for an erasure | 11 to 16 µs | 19 to 45 µs | |
| for an idle second (the three runs since its fix) | 10 to 12 ms | 9 to 25 ms | 30 ms |

With 64 MiB blocks each shard is a file, and a start lists them all. With 675,000 empty files in memory standing in for those, that took 1.4 s of CPU. It was not tried on a disk.

**One namespace with 10 million files**, each a block of 16 bytes, a thousand to a pack: 2.1 GB on each replica. Meta nodes have two processors. The generator sends conditional commits to paths drawn evenly from
all, and 200 reads a second, throughout. The nodes' files were in memory, so syncs and reads of the disk cost next to nothing. A follower restarts on one core, and the time runs until it is within a second of the head.

| | 2,000 commits a second | 6,000 (`-large.rate 6000`) | limit |
| --- | --- | --- | --- |
| a follower's CPU for a commit, at 100,000 files | 44 µs | 43 µs | |
| at 10 million | 82 µs | 65 µs | |
| its reads of the tables, at 100,000 files and at 10 million | 0.1; 0.9 | 0.1; 0.9 | |
| p99 of a publish, at 100,000 files and at 10 million | 29 ms; 18 ms | 16 ms; 49 ms | |
| most memory of a replica | 1,224 MiB | 1,312 MiB | 2 GiB |
| sending it to a new replica, by one snapshot | 42 s | 49 s | |
| p99 meanwhile | 32 ms | 102 ms | |
| restart after a clean stop | 0.8 s | **12.7 s** | 10 s |
| restart after `kill -9` | 3.2 s | **11.7 s** | 10 s |

**At 6,000 a second both restarts miss.** The node served again at once, but other work left it only half of its core (6.8 and 7.0 s of CPU), and the load itself needs nearly that much while the caches are cold.
Between the two restarts the namespace also fell up to 5 s behind for 40 s. Other work on the same cores is the likely cause, but that was not shown.

A move is slower on a small machine, which gives it a fifth of its cores. From the 25 s or so of CPU that it costs the leader here, expect a minute on two such cores, and three on two slow ones.
