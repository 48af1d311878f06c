# 81. Large blocks and small objects, a second time

[Journal 65](65-bytes-against-minio.md) left three aims missed: writes of 64 MiB blocks at 1.25 times MinIO's, reads at its rate, and 64 KiB PUTs at 10 times. Nor did `bulk.json` hold.

## Beside MinIO

The commands and MinIO's build are those of journal 65: nine processes each, 6+3, TLS everywhere. Servers had 6 cores and the generator 2, **all shared with other work** at a load average of 33 to 170.
Runs alternated, took 4 s, and each had a new cluster. The median is in bold. No answer was wrong or refused.

| work | system | rate | against MinIO: median, worst | server CPU |
| --- | --- | --- | --- | --- |
| `blocks-in`, MiB/s | MinIO | **624**, 704, 624 | | 6.9, 7.4, **7.4** s/GiB |
| | Varve | **688**, 816, 528 | 1.10, 0.85 | **6.9**, 6.5, 8.8 |
| | through S3 | **560**, 704, 560 | 0.90, 0.90 | **7.5**, 6.9, 8.0 |
| `blocks-out`, MiB/s | MinIO | 1,312, **944**, 816 | | 2.87, **3.36**, 3.43 s/GiB |
| | Varve | 1,232, **1,184**, 816 | 1.25, 0.86 | 3.10, **3.18**, 3.37 |
| | through S3 | **1,184**, 1,984, 960 | 1.25, 1.02 | **2.97**, 2.49, 3.43 |
| `objects-in`, a second | MinIO | 146, 260, **201** | | **23.6**, 19.3, 24.4 ms |
| | through S3 | 1,743, **3,004**, 3,254 | 14.9, 8.7 | 1.87, 1.41, **1.51** |
| `objects-out`, a second | MinIO | 1,050, **1,483**, 1,546 | | 5.70, **4.00**, 3.85 ms |
| | through S3 | 8,716, 11,704, **11,427** | 7.7, 5.9 | 0.60, 0.46, **0.47** |

By CPU, which the crowd moves less, reads and writes of blocks are now level with MinIO's, and a PUT costs a fifteenth. So read the 1.25 as "level". Both write about 1.6 bytes for each byte of a block.

Unless it says otherwise, what follows is from a quiet machine of 32 cores that had no MinIO. They are single runs of 5 to 20 s, and such machines differ.

## Reads: a hash for each slice

SHA-256 was a fifth of a read's CPU, and nothing could be sent until it was done.

| option | |
| --- | --- |
| Trust the shards' CRCs | On paper only. It would miss a shard that is wrong under sound checksums, which a read has always found. |
| BLAKE3 for each slice | On paper only. It costs several times XXH3, and guards against forgers, while nodes are not malicious. |
| **XXH3 of 128 bits for each 2 MiB, in the block's row** | Chosen. 2.5% of a read's CPU, and 512 bytes for a full block, in its row and again in its pack's list. |

On the shared machine CPU fell from 3.5 and 3.9 s/GiB to 2.7 and 3.1. On 24 quiet cores reads reach 4,600 MiB/s, whether 3, 6 or 12 slices are on their way.
What is left is TLS's cipher (24%), its copies (11%) and the kernel's copies and pages (17%).

The first version sent its first slice at once. A fault test then found that a block with four lost shards gave `curl` a broken body, and not `damaged`. Hence the byte that is read from each shard first.

## Writes: past the page cache, when nothing small waits

A plain program with twelve writers showed what the disk allows. A small sync waits for whatever is queued.

| each write | MiB/s | CPU, s/GiB | a small sync: median, p99, ms |
| --- | --- | --- | --- |
| 1 MiB through the cache, as before | 1,769 | 0.4 to 1.7 | 12, 44 |
| 1 MiB, direct | 2,097 | 0.11 | 11, 27 |
| 4 MiB, direct, from huge pages | 2,878 | 0.05 | 45, 74 |
| 256 KiB through the cache, each waited for | 1,392 | 1.7 | 1.5, 5.4 |

That was on the shared machine. No one size serves both aims, so a store has two ways, and chooses by whether small shards have come lately.
`blocks-in` went from 742 MiB/s through the cache to 1,100 to 1,380 direct. The disk then takes 1,750 to 2,100 MiB/s, and is the limit. MinIO writes directly too, and as many bytes.
With few cores, a quarter of a short run's CPU is the first touch of the gateways' buffers; SHA-256 is 9%, the cipher 12%, and copies 12%.

Journal 65 dropped direct writes because `bulk.json` then read every fresh block from the disk. That is still so (readers 890 to 1,090 MiB/s against 2,600 to 3,200), which is why they are used only alone.
**So a cluster that always has small commits never writes directly**, and `blocks-in` says little about it.

Sending a block while it arrives was not built. With eight writers the disk is busy already, so it would help only a single stream.

## The bystanders: better, and still missed

| beside small shards, a store | writers, MiB/s | readers | bystanders: median, p99, ms |
| --- | --- | --- | --- |
| writes 1 MiB at a time, directly | 717 | 806 | 159, 403 |
| 256 KiB at a time, directly | 563 | 1,216 | 27, 79 |
| the same, and its reads take no turns | 512 | 2,765 | 35, 109 |
| 1 MiB through the cache, and rests 7 times what it queued (**kept**) | 640, 538, 480, 305 | 2,016, 2,246, 2,070, 1,526 | 12, 70; 18, 73; 22, 106; 32, 192 |
| rests 3 times, from the start | 619 | 2,976 | 20, 86 |
| rests 15 times, from the start | 341 | 3,029 | 13, 66 |
| as kept, and hashing, coding and sending sleep each millisecond | 691 | 3,072 | 16, 61 |
| as kept, and two slices ahead | 704 | 2,496 | 12, 59 |
| as kept, and every node may use all cores | 589 | 3,021 | 15, 62 |

The first three rows have no rests, and "from the start" is before any small shard has come. The last two runs of the kept design had a busy host. Two variants held for 6 s, at 49 and 50 ms; no longer run did. Mostly the second to fifth seconds have a p99 of 20 to 50 ms, and later ones 50 to 100.
Two things change then. The readers find all in the cache, and fill the cores. And garbage is removed, which this file system follows with discards: a bare sync's worst rose from 15 ms to 30.
Without removals the p99 was still 65 and 83. A store now rests after a removal too, **which was not measured**.

## Small objects

| | PUTs a second | the disk wrote, for each byte | GETs a second |
| --- | --- | --- | --- |
| before | 4,356 | 6.4 | |
| **no zeros ahead of writes that average 64 KiB** | 5,209, 5,825, 5,273 | 3.1 | 23,680 |
| and a batch of 256 KiB waits for no beat | 6,268 | 3.1 | |
| or is written as stripes (f1e611a, removed in 77376e3) | 6,990 | 1.7 | 16,969, with all of them striped |

Stripes lost: a GET then asks up to six stores, and the stripes stay small for good. The early batch was within the noise, and cost a tenth more CPU.

## A resumable `put`

It kept one block in flight, and waited until that was stored before it sent the next. Now a gateway says `102` when a piece has arrived, and finishes it even if the client dies, so only bytes on the wire can be lost.
A repeat may overtake that work, so it sends its blocks last first, and asks again before each piece. Killed half-way through 80 MiB, the repeat moved 50 to 55%, as before.
512 MiB on the shared machine, three alternating runs: 1.59, 1.64 and 1.45 s before; 0.94, 0.84 and 0.82 now; 0.70, 0.66 and 0.72 with `--send-all`, which does not hash first.

## To try next

1. For the bystanders: the three variants above together, each of which gave about 60 ms; and a limit on the CPU that large reads may take while small commits wait.
2. A disk for each node. Both the ratio of writes and the bystanders are then another question.
3. For reads, TLS in the kernel with `sendfile`. It would drop most copies, and this kernel lacks it.
