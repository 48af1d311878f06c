# 205. Stripes at once, for imports and large batches

**The problem.** A small file was written as three copies, read, written as a stripe, and read back: 4.5 bytes written for 1.5 kept. After a workload's preload all its copies fell due together.
Upkeep was then 5 s behind, and on one disk commits stalled for seconds ([journal 184](184-the-figures-on-32-cores.md)). No pacer can mend that: 2.6 GB must be re-coded within a few seconds of falling due, or they are overdue.
The pacer's spare batch does see the disks, since it rests in proportion to the time that it took. Its rate must not, or it would fall behind.

**The root.** An import's packs are full. Re-coding made the same packs of them again, in another scheme.

## The choice

A pack that would be no runt (64 KiB, or half the block size) is offered to the writer with the stripe that re-coding would make. The gate always took a pack that is stronger than asked, so no rule changed.

| when | why not otherwise |
| --- | --- |
| the upload has 1 MiB, or the batch has several publishes to the namespace | a lone publish would wait for nine stores. The first threshold was 256 KiB, which took in a publish of ten files |
| such packs have 64 KiB together | six more stores cost twelve messages |
| a stripe survives a zone if copies do | the gate would refuse it |

A stripe needs more stores, and copies must not become less available for it. So it is only tried. If a shard is late and has no substitute, the pack is written as copies, under sends that the stripe has not used.
The same holds later: a transaction whose stripes are degraded, with too few stores for new ones, has them mended into four copies, which join the queue for re-coding.

## Imports, by themselves

One build with a switch. Twelve nodes on 16 cores and one disk, which other work used too; `publish.json --load 0.6 --data 0.25` for 18 s, one run each.

| | re-coded, MB | erased, MB | p99 of publishes, ms | µs a commit |
| --- | --- | --- | --- | --- |
| copies | 842 | 2,142 | 35 | 1,079 |
| stripes | 324 | 535 | 28 | 1,101 |

What is still re-coded is about what the timed part's first 8 s wrote. Both runs held, so this quarter of the preload did not bring the stall back. **The whole preload on one disk was not run here.**

## Batches, by themselves

[Journal 59](59-stripes-from-the-start.md) had set this aside, because no workload that held had batches large enough. At four times the rate they are. 16 cores beside other work, data in memory, one run each:

| run | batches as | commits/s | µs a commit | messages; syncs | re-coded, MB | p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| hot 3, 36 s | copies | 24,237 | 407 | 0.50; 0.15 | 1,673 | 1,335; 6,406 |
| | stripes | 27,605 | 350 | 0.66; 0.25 | 214 | 49; 1,579 |
| publish 1.3, 40 s | copies | 12,659 | 684 | 2.51; 0.56 | 1,741 | 13; 36 |
| | stripes | 12,544 | 746 | 2.45; 0.57 | 1,527 | 16; 119 |

In the fourth run leaders handed over four times, and work that had become less took longer, so the machine was probably disturbed. Two profiles at publish 1.4 had 98.2 s of CPU with copies, and 92.9 with stripes.
A pair at publish 1.8 says nothing: beside a test suite the servers used under 3 cores, and carried 787 commits a second with copies and 1,842 with stripes.
On 32 quiet cores, publish 3.2 for 60 s took 1,522 and 1,520 s of CPU, generator and preload included; a crash of the generator lost both reports. Hot 4 held there with stripes: 40,683 a second, 242 µs, p99 28 ms.

So on the main job's mix **no gain in CPU is shown**: few of its packs are large, and they pay for more stores. It is kept for the hot namespace, and for the bytes, of which a striped one writes a third.
The share grows with the batches, so a cluster that is short of CPU or disk does less. In one such run, with 20 namespaces, 446 MiB were re-coded in place of 1,273.

## Set aside

**Every pack as a stripe.** A pack of 5 KB would have shards of 870 bytes, a read would ask four stores, and the runts would have to be gathered later all the same.
