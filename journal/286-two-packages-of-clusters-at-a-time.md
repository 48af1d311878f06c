# 286. Two packages of clusters at a time

> **Superseded** by [entry 353](353-a-short-make-test.md), which has the present schedule of `make test`.

**Problem.** Two runs of `make test` in a row failed in `test/endtoend`. In the second, twelve nodes took 15 s to form, and a commit 200 ms.

**Cause.** Each package bounded its own clusters, and `-p 4` added the bounds up. By the packages' times, `endtoend` (8 tests at once), `healing` (8), `ordeal` (6) and `promises` were running at the failure: about 24 clusters.
`s3`, `upgrade` and `console` had no bound but Go's, one test for each of the 32 cores. `endtoend` took 460 s there, and 300 s by itself on six cores, without its 2 GiB file and with syncs of 4 ms.

My first guess was the disk alone. But reads, which need no sync, took 17 ms in the failed run, so the cores were short too. And the two are tied. A probe of one sync every 50 ms, beside other work, saw:

| load average | the disk is busy | median sync |
| --- | --- | --- |
| 140 | 65% | 0.5 ms |
| 330 | 45% | 24 ms |
| 700 to 900 | 11 to 32% | 140 to 270 ms |

The probe was as starved as any node, and gigabytes were waiting to be written in the last row. I did not tell these causes apart.

**Options.** None was timed on a quiet machine, so these are estimates from the packages' times. The stage took about 525 s.

| schedule | most clusters at once | time |
| --- | --- | --- |
| `endtoend` alone, then the others three at a time | 22 | 750 s |
| **`-p 2`, and no package over 8** | about 16 | 790 s |
| one budget of nodes for the machine, by file locks in the harness | any | not estimated |

The first helps only one package. The third is new machinery, in which a test that starts two clusters can wait for ever. The second was chosen.

**Why the schedule matters.** Some limits are in real time, and are the point of their tests: no writer in a busy folder may wait 3 s, and some transactions may idle for only 2 or 3 s. No change to those tests can help them.
[Entry 287](287-rare-failures-from-end-to-end.md) has their margins.
