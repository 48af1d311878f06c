# 362. Checking level 3, the splits and their fixes

The question was whether the fixes since 120cca21, two splits and a renaming had cost a promise, or speed. [Journal 361](361-the-promises-and-the-upgrade-at-level-3.md) has the records of clients under faults.

## Seeds and mutants

| check | at | result |
| --- | --- | --- |
| 3,000 new seeds, from 71000000 | 3c0557a0 | 2,999 passed, none failed, and one was inconclusive |
| all 190 mutants and clauses | 3783555c | each was caught |

Seed 71000438 repaired no shard, which a run must do to count. The one disk that it emptied was a slow node's, which had been declared dead before and which writes go round. It probably held nothing; that was not traced further.
After the seeds only two things changed in the product: which keepers a finish waits for, and [a gateway's count of its own writes](bug-a-long-fill-forgets-its-own-writes.md).

An earlier hundred had found a real fault, seed 7056. The new margin of `status` called a follower with a somewhat slow disk degraded for good.

## Earlier bugs

Independent testers (models) had written a script for each of 121 earlier bugs, and 111 passed as they were.

| scripts | why they did not pass |
| --- | --- |
| 6 | They run a build from before 120cca21, mirror from one, or give `--removed-snapshots`. Such data now goes through 120cca21. |
| 2 | They wait for expiry after `--keep-versions` alone, which now keeps ten minutes. Both pass with `--keep-for 0`. |
| 1 | `majority-without-notaries` fails by a proof, as it did before. |
| 1 | The script of a small file beside a large one came to no verdict. By its 25 s and its last line, its set-up did not find the three copies in time, but its output was not kept. It then passed 13 runs of 13. |

Their 13 scripts for the bugs that were to be fixed here all pass.

## The promise check

At ebb1f6ea eight parts ran at once, and met all 89 faults in 524,778 calls. That was too many for 32 cores, whose load passed 300. Six passed, and one was inconclusive, having judged P55 at 2,328 commits a second.
Part 62006 broke P185: a limping leader still led after 20.4 s. On the quiet machine that fault then ran alone three times, and the lead moved within 1.5 s each time. One of those short runs was inconclusive.
That does not cancel the breach. Slowness is judged against the peers, which were starved too, so overload is the likely cause. It may also be `slow-leader-cannot-hand-over`, which is open. It was not traced.

## The cost

`publish.json` at load 2.5 and `--data 0.2` for 30 s, in memory on 32 cores, by `scripts/main-job.sh`. The two builds ran in turn. No answer was wrong.

| build | commits a second | small publishes' p50, ms | p99, ms | µs of CPU a commit |
| --- | --- | --- | --- | --- |
| 120cca21 | 23,448; 23,783; 23,948 | 25.0; 16.8; 14.4 | 55.7; 33.8; 26.3 | 786; 729; 725 |
| bdf2d920 | 23,739; 23,939; 23,929 | 17.4; 14.5; 14.5 | 34.4; 27.0; 26.7 | 722; 712; 725 |

The host held the machine up during the first two runs of 120cca21 and the first of bdf2d920, so only the last pair compares. It shows no difference, with the stages' histograms on.
The profile that `make build` optimises by still names functions as they were before the splits. It was not renewed, since the commit path is about to change.

## What the testers found

Readers who had not written a fix (models) found about a dozen faults in the fixes and the upgrade, and each has its own entry or a paragraph in its bug's. One lost data: a forked child's `close()` of a file that was held back for a branch.
Two more came from whole test runs. A replica that had missed any removal refused every snapshot, and a gateway forgot its writes in a long fill. As before, nearly all lay where a fix met another feature.

What is left unmeasured: a read without a majority now asks every machine in each round, which has not been tried among 400.
