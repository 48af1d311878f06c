# 380. A beat only while something is short

This replaces the rule of [132](132-a-beat-that-follows-the-load.md), and scales those of [142](142-one-write-for-each-link-and-beat.md), [201](201-waking-by-the-beat.md) and [250](250-chores-give-way-to-syncs.md).

## The problem

On separate machines a publish waited 8.1 ms for its gateway's beat, while that gateway was three quarters idle ([359](359-where-the-time-goes.md)). Every beat took distance for overload. The gateway's doubled once a round took over 8 ms.
The links' and the queries' went by the calls that were open, which is the rate times the round trip. And four clients on an idle machine waited for company that could never come.

## The rule

Package `base/beat` owns it. A beat is the longest of three, rounded down to 0, 2, 4, 8, 16 or 32 ms so that gateways still meet.

| term | length | why |
| --- | --- | --- |
| the rate | 2 ms at 1,000 publishes a second, and 8 at 4,000 | With no beat at all, a trial at 2,400 a second for each gateway took 17.9 cores for 11. Idle cores are not free. |
| the queue | twice what the quickest recent round takes above the least of the last minute | If twice the beat halves a queue, half a beat plus the queue is least there. Stores and logs are timed apart, since an entry without bytes skips the stores. |
| the strain | up to 8 ms, or 16 for a crowd, as the gateway's cores go from 60% to 90% busy | See below. |

Each is bounded by the requests under way, so a few jobs in a loop have no beat however quick they are.

**Strain** is the busy share of the cores that the process may run on, from `/proc/stat`, or of its own processors if that is higher. The machine's share counts the kernel's sending, which was more than the server's own on a real gateway.
The time that threads wait for a core was set aside: two threads that wake each other on one core would seem short when they are not. Strain scales the links' beat and an answer's wait for its company, and switches the door's poller.
A store pauses before a sync only while it spends a third of its time in syncs. Where strain cannot be measured it is 1, and the simulation's nodes have 0 and 1 in turn.

## What it gained

Twelve nodes on 32 quiet cores, with no added distance: 120cca21 against this, three runs of each in turn. **The new side also had the notaries' and the leader's changes, and those of [381](381-reads-in-fewer-round-trips.md) to [383](383-slow-stores-and-cut-gateways.md).**
They were not timed apart, since the machine at hand was too crowded to show a difference under a factor of two. The runs lasted 8 to 20 s, so expiry had hardly begun.

| work | 120cca21 | after |
| --- | --- | --- |
| puts of 4 KiB through S3 by 1 client, a second | 314, 371, 335 | 412, 398, 459 |
| by 4 | 644, 688, 705 | 1,432, 1,487, 1,507 |
| by 64 | 4,763, 5,510, 5,438 | 13,112, 13,010, 13,201 |
| ranges of 64 KiB by 4 clients, a second | 755, 757, 760 | 2,054, 1,973, 2,147 |
| by 32 | 2,643, 2,609, 2,661 | 11,210, 10,706, 10,996 |
| `publish.json` on the disk at load 1.2: a publish's p50; p99, ms | 28; 43, 28; 45, 27; 42 | 19; 36, 24; 48, 18; 30 |
| the same: KB written to the device for a commit | 33.1, 33.8, 31.5 | **38.9, 37.8, 39.5** |
| the same: the device's flushes for a commit | 0.37, 0.34, 0.40 | 0.17, 0.14, 0.18 |
| the same: µs of CPU | 1,063, 1,072, 1,016 | **1,452, 1,431, 1,471** |
| `hot.json` in memory at load 5.5: commits a second | 46,772, 46,692, 47,040 | 50,843, 49,494, 51,765 |
| the same: p50; p99 | 20; 40, 20; 42, 19; 37 | 10; 41, **12; 120**, 8; 34 |
| the same: µs of CPU | 260, 253, 263 | 349, 337, 344 |
| `publish.json` in memory at load 4.5, which neither holds: commits a second | 30,764, 35,729, 33,275 | 35,609, 35,430, 36,293 |
| the same: µs of CPU | 775, 596, 626 | 667, 657, 628 |

So a shorter beat buys time with bytes and CPU. Smaller batches make more packs, entries and partly filled pages.

## What was guessed wrong

That the queue would show saturation. At load 4.5 a publish waited 5 ms for its beat, which was thus mostly 8 ms where it had been 16, and messages rose from 1.45 to 1.85 a commit. On full cores the quickest batch still slips through.
So full strain now doubles the beat for a crowd. That came after the table's runs.

## The door's poller

It costs a request 1 ms, and now takes connections only from a strain of one half. Whether it still pays there was measured on two clusters of three nodes that shared five crowded cores at the same time, one with it and one without, changing sides each round.

| µs a commit | | | | |
| --- | --- | --- | --- | --- |
| with | 761 | 991 | 995 | 1,215 |
| without | 771 | 969 | 1,058 | 1,274 |

That is 2.5% on average, which is within the noise, beside the 3 to 8% of journal 201 on quiet cores. It stays, since it now acts only where cores bound the rate. A quiet run that shows under 3% would be reason to delete it.

## Stripes at once

To win the bytes back, every small pack was written as a stripe, and never as copies. Two clusters of twelve nodes ran side by side on one crowded disk, for one run of 40 s at 1,050 commits a second.
Stripes took 3.7 syncs a commit for 3.05, 25.6 messages for 19.1 and 9% more CPU, and a publish's median was 114 ms for 77. Their bytes could not be told apart on a shared device.
Over 200 namespaces a pack holds one or two commits, so each stripe is a runt that must still be merged. The trial was three conditions in `stripeFor`, `Packer.add` and `stripeAtOnce`, and was dropped.

## What stands in the way

The highest rate in memory is bound by CPU, and none of this lowers the cost of a commit on full cores. The profile of the door, the links and the gateway is flat, and what is left there is mostly system calls.
