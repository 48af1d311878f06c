# 146. A follower that applies late

## The problem

Applying is the largest cost of a commit, and it is paid three times. It costs about half as much when a group's entries come ten at a time, since the rows are then in the processor's cache.
A result needs only one follower's sum, so the other could gather its entries. The estimate was 4 to 5% of all CPU.

## The two designs

**Both followers apply at once.** A result goes out when the faster has confirmed it.

**One gathers.** While a busy leader's first follower keeps pace, it tells the other that there is no hurry. That one then applies every 100 ms or 32 KiB, or as soon as it is asked anything.
If a sum is late, all hurry for a second. This is the commit "Let the follower whose sum is not needed apply a few beats at a time".

They were switched every 3 s within one run of `publish.json`.

| run | batches a second | cores in applying | all the servers' cores |
| --- | --- | --- | --- |
| 16 cores, 10,500 a second, disturbed by other work | 15,600 → 11,100 | 2.31 → 2.16 | 10.6 → 10.2 |
| 32 cores, 23,000 a second | 26,300 → 21,200 | 4.66 → 4.39 | 20.5 → 19.7 |
| the same again | 24,400 → 18,300 | 4.40 → 4.23 | 18.8 → 18.7 |

In the last two runs four other settings gathered too, and differed in nothing that applying depends on. Their mean was 4.52 cores, against 4.53 without gathering.

## The choice

Both apply at once. Gathering saves between nothing and 6% of the applying, so at most 1.5% of the CPU. For that every result would depend on one follower, a pause of which costs 25 to 75 ms,
and a successor would start 100 ms behind.

The estimate was wrong by three times. The likely reason is that the busy groups, which have most of the commits, already get several in each entry and soon reach the 32 KiB, while the quiet ones have little to gather.
