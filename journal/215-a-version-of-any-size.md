# 215. A version of any size

A checkpoint can have 800 GB, and a job failed at 15 GiB. One job, or a few access keys, could also take all of a namespace's staging room ([the bug](bug-new-shares-of-keys.md)).
Both came from one cap doing two things: bounding what failed jobs leave, and bounding a job.

Nothing can do the first exactly without the second, since a job of 800 GB may die. What can be had is that abandoned bytes stop further growth.

## Options

Only the last was built. The others were set aside by argument.

| option | verdict |
| --- | --- |
| A default cap of 1 TiB | Crashing jobs leave 64 times as much, and one job still takes all. |
| Count only idle bytes against the cap | One dead checkpoint stops every key's uploads for an hour. The totals would also change with time alone. |
| Count a job apart once it has 1 GiB | 64 ranks that each write a file fill the cap at 240 MiB each, before any is large. A newcomer still finds no room. |
| Count it apart if it is large or finds no room, unless its own key has too much idle | Chosen. |

A job that is denied this goes by the old rules, so nothing that fitted before is refused now. Being uncapped is one bit in the lease, and is never taken back, so a job that pauses can go on.
A small commit looks at none of it. Each key's transactions are kept in the order of their last use, and a decision reads at most 1,024 of them.

An owner who has lowered the cap meant it as a limit, so that stays hard. `--hard-cap` says so either way, which also lets tests try the rule with megabytes.

Fifteen seconds is a judgement. What crashing jobs write in that time can pass the cap: `staging.json` abandons 96 MiB/s, or 1.4 GiB, where about 7 GiB would be needed. A longer time would be kinder to a job that pauses beside another of its key.

The earlier entry held that to keep a hold for each key takes half of them from a lone one. That is so only if the total is fixed. Four for each key now come on top of it.

## Times

One node and the command line on two cores that other work shared, with data in memory; one run each, so differences of 15% mean nothing.
800 GB is scaled by 256: 3.125 GB in blocks of 256 KiB, under a cap of 64 MiB. That keeps the number of blocks, 11,900.

| input | under a cap that holds it | under the small cap |
| --- | --- | --- |
| 1 KiB, three times | 32, 35, 62 ms | 39, 29, 37 ms |
| one file | 28.2 s | 26.0 s |
| a stream | 18.9 s | 22.0 s |
| 6,250 files | 30.3 s | 29.2 s |

With the defaults, one `PUT` of 20 GiB of zeros took 52 s, though it stores only one block. To set aside 745 GiB took 34 ms. No run has written 800 GB.
In a profile of the main job, `findRoom` (with the old check of the cap) had 0.03% of the servers' time, and keeping the order 0.01%.

## What is left

The libraries renew a transaction too rarely to show that it has only paused. Renewing an uncapped one every 5 s would tell that from a crash. Gateways do so while they work on one.
