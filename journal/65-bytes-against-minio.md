# Large blocks and small objects, beside MinIO

The aims: 64 MiB blocks at 6+3 written at 1.25 times MinIO's rate and read at least at its rate, while the bystanders of `bulk.json` hold; and
64 KiB objects through S3 at 10 times its PUT rate and 3 times its GET rate. **Only the last was shown.**

## How it was measured

Each system ran as nine processes on the same 16 cores, with TLS to clients and between nodes, on one ext4 disk. The generator had 8 other cores.
**The machine was heavily shared**: its load average was 110 to 240, and others wrote to the same disk. A server got 2 to 11 of its 16 cores. So rates
vary by a factor of two or three, and say little. CPU time, read from `/proc` for the timed part, is steadier. Runs alternated, each on a new cluster.
They were short, so Varve's figures include first touching its buffers, and none includes re-coding.

MinIO was built from commit 7aac2a2c, without its start-up check that refuses loopback addresses in a container. For `i` from 0 to 8:

```
MINIO_CI_CD=1 MINIO_STORAGE_CLASS_STANDARD=EC:3 MINIO_API_REQUESTS_MAX=1000 \
  minio server --certs-dir CERTS --address 127.0.0.1:1240$i https://127.0.0.1:12400/DIR/0 … https://127.0.0.1:12408/DIR/8
varve dev --dir DIR --port 12400 --nodes 9 -- --small-cluster 12          # nine nodes, and yet 6+3

varve-lab load workloads/blocks-in.json --duration 4 --config DIR/cluster.json
varve-lab load workloads/blocks-in.json --duration 4 --target s3 --endpoint https://127.0.0.1:12400,…   # all nine
```

S3 takes `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `SSL_CERT_FILE`. `blocks-out.json` ran for 10 s, and the objects for 5 s.

## Results

Three runs in order, with the median in bold. Blocks are at f83e4b1, and objects just before it. No answer was wrong, and none was refused.

| work | system | rate | against MinIO | server CPU |
| --- | --- | --- | --- | --- |
| `blocks-in`, MiB/s | MinIO | **720**, 944, 720 | | 8.1, **7.4**, 7.2 s/GiB |
| | Varve | **560**, 992, 560 | 0.78 | 9.4, 6.9, **7.1** |
| | Varve through S3 | **688**, 576, 720 | 0.96 | 8.5, 8.0, **8.1** |
| `blocks-out`, MiB/s | MinIO | **1,510**, 1,018, 1,818 | | 2.40, 2.45, **2.42** s/GiB |
| | Varve | **787**, 640, 1,485 | 0.52 | **3.75**, 3.95, 3.52 |
| | Varve through S3 | **1,024**, 915, 1,037 | 0.68 | 3.35, **3.27**, 3.23 |
| `objects-in`, a second | MinIO | **464**, 496, 292 | | 17.1, **17.6**, 21.7 ms each |
| | Varve through S3 | 2,302, 3,268, **2,645** | 5.7 | **1.71**, 1.52, 1.73 |
| `objects-out`, a second | MinIO | 1,191, 2,897, **1,450** | | **4.46**, 3.85, 4.66 ms each |
| | Varve through S3 | 5,680, 13,913, **8,139** | 5.6 | **0.64**, 0.58, 0.65 |

An earlier, shorter set of blocks had medians of 811, 576 and 384 MiB/s in, and 1,152, 640 and 1,062 out, in the table's order. The load average was never below 70. Near that,
single runs had Varve reading 3,040 MiB/s against 2,624, and writing up to 1,408, while MinIO wrote 620 to 640. That is a reason to measure again on a quiet machine, and no result.

`bulk.json --data 0.25 --duration 4`, on twelve nodes, never held. "Before" is an earlier main, so it also lacks other work.

| bystanders, ms | median | p99 |
| --- | --- | --- |
| before | 754, 101, **360** | 1,564, 379, **998** |
| after | 63, **78**, 195 | 209, **401**, 463 |

## Why

**Writes wait for the disk.** Both systems write 1.5 bytes for each, and the disk was mostly 70 to 100% busy under either. A plain program got 1,200 to 2,500 MiB/s from it, which
allows 800 to 1,650. On one disk, 1.25 times needs MinIO to leave a fifth of it unused, and it does not. About half of Varve's CPU is the kernel's, and most of that is new pages.

**Reads pay for SHA-256.** It is 24% of their CPU, about 0.85 s/GiB, which is the whole gap through S3. MinIO checks with a much faster hash, piece by piece, and sends as it goes. Varve
sends nothing before the block's hash is right. TLS and its copies are another 25%, and the kernel's copies 12%.

**Small PUTs** take a tenth of MinIO's CPU, but put at least six times their size on the disk: three copies, into a log that is first filled with zeros. At 2,000 MiB/s that allows 5,000 a second.
Their profile is flat: copies 9%, zeros for the log 7%, MD5 6%, and the S3 library's own work under 5%.

## What changed

- SHA-256, and S3's MD5, run beside the receiving of a block. On a read the hash follows what has arrived in order: all of a copy, but only the first shard of a stripe.
- Shards are sent from the gateway's buffer in pieces of 512 KiB. They were copied through 32 KiB, with a system call for each.
- A store lets one large upload at a time wait for the disk, the oldest first. Eight could before, so up to 96 MiB lay ahead of a small sync on a disk that twelve stores share.
- A small read starts no goroutine, and its bytes are not copied to be decoded. Nor are those of a small write. Frames of over 64 KiB come from a pool.
  A GET's CPU did not measurably change (0.65 and 0.64 ms). A PUT's went from 2.0 to 1.7 ms, over a stretch with other changes too.

The first two were not measured apart from the rest, since their gain is in latency, which this machine hides.

## What lost

| | for | against |
| --- | --- | --- |
| Writing past the page cache (eb13f65, removed in c37e83f) | writes alone took 6.4 and 6.1 s/GiB, against 9.0 and 9.8 | no higher rate. In `bulk.json` every fresh block is then read from the disk: bystanders' median 387 ms against 45, writers 480 MiB/s against 800 (one run each) |
| Huge pages for buffers (5b78a34, in the results above, and then removed) | writes alone: 2.7 and 2.6 s/GiB in the kernel, against 3.1 and 2.9 | `bulk.json`: 3.9 and 4.4, against 2.3 and 3.0. We guess that they are mostly memory that the host has to supply anew |
| Holding the turn until a MiB is on the disk | the shortest queue, on paper | 683 and 448 MiB/s against 1,408 and 405; bystanders no better |
| No zeros in the log while writes are large | the machine's disk wrote 825 and 964 MiB/s, against 1,386 and 1,411 | no higher rate while CPU was short: 1,822 and 1,816 against 2,275 and 1,860 |

Set aside on paper: sending a block's bytes once their checksums pass, and holding back only its end until the SHA-256 does. A client that resumes asks for the rest as a range, and would keep the wrong bytes.

## To try next

1. Measure again on a quiet machine, and with a disk for each node.
2. For PUTs, the log without zeros, and [stripes from the start](59-stripes-from-the-start.md). Together they would write 1.5 times the bytes, and not 6.
3. For reads, a fast, strong hash for each 2 MiB, made by the writer and kept in the block's row. A gateway could then send as it goes. It changes a stored format, and what a read promises.
4. For writes, sending each data shard as soon as it has arrived. It needs the size in advance, and a write whose timers allow for a slow sender.
