# 252. Large blocks, a fourth time

**The problem.** A GiB of 64 MiB blocks takes the servers 6.0 s of CPU on its way in and 3.7 on its way out. The targets are 5.5 and 2.4. **Both are still missed.**

**The roofline.** Go's AES-GCM takes about 0.33 s a GiB here. A write has four passes of it and one of SHA-256, and a read three. With the kernel's copies, that is about 2.6 s in and 1.6 out.

## What was changed

In a profile of writes, 9% was the kernel's switching to a thread that had slept. The Go client left uploads to `net/http`, whose TLS makes a system call for each 16 KiB, so the gateway was woken as often.
The nodes had long sent 128 KiB at a time. That code moved to `base/socket`, and the client uses it too.

| s of CPU a GiB | servers, before | after | generator, before | after |
| --- | --- | --- | --- | --- |
| 16 cores, in memory, 6 s, the same servers | 6.36; 6.97 | 6.14; 6.41 | 1.37; 1.39 | 1.20; 1.21 |
| 32 cores, on the disk, 10 s, a new machine's first runs | 7.06 | 6.89 | 1.88 | 1.62 |
| reads on that machine, which this does not touch | 3.90 | 3.92 | 1.17 | 1.20 |

So the client saves an eighth, and the servers 2 to 8%, which is within the noise of one pair. We had expected all of the 9%.
`bulk.json` then ran once for 12 s, and **did not hold**: its bystanders had a p99 of 57 ms. Earlier builds had 48 to 58, on other machines.

## What binds them

| share of the servers' CPU | in, in memory | out |
| --- | --- | --- |
| the cipher | 18% | 26% |
| SHA-256, XXH3, coding and CRC32C | 20% | 2% |
| copies in Go, most of them the first touch of a line | 10% | 10% |
| sockets, files and Go's scheduler | 36% | most of the rest |

Nothing that is left in a read is large enough. It reaches its target only if the client fetches each shard from the node that has it ([210](210-large-blocks-a-third-time.md)).
That was not built, since it does nothing for a cluster whose gateways and stores are separate machines.
