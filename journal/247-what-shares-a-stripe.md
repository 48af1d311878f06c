# 247. What shares a stripe

## Stripes beyond the block size: built, and removed

Small blocks are gathered up to 1 MiB, or the block size if that is less. The workloads' 32 KiB make stripes of twelve files, so most of upkeep's rows and shards come from that bound.

The commit "Gather small blocks into packs of one size, whatever the block size" lifted it. A model of five minutes at 40,000 a second gave:

| files in a stripe | stripes made | bytes that compaction copies | dead, GiB |
| --- | --- | --- | --- |
| 12 | 1,890,000 | 9.7% | 3.7 |
| 48 | 494,000 | 10.5% | 4.5 |
| 200 | 149,000 | 13.6% | 4.1 |

At load 1.8, together with [journal 246](246-a-stores-cache-misses.md), erase orders fell from 0.74% of the CPU to 0.25, and sending puts from 5.1 to 3.8.

**That cannot count.** We had taken the bound for an accident. But the workloads define their block size as that bound too, so as to keep the number of shards that 2 PB would have.
To lift it eases the workload. "Gather small blocks up to the block size again" removed it, and no published figure is of a build that had it. With the usual block size it changed nothing.

## New paths behind overwrites

At 40,000 a second 70% of the small bytes are stripes at once, and so pass by [re-coding's sorting](207-sorting-by-life.md). A fifth of each such stripe never dies, so each must be compacted.
In the model, with copies that keep their blocks alive:

| bytes in mixed stripes | compaction copies | dead, GiB |
| --- | --- | --- |
| 70% | 21.0% | 6.1 |
| 30% | 14.8% | 6.2 |
| none | 10.8% | 5.5 |

A gateway does not know what a put overwrites, unless its condition says that the path is absent. It now lays the blocks of those puts last, where a namespace's batch takes several packs. That makes no pack more.
Its gain was not measured on a cluster. A pack of their own would have sorted the smaller batches too, for a row and three shards in nearly every entry.
