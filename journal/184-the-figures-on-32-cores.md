# 184. The figures on 32 cores

> **Superseded** by [entry 315](315-the-figures-a-fourth-time.md), which has later figures.

The question was what e70f86ef holds beside the release f68191e. Earlier runs had mostly been short, with a fifth of the data, and none had passed the tables' first write-back at 60 s.
These have all the data and every default: twelve new nodes and the generator on a virtual machine of 32 cores (AMD EPYC) and 128 GiB, by `scripts/main-job.sh`, each build with its own generator.

## Every run

In the order in which they ran, for 20 s and in memory unless the row says otherwise. No report shows a wrong answer or an election. The last six are from a second such machine.
The p99 is of `small` or `hot`. Costs are the servers', for a commit. "Holds" is the generator's verdict, which judges publishes and upkeep only.

| build | run | commits/s | p50; p99, ms | p99 of reads, copies, deletes | overdue, s | holds | µs | messages | allocations | generator, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f68191e | publish 1.2, `--rest 20s` | 11,820 | 14; 42 | 30, 82, 41 | 0.6 | yes | 1,719 | 5.51 | | |
| e70f86ef | publish 2.4, 300 s | no report | | | | | | | | |
| f68191e | hot 2 | 21,252 | 14; 55 | | 0.8 | no | 576 | 1.09 | | |
| e70f86ef | publish 2.4 | 23,465 | 22; 38 | 30, 58, 34 | 5.3 | no | 820 | 1.71 | 270 | 171 |
| e70f86ef | hot 4 | 42,013 | 16; 28 | | 0.7 | yes | 320 | 0.53 | 47 | 117 |
| f68191e | hot 2, `--rest 10s` | 21,287 | 14; 27 | | 1.9 | yes | 449 | 0.81 | | |
| e70f86ef | publish 2.4 | 23,454 | 23; 39 | 31, 60, 34 | 5.7 | no | 827 | 1.72 | 273 | 171 |
| e70f86ef | publish 1.45, on the disk | 13,863 | 627; 4,022 | 32, 3,721, 3,627 | 14.3 | no | 1,069 | 2.39 | 333 | 217 |
| e70f86ef | publish 2 | 19,589 | 22; 46 | 35, 69, 41 | 1.0 | yes | 977 | 1.92 | 284 | 197 |
| e70f86ef | hot 4 | 41,944 | 18; 31 | | 0.6 | yes | 346 | 0.54 | 48 | 125 |
| e70f86ef | publish 2 | 19,622 | 20; 32 | 26, 49.9, 30 | 5.6 | no | 917 | 2.04 | 295 | 186 |
| e70f86ef | publish 2 | 19,626 | 19; 31 | 25, 48, 29 | 4.8 | yes | 916 | 2.03 | 294 | 187 |
| e70f86ef | hot 4 | 41,974 | 17; 35 | | 0.9 | yes | 337 | 0.55 | 47 | 122 |
| e70f86ef | publish 1, on the disk | 9,779 | 21; 1,871 | 27, 1,535, 1,057 | 13.5 | no | 1,356 | 3.47 | 396 | 238 |

Earlier that day f68191e ran publish 1.2 three times without `--rest`, and the re-coding of the preload stalled it: 11,428, 11,682 and 11,781 a second; p99 7,750, 3,838 and 2,810 ms; 2,384, 2,179 and 2,007 µs; 6.0 to 6.2 messages.

**Five minutes at load 2.4 do not fit in 128 GiB.** Available memory, read every 45 s, was 89, 70, 54, 36, 19, 11 and 0 GiB. The timed part ended, and the generator was killed while it read back, before it wrote its report.
So it showed neither the tail across a write-back, nor how that memory divides between files and processes. After 20 s the files took 18 GiB, and the largest node 1.0.

**Load 2.4 was a wrong guess.** Load 3 had held for 10 s with a fifth of the data. With all of it, upkeep and copies miss before publishes do.
Upkeep ended about 5 s behind in four runs of five, at loads 2 and 2.4 alike, so the load may not be the cause. The five-minute run below points to the preload's backlog.

**Both runs on the disk stalled**, while their reads stayed quick. [Journal 138](138-what-a-store-pays-for.md) has a run that held 14,000, and the release has held 9,700.
The disk was not watched and the release was not run on it, so these runs do not tell a regression from a slow disk or the preload's backlog.

## The disk, beside the release

This section and the next two are of 6ba8f2c4, on two more such machines. Each is a single run, with no wrong answer, failed request or election.
Here publish 1 ran for 20 s, each pair in turn on one machine. The disk was sampled every 5 s.

| build | rest | commits/s | p50; p99, ms | p99 of reads, copies, deletes | overdue, s | holds | µs | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f68191e | 20 s | 9,793 | 19; 443 | 69, 1,631, 274 | 0.8 | no | 1,966 | 76 to 90 |
| 6ba8f2c4 | 20 s | 9,854 | 16; 26 | 18, 35, 23 | 1.0 | yes | 1,049 | 67 to 78 |
| f68191e | none | 8,007 | 5,120; 7,127 | 1,337, 9,019, 6,844 | 1.0 | no | 2,859 | 77 to 98 |
| 6ba8f2c4 | none | 9,727 | 57; 3,568 | 29, 2,376, 1,766 | 13.8 | no | 1,386 | 80 to 99 |

**Commits show no regression.** Without a rest both builds stall, on a saturated disk. Only the overdue upkeep is worse than the release's.
The release ran first, and its CPUs waited longer for the host: 20 and 23 s in all, against 1 and 8.

## Five minutes of the main job

Publish 2 in memory **held**: 19,651 a second, p50 20 and p99 44 ms, 0.68% late, upkeep 1.0 s behind, 1,007 µs a commit. The p99 of reads, copies and deletes was 34, 66 and 39 ms, so copies miss.
In 25 seconds the p99 was over 50 ms; the worst had 231, 178, 161, 115 and 109.

Sizes are in GiB. The timed part runs from 10 to 310 s, and the generator ends at 331. Processes count their anonymous memory. The last four columns are from `varve status`.

| s | available | nodes | generator | store folders | meta folders | stored | raw | reclaimable | behind, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 124.6 | 0.4 | 0 | 0 | 0.2 | 0 | 0 | 0 | 0 |
| 30 | 96.8 | 9.3 | 1.8 | 13.4 | 3.6 | 4.8 | 8.7 | 0.0 | 5 |
| 60 | 86.5 | 12.6 | 2.1 | 16.9 | 6.8 | 6.7 | 12.9 | 0.9 | 1 |
| 90 | 75.9 | 15.5 | 2.6 | 22.7 | 8.1 | 8.3 | 16.4 | 1.7 | 1 |
| 120 | 66.1 | 17.9 | 3.0 | 28.5 | 9.0 | 9.6 | 19.5 | 2.4 | 1 |
| 150 | 56.6 | 20.4 | 3.4 | 34.5 | 9.6 | 10.9 | 22.3 | 3.0 | 0 |
| 180 | 47.5 | 22.3 | 3.8 | 40.6 | 10.3 | 12.1 | 24.8 | 3.4 | 0 |
| 210 | 38.0 | 24.5 | 4.3 | 46.7 | 10.9 | 13.3 | 27.3 | 3.9 | 1 |
| 240 | 30.0 | 26.1 | 4.9 | 51.9 | 11.4 | 14.5 | 29.6 | 4.3 | 0 |
| 270 | 23.7 | 27.6 | 5.4 | 55.7 | 11.7 | 15.5 | 31.7 | 4.7 | 1 |
| 300 | 18.8 | 28.9 | 6.0 | 58.6 | 11.8 | 16.4 | 33.6 | 5.0 | 0 |
| 330 | 22.1 | 31.9 | 6.0 | 51.2 | 12.8 | 15.7 | 23.9 | 0.2 | 16 |
| 331 | 30.3 | 31.9 | 0 | 49.0 | 12.8 | 15.7 | 23.8 | 0.2 | 0 |
| 342 | 49.9 | 32.3 | 0 | 28.1 | 12.8 | 15.7 | 23.8 | 0.2 | 3 |

**The memory goes to live data, garbage and the nodes in like parts.** At 300 s the stores' folders held 25 GiB more than the raw bytes. That is about what `store/tidy.go` allows busy logs: half of their live bytes, and over 512 MiB each.
They gave back 30 GiB within 32 s of the load's end, during which one node was 16 s behind. The nodes' memory never stopped growing, and the largest reached 3.2 GiB. No heap profile was taken, so this does not tell caches from a leak.

**Upkeep's 5 s are a passing lag.** It was 5 s behind 20 s into the load, where the short runs end, and at most 1 s in every later sample under load. That fits the preload's backlog.

## Five minutes of a hot namespace

Hot 4 in memory **did not hold**, so the 42,000 of the short runs do not last. It averaged 34,405 a second, 33,211 of them in the hot namespace, with a p50 of 22 s and a p99 of 47 s.
A second's p99 was about 30 ms for the first 20 s, over 10 s before 40 s, and at its worst, 55 s, for the publishes of second 243. The neighbours' p99 was 21 ms, and upkeep ended 1.1 s behind.
A commit took 350 µs, the largest node 5.0 GiB, and 64 GiB were available afterwards. About half of the cores were idle. No profile was taken, and the cause is not known.

## A trial that gained nothing

At f383e164, load 3.5 for 30 s, three runs each in turn. None held, and no change was kept.

| | servers' µs a commit | median of small publishes, ms |
| --- | --- | --- |
| unchanged | 687, 673, 691 | 65, 52, 108 |
| gateways planned for 3,000 requests a core in place of 1,000 | 693, 671, 695 | 94, 83, 130 |
| that, and a fresh compiler profile | 703, 674, 682 | 98, 97, 94 |
| those, and a generator of 7 processors in place of 10 | 689, 664, 667 | 149, 124, 201 |

In the last, the generator took 163 µs a commit in place of about 200.

## The figures of earlier builds

This is what docs/performance.md said before these runs. Its "now" is an earlier build.

**One hot namespace carries its 10,000 commits a second on small machines, and 28,000 if pushed. Whether the slowest 1% stay within 50 ms depends on the machines. About half of the targets are still missed.**
All figures come from virtual machines whose hosts had other tenants, and whose speed drifted by a third within an hour. Trust the counts more than the tails.

### One machine of 32 cores

![p99 against commits a second](184-latency.svg)

Twelve nodes, runs of 35 s with a fifth of the data. The points at load 1 are medians of three runs that took turns with c3c69dd, the commit before the work on speed; the others are single runs.
The baseline is from [journal 13](13-the-baseline.md), on another day and without upkeep. [Journal 66](66-one-machine.md) has every run.

| at load 1 | commits a second | p99, ms (worst) | holds | CPU a commit | messages | syncs |
| --- | --- | --- | --- | --- | --- | --- |
| `publish.json`, c3c69dd | 7,295 | 8,102 (8,659) | 0 of 3 | 3,304 µs | | |
| `publish.json`, 0f0d50a | 9,747 | 40 (42) | 3 of 3 | 1,606 µs | 2.6 | 0.52 |
| `publish.json`, now | 9,734 | 38 (50) | 3 of 3 | 1,229 µs | 2.5 | 0.46 |
| `hot.json`, c3c69dd | 8,567 | 5,439 (5,951) | 0 of 3 | 1,671 µs | | |
| `hot.json`, 0f0d50a | 10,540 | 32 (32) | 3 of 3 | 670 µs | 0.76 | 0.31 |
| `hot.json`, now | 10,528 | 27 (27) | 3 of 3 | 523 µs | 0.76 | 0.30 |

The rows for now are from a busier host, on which the code of the rows above them took 1,517 and 714 µs, and `publish.json` did not hold. They are not in the picture.
[Journal 82](82-a-cheaper-commit.md) has those runs, and [cheap requests](../docs/design/commit.md#batches) what changed.

New clusters hold more than that for 30 s. These are medians of three, in turn with d31bf98 ([journal 90](90-tails-on-one-machine.md)). **Longer runs hold less**:
at 14,500 a second one of 65 s held, and those of 100 and 150 s did not, since the shared disk stalled.

| | commits a second | p99, ms (worst) | holds | CPU a commit | messages | syncs |
| --- | --- | --- | --- | --- | --- | --- |
| `publish.json --load 1.7`, d31bf98 | 16,347 | 48 (133) | 2 of 3 | 1,008 µs | 2.3 | 0.37 |
| the same, at 6b53838 | 16,338 | 44 (128) | 2 of 3 | 991 µs | 2.2 | 0.36 |
| `hot.json --load 2.6`, d31bf98 | 26,436 | 57 (62) | 1 of 3 | 416 µs | 0.53 | 0.18 |
| the same, at 6b53838 | 26,514 | 41 (51) | 2 of 3 | 389 µs | 0.54 | 0.19 |

```sh
bin/varve dev --dir $D &
bin/varve-lab load workloads/publish.json --config $D/cluster.json --data 0.2 --rest 9s --duration 35s
```

### Separate machines

Each host runs `scripts/fleet.sh`, as in [scale.md](../docs/scale.md#the-method). Runs up to 58cdba4 also had the scrubbing and the digests of `varve dev`, which are far more frequent than the defaults.

```sh
$F load hot workloads/hot.json --duration 300s --rest 12s
$F load slice workloads/slice.json --data 0.1 --load 2 --rest 10s
```

`--rest` keeps the re-coding of the preload out of the timed part. The generator has a machine of four to eight cores.

**`hot.json` for five minutes**, on three meta nodes of two cores, and nine gateways and thirteen stores of one. No run had an election or a wrong answer. A commit took 1.3 messages and 0.44 syncs.

| commit | machines | the hot namespace's commits a second | p99, ms | holds | CPU a commit |
| --- | --- | --- | --- | --- | --- |
| c3c69dd (45 s, less data, no TLS) | first set | 4,286 | 25,000 | no | 953 µs |
| 0e37ff8, before digests were slowed | first set | 10,349 | 54 | no | 589 µs |
| ae0ad27 | first set | 10,353 | 43 | yes | 574 µs |
| ae0ad27 | first set | 10,352 | 46 | yes | 564 µs |
| 58cdba4 | first set | 10,349 | 49 | yes | 604 µs |
| 58cdba4 | a slower set | 10,298 | 1,393 | no | 635 µs |
| d82af54 | a third set, with 13 gateways and 11 stores | 10,344 | 61 | no | 528 µs |
| d51c07d, with `GOGC=200` | the third | 10,334 | 77 | no | 534 µs |
| 8b414df, for 90 s, without huge pages | the third | 10,357 | 49 | yes | 541 µs |
| 146ef3d, three runs of 130 s | the third | 10,300 to 10,323 | 119, 88, 2,626 | no | 691 to 716 µs |
| 8075374, in turn with those | the third | 10,331 to 10,339 | 103, 55, 51 | no | 531 to 540 µs |
| d4dc4f7, with 11 gateways and 11 stores, two runs | a fourth set, in a slow half hour | 10,313; 10,289 | 92; 101 | no | 510; 523 µs |
| 6fc4541, two runs | the fourth, an hour later | 10,339; 10,340 | 46; 44 | yes | 470; 467 µs |

Since d4dc4f7 a commit takes 1.1 messages and 0.38 syncs. The results of three more runs on the fourth set were lost with the generator's machine.
No replica needed more than 1.4 GiB. At d234b6d and 58cdba4, by a mistake that is since mended, a lagging store was passed over after 100 ms and not 10.

**`slice.json --data 0.1`**, on 24 machines of one core with every role. Single runs of 45 to 60 s.

| commit | load | commits a second | p99 of `small`, ms | holds | CPU a commit | messages | syncs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c3c69dd (no TLS) | 1 | 2,045 | 147 | no | 3,250 µs | | |
| 0e37ff8 | 0.75 | 1,544 | 34 | yes | 3,203 µs | 11.5 | 3.7 |
| 0e37ff8 | 1 | 2,057 | 44 | yes | 2,571 µs | 9.0 | 2.8 |
| d234b6d | 1 | 2,057 | 66 | no | 2,614 µs | 9.8 | 3.2 |
| 0e37ff8 | 1.5 | 3,079 | 101 | no | 2,100 µs | 7.7 | 2.3 |
| 0e37ff8 | 2 | 4,100 | 225 | no | 1,782 µs | 7.1 | 2.2 |
| 8075374 | 1 | 2,058 | 42 | yes | 2,034 µs | 8.5 | 2.6 |
| 8075374 | 1.5 | 3,090 | 110 | no | 1,577 µs | 6.5 | 2.0 |
| 8075374 | 2 | 4,092 | 146 | no | 1,412 µs | 6.0 | 1.7 |
| 258f065, median of eight, on slow machines | 2 | 4,082 | 208 (worst 281) | none | 1,554 µs | 6.2 | 1.7 |
| d4dc4f7, in turn with those ([journal 89](89-a-leader-of-one-core.md)) | 2 | 4,088 | 102 (worst 234) | none | 1,427 µs | 4.9 | 1.3 |

Before d4dc4f7 it did better if nine of the machines were only meta nodes, and the other 15 gateways and stores ([journal 68](68-slice-on-small-machines.md)):

| machines | load | runs | p99 of `small`, ms | holds | CPU a commit |
| --- | --- | --- | --- | --- | --- |
| one set, 40 s | 2 | 1 | 36 | yes | 1,362 µs |
| another, with small differences of build and settings | 2 | 9 | 50, 51, 61, 69, 104, 106, 156, 259, 621 | none | 1,357 to 1,570 µs |
| the same | 1; 1.2; 1.5 | 1 each | 37; 42; 44 | yes; yes; no, for `full-blocks` | 1,903; 1,785; 1,588 µs |

### The targets

| | target | result | what we would try next |
| --- | --- | --- | --- |
| 1 | the hot namespace holds 10,000 a second for five minutes | **met on two sets of machines**: three runs of three, and the last two of four. Missed on two others, and whenever the hosts were slow | applying less, so that the leader has more slack; surveys on a follower |
| 2 | `slice.json` holds at load 2 | **missed**. It has held twice on quick machines, once with roles apart and once in a trial of journal 89. On slow ones 3 to 13% are late, half as many as before. Load 1 holds. A leader of one core is the limit, half of it in the network | a leader that stores no stripes; one gateway for a light namespace |
| 3 | under three times the load, 90% of the best rate commits, and the neighbours hold | **partly**: 28,300 of 31,500 a second commit, with no election and no need to refuse. Neighbours on a triple of their own have a p99 of 75 ms, with 2.2% late. Four seconds later the usual load had 67 ms | gateways of their own for the neighbours |
| | the same beside uploads that are abandoned | **missed**: staging stops at its cap, and 10,300 a second commit. While 96 MiB a second come in, the neighbours' p99 is 78 ms (at worst 90), where it was 234. A refusal takes 23 ms, since it is a round of the log | keeping bulk off a hot home's gateways; refusing on the last answer |
| 4 | ten times etcd, at 500 µs a commit | **missed**: about 1,000 µs at 16,300 a second. By searches that were cut short, at least 6.9 times etcd on `publish.json` (14,024 against 2,047) and 5.7 times on `hot.json` (14,569 against 2,566; 22,067 failed). The disk that the nodes share is 90% busy, and stalls once Pebble compacts and removes files ([journal 90](90-tails-on-one-machine.md)) | pacing those removals; a disk for each node |
| 5 | commits resume within 1 s of the leader's death, and 2 s of its silence | **met**: 0.4 s three times, and 1.5 s twice, with no error. Neighbours on another triple stayed under 40 ms; those on the same one wait as long. A leader that came back was once handed its group too soon, for a stall of 4 s, which is mended | |
| 6 | a store or a gateway that fails costs little | **met** in one run at load 1.2, in which nodes that were gateway and store were killed, paused, and slowed by 100 ms. No second's p99 was over 98 ms, and the run held | |
| 7 | fresh reads of an overloaded namespace under 100 ms, and the others hold | reads **met**: under `contended.json`, with 25,000 commits and 21,000 conflicts a second, the p99 is 84 ms (at worst 92), where it was 132. The neighbours **miss**, as before: 10 to 16% of their publishes are late over 60 s ([journal 91](91-reads-beside-overload.md)) | storing no bytes for a publish that is bound to conflict |
| 8 | 64 MiB blocks: 1.25 times MinIO's writes, and its reads | reads **level**: 1.25 times, at worst 0.86, for the same CPU. Writes **missed** at 1.10, at worst 0.85, or 0.90 through S3; on a crowded machine ([journal 81](81-large-blocks-again.md)). `bulk.json` **does not hold**: its bystanders' p99 is 70 to 190 ms | a limit on the CPU of large reads; a disk for each node |
| 9 | 64 KiB through S3: 10 times MinIO's PUTs, 3 times its GETs | **met** by the median, on six crowded cores: PUTs 14.9 times, at worst 8.7; GETs 7.7 times, at worst 5.9 | |
| 10 | replicas of one core keep up with 10,000 a second | **missed**: 8,832 (at worst 8,461), where the bare model kept up with a p99 of 67 ms. On quick machines 10,269, with a p99 of 355. Applying is 57% of the leader's process ([journal 89](89-a-leader-of-one-core.md)) | fewer rows for each commit |

Under `slice.json` at load 0.75, seven of the 24 machines lost power, three and then four at a time. All 130,029 files read back right, and every audit was clean.
