# Reads beside an overloaded namespace

Under `contended.json`, fresh reads should take under 100 ms at p99, and the neighbours should hold. **The reads now do. The neighbours do not.**

## The problem

Once versions expire, after 20 s, the leader's applier is the limit, at some 20,000 commits and nearly as many conflicts a second. The 3,200 jobs then queue in the log, committed and not applied, and a fresh read
must wait for all that is committed. The mean delay mostly stays under the 120 ms that start admission.

## Three designs

The first two are single runs of 27 to 42 s, with several settings of the generator.

| | reads, p99, ms | neighbours late, % | |
| --- | --- | --- | --- |
| a lower threshold for all (`--queue-delay 10ms`) | 59; 73; 134; 241 | 4.0; 3.1; 2.4; 0.1 | It would also start under `hot.json` on slow machines, as in [entry 62](62-admission.md). |
| that, only for a flow of which a quarter conflicts (11b78b2, removed in 508eed2) | 96; with the third design 93 and 125 | 0.9; 1.2 and 3.4 | In one run of three the windows shut and stayed shut, at 12,000 commits a second of 33,000. |
| **the queue stands outside the log** | below | below | It refuses nothing, and has no delay to aim for. |

A leader whose applier is behind keeps only 256 KiB in its log, and applies 64 KiB at a time, not 512. The other proposals wait in order, and reads go past them. With twice those sizes the reads took about 85 ms in each second of overload, against 60.

## Before and after

d31bf98 took turns with the new code, for the workload's whole 60 s, both under the new generator.

| | commits a second | reads, p99, ms | reads over 50 ms, % | neighbours late, % | upkeep overdue, s |
| --- | --- | --- | --- | --- | --- |
| before | 23,065; 23,590; 24,761 | 142; 132; 108 | 26; 25; 14 | 16; 10; 10 | 1.2; 1.0; 4.8 |
| after | 25,344; 25,172; 25,109 | 84; 92; 77 | 3.4; 2.9; 2.8 | 16; 10; 12 | 1.0; 15.4; 3.9 |

We did not find out which upkeep was 15 s behind in one run. `hot.json --load 2.6` refused nothing and lost no rate ([entry 90](90-tails-on-one-machine.md)).

## Why the neighbours miss

In runs of about 30 s, mostly 0.5 to 4% of their publishes were late, and in these 10 to 16%. Each of these had spells of five to ten seconds in which the hot namespace fell to between 2,000 and 10,000 commits a second while reads stayed quick.
That looks like the shared disk's spells of entry 90. The other late ones come with the generator's collections, since it uses 6 or 7 of its 10 processors here.

Next we would send no bytes for a publish whose path and condition are already in flight at that gateway. Nearly half of what this workload stores is for commits that lose.

**A fault that the smaller batches brought out.** Raft keeps an entry back while it would not fit into the 64 KiB that are being applied. A busy follower held a small entry for company that so could not come,
and applied one such pair in a tick. It now gathers only when it has all that is committed (54b2e87). The test of that timed out before.
