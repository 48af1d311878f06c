# 426. Small publishes beside large blocks

**The problem.** `bulk.json` had never held. Its small publishes had a p99 of 54 to 544 ms ([81](81-large-blocks-again.md), [315](315-the-figures-a-fourth-time.md)).

**How we knew where.** By the stages' histograms. A round of a fresh read, which touches no disk, had a p90 of 3 ms. The three stages that sync had 12 to 50 each. This disk serves its requests in
their order, at about 800 MiB/s, so a sync waits for one step of each of twelve stores, twice. `read_fetch` had a p99 of 1 to 5 s, which nobody had looked at.

**The roofline.** A publish has three syncs in a row, each of a write and a flush. Twelve steps of 1 MiB are 15 ms, and six such waits are 90. With steps of 256 KiB they are 23.

## Steps and rests

Runs of 12 s on 32 otherwise idle cores, the two builds in turn. Each cell has its three runs.

| step | rest | bystanders' p50, ms | p99 | p99 of the median second | writers, MiB/s |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | seven times what it queued, as before | 29; 20; 17 | 259; 94; 74 | 87; 39; 41 | 352; 523; 523 |
| **256 KiB** (chosen) | the same | 10; 10; 11 | 52; 90; 68 | 25; 25; 26 | 395; 363; 277 |
| 1 MiB | also a standing one, which grows while writes queue | 11; 10; 11 | 45; 53; 49 | 26; 29; 28 | 235; 256; 224 |
| 256 KiB | likewise | 10; 10; 9 | 37; 107; 36 | 27; 26; 20 | 267; 256; 416 |

Either change cures the usual second, and short steps cost the writers less. Nearly all that was still late came in a run's first second, or in two runs its last. The standing rest is in the commit "Try a standing rest for large writes".
It goes by an absolute millisecond, so on a crowded machine it nearly stopped the writers: they had 96 MiB/s, against 304.

A hard disk would spend its time seeking between short steps. So a store keeps to 1 MiB while over three quarters of its small puts take over 3 ms. That was reasoned, and no hard disk was at hand.

## Reads

- A read from the disk took its turn among the writes, oldest first. So each slice waited for every shard that was arriving, and their rests. Reads now have turns of their own.
- Until a store had seen a small shard, the kernel read ahead for it, here by 8 MiB a stream. Now the store asks for 1 MiB itself, in its turn.

## Together

`bulk.json` as it is, for 20 s, built without the profile, the builds in turn:

| | before | after |
| --- | --- | --- |
| bystanders' p50, ms | 33; 25; 20 | 14; 15; 14 |
| p99 | 253; 86; 181 | **216**; 46; 37 |
| p99 of the first second | 144; 63; 80 | 412; 65; 87 |
| `read_fetch`'s p99, at most | 250; 50; 250 | 32; 24; 24 |
| readers, MiB/s | 1,936; 2,186; 2,214 | 2,976; 3,235; 3,088 |
| writers, MiB/s | 384; 320; 518 | 352; 243; 250 |
| readers alone for 2 s, of 4 GiB that begin on the disk, MiB/s | 4,448; 4,384; 4,576 | 3,968; 4,416; 4,256 |

**It holds in two runs of three, and so does not count yet.** In the first run the host withheld eight cores at the start, and every later second was under 46 ms.
The price is about a third of the writers' rate beside small commits, and perhaps 5% of cold reads. The two changes to reads were not timed apart.

**What was guessed wrong.** We took the first second for the kernel's reading ahead, and it has not improved. The gateways then touch their buffers for the first time and dial their streams, which was not traced.

## CPU, which has not changed

A profile of multipart uploads is flat: MD5 14%, the cipher 11%, SHA-256 7%, waking threads 10%, copies 11%, and the completion's reading 8%. That reading is also an eighth of the wall time, and rule 3 asks for it, as it does
for an append. Nothing else is worth over 3%, short of a TLS with wide instructions.

## Under faults

Two runs at load 0.4, on a crowded machine, had one node killed and another paused for 5 s. No request failed, no answer was wrong, and every file read back. Their times show nothing: the two nodes were of one group where that
was looked at, so it stood for the pause, and one stall of 3 s was not traced. Without faults, that machine had stalls of 5 s before the change.
