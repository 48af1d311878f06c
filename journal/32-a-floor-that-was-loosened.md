# A floor that was loosened, and put back

A run of the promise check proves nothing about collection unless collection ran during the faults. So it has a floor: the shards of
acknowledged uploads, less all that the disks hold as the load stops, must come to 20 MiB.

## What went wrong

One run (seed 2 at 4e6153f, on a machine with a load average of 500) read −84 MiB. It had no breach, 18,352 shards were seen to go during its
faults, and its 201 MB of garbage were gone 14 s later. We blamed the measure, and let a second figure meet the floor: the bytes seen to leave the
disks during faults (bb7656c), later capped by what the rows had let go of (686a06e). The limit was still 20, so it looked as strict.

An independent reader refused it, rightly. Shards that upkeep moves, and those of failed uploads, are seen to leave too. They could have met the floor
while every expired upload stayed on the disks.

## What the numbers showed

With the first measure back, and no change to the system or the workload, in MiB:

| seed | cores | erased (the floor is 20) | released by the rows | seen to go |
| --- | --- | --- | --- | --- |
| 1 | 32, shared | 217 | 373 | 301 |
| 1 | 32, shared | 232 | 414 | 376 |
| 2 | 32, shared | 303 | 425 | 427 |
| 1 | 4 | 156 | 186 | 172 |
| 2 | 8, beside 24 busy loops | 153 | 170 | 188 |
| 1 | 2 | 148 | 156 | 150 |

The least is over seven times the floor. The run on two cores failed all the same, as inconclusive by another floor: it made 24 diffs, and 30 are needed.

The −84 did not come back, and its record was not kept, so its cause is not known. The measure does err low: it subtracts the garbage of failed
uploads and of upkeep, which it never added. But that can only fail a good run, and we could not show that it does.

## What it is now

The floor is the first one again, and the other two figures are only printed. Seven doctored records pin it down. Two of them fail with the checker of 686a06e,
and five without its cap. Following each shard from its upload through expiry to its erasure was considered only on paper. If the figure
falls short again, keep the record, and suspect the collector first.

## Two more changes to tests

**Rot that nobody had found yet.** One of 24 recorded runs failed (seed 7302), on `clean-audit`, with no wrong answer. Its last fault had flipped bits in a store that is scrubbed every 8 s. Five seconds later the cluster knew of no
damage, so the run went on to its audits at rest, and those met a shard that scrubbing had just found; it was rebuilt 3.7 s later. The test took "whole as far as is known" for "whole". The first verdict on healing stands as it was, and the
fault now also waits for whole passes of the scrub, which a new counter shows, and for the cluster to be whole again. That makes the run about 20 s longer, under the same load.

**Further runs of the ordeal's load.** When a test outlasts its load, runs of 15 s follow, each with 200 namespaces of its own. With the full preload one test had over 11,000 namespaces after 25 minutes, every step took longer than the last, and we
stopped it before it met the cluster's limit of 15,000. Those runs are now stretched like the first; nothing changes for `make test`. The test then passed in 14 minutes.
