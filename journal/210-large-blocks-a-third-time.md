# 210. Large blocks, a third time

**The problem.** A GiB of 64 MiB blocks took the servers 8.7 s of CPU on its way in and 3.6 on its way out. The targets are 5.5 and 2.4, which is a third less. **Both are missed.**

## Where a byte goes

Shares of the servers' CPU before these changes, from `perf` on `blocks-in.json` and `blocks-out.json`: twelve nodes on 16 cores of a crowded machine.

| | in: passes over a block's bytes | share | out: passes | share |
| --- | --- | --- | --- | --- |
| the cipher | 4 | 13% | 3 | 19% |
| SHA-256, XXH3, coding | 3 | 11% | 1 | 2% |
| CRC32C | 4 | 8%, of which 5 on the way to the stores | 1 | 2% |
| copies in Go, all in or beneath `crypto/tls` | 8 | 8% | 6 | 11% |
| sockets, with their copies | 4 | 20% | 3 | 28% |
| files | 1.5, past the cache | 4% | 1 | 10% |
| first touch of memory | | 9% | | 1% |
| Go's scheduler and its monitor | | 12% | | 6% |

The first two rows are the roofline, about a quarter. A pass that misses the cache costs several times one that hits: the gateway's checksums ran at 2.5 GB/s, and run at 27 in the cache.

## What was tried

Single runs of 5 to 12 s. The same build differed by a tenth from run to run, so a function's share is given where there is one.

| change | by itself | |
| --- | --- | --- |
| Checksums made with the parity, 32 KiB of each shard at a time | from 5.2% of a write to 1.1% | kept |
| Reno, and not BBR, within one machine. BBR set a timer for each burst. **It does nothing between machines.** | reads: 5.37 to 4.87 s/GiB; on 32 cores 4.70 to 4.33 | kept |
| A slice that has a hash comes without checksums or HTTP's chunks, and a read of TLS takes all the records that have come | the checksums' 2.4% went; 5.40 to 5.37 | kept |
| A large shard's record no longer goes among small copies. An otherwise quiet store had rewritten that segment, and written a MiB of zeros, four times a second | it had been 3.7% of a write | kept |
| A purged shard's file is written over | in memory, 8.74 to 8.58 in 9 s, too short for much to be purged | kept, to spare the disk its discards |
| At most 256 KiB unsent in a socket | reads: 4.84 to 4.10; on 32 cores 4.34 to 4.33. Writes: 10.6 to 10.3 | kept |
| Writes of 256 or 512 KiB to a socket, and not 128 | 4.84 and 4.73, against 4.87 | not kept |
| Socket buffers fixed at 512 KiB | 4.44, against 4.84 | not kept: it would cap a long link |
| Two slices ahead while the stores are prompt | 3.75 against 4.84 once, then 4.36 against 4.74. On 32 cores 4.33 against 4.15, and a tenth slower | removed by "read: keep four slices ahead again" |

We had guessed that larger writes would give most, and that a smaller working set would keep a read in the cache. Eight readers with two slices each are already the whole of the shared cache.

## Together

On 32 cores whose host took up to a fifth of their time, one run each:

| s of CPU a GiB; MiB/s | before | after |
| --- | --- | --- |
| in, on the disk | 8.06; 1,040 | 7.14; 1,205 |
| in, in memory | 10.7; 1,195 | 8.58; 1,429 |
| out | 4.68; 3,226 | 4.15; 3,622 |
| `bulk.json` for 16 s: the bystanders' p99, ms | 70 | 54; over 50 only in the first second |

On a second such machine, writes to the disk went from 6.83 to 6.45 s, and reads from 4.17 to 3.77. `bulk.json` had a p99 of 58 ms over 20 s. **It held on neither.**

## What is left

The cipher and SHA-256 are now 31% of a write, and the cipher 24% of a read. Copies in TLS and the kernel are 18% and 24%, and waking threads 12% and 14%.

- **Reading from the node that has the shard** would drop two of a read's three passes of the cipher, and so reach the target. A client would ask another gateway for each 11 MB. It must then hold the version
  across those requests, and begin each before the last has ended, or a lone reader gets slower. Not built.
- **Writes** need a cheaper TLS. Go's AES-GCM does not use the wide instructions, and its records cannot be sealed in place. A record layer of our own would give perhaps a fifth, and was set aside as a risk that speed does not justify.
