# Real power loss, on sixteen machines

**The question.** `kill -9` leaves the page cache, and the simulation's disks are our own idea of a disk. Do the promises hold when real machines lose what they had not synced?

**The run**, at 06f5f45. Sixteen virtual machines of two cores, in four zones, with timers near those of `varve dev`. One more, of eight cores, ran

```sh
varve-lab check --endpoints … --seed 3 --jobs 16 --rate 5000 --for 60m --out run3    # stopped by a signal after 31.5 minutes
varve-lab check --record run3 --faults faults.txt --slack 2s --min-faults 300 --min-answers 5000000
```

The faults fell from outside, one after another and mostly 1 to 4 s apart, so the cluster had seldom got over one before the next. Nobody acted as the operator.

| fault | times |
| --- | --- |
| power loss: one node; a zone; two zones, and so the majority of many groups; all sixteen | 86; 18; 13; 14 |
| a pause of 2 to 20 s, of one node or of zones | 77 |
| a partition, some of them one way, or between some nodes only | 75 |
| a clean stop | 22 |
| a slow disk with lost packets; a clock set 20 minutes on and back | 6; 6 |
| a machine destroyed (three of one zone at once, later replaced by empty ones) | 3 |

**It passed.** Of 7,175,441 calls, 6,664,752 got a success, a conflict or `not_found`. They made 1,679,336 versions. Of the commits in doubt, 56,879 had been applied and 60,832 had not.
The checker saw 1,219 changes of leader, 223,012 shards repaired, 3.5 GiB re-coded and 85 GiB collected, and 921 refusals in 116 outages of a group. It read 126,801 files back.
No node panicked or logged an error, though the logs of the three destroyed machines went with them. The cluster was whole 4 s after the load had stopped.

**But the load was too low for what we wanted to show**, which is half or more of what the machines carry. We took the capacity from too few jobs, and only went further after the run:

| jobs in each hot namespace, unpaced and calm | 12 | 36 | 72 | 144 |
| --- | --- | --- | --- | --- |
| calls a second, over 25 to 50 s | 5,153 | 7,703 | 9,154 | 11,575 |

So 5,000 was 43% of the most that we saw, which may not be the most, and under the faults the jobs managed 3,799. The machines were over 90% busy at most readings all the same: what they carry grows with the
size of their batches, so processor time is a poor measure of it. The run has to be made again, with 7,000 or more.

**Porcupine does not get through crowded paths.** With 72 jobs in a namespace it gave up on one path, and the run was inconclusive; the exact check found no breach. With 144 we stopped
the judging after three minutes. More load should come from more namespaces (`--hot`), not from more jobs in each.
