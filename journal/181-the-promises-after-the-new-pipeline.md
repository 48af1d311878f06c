# 181. The promises after the new pipeline

| commit | seeds | faults | result |
| --- | --- | --- | --- |
| 229cc02e | 18001 | 11 | pass |
| e06c1242 | 18002 | 7 | pass, with the known breach of P37 |
| e70f86ef | 18010 to 18017 | all 83, on 16 cores at a load average of up to 395 | four passed (one with P37), one was inconclusive, three failed |
| 2aeb1436 | 18020 to 18022 | 9 | no breach; P55 at 6,068 commits a second |
| 9a6f0ad0 | 18030 | `hot_at_rate` | no breach; P55 at 7,975, so inconclusive |
| 9a6f0ad0 | 18031 | `slow_syncs`, three times | failed twice, by pace |

**P3 and P104, seed 18012.** A folder was copied over rot behind 64 MiB of sound bytes. The promise had changed (entry 154), and the check had not.
It now puts the rot first in such a folder, and last where the copy replaces a branch's own write. All three were refused as `damaged`.

**P38, seed 18010.** After `starve`, one probe made nine commits in 20 s, where ten are due. Each succeeded, and plain reads took a second too, so the crowd is the likely cause. The limit stays.

**P36, seeds 18015 and 18031.** With syncs delayed by 0.4 s, three probes made nine of ten. With 1.7 s, most commits took 6.7 s, which is four syncs: the stores' and the log's, each behind one that had begun.
Even at two syncs, ten commits in turn need 34 s, so no system could meet the new pace there. The probe now gets four delays for each commit on top of its 20 s. The first fault of seed 18031 then passed.
Once, three gateways were each told `unavailable` after 8.1 s while four followers of five were slow. That was not explained.

`full_batches` reached only 4,145 commits a second, so batches were less full than at the main job's rate.

## The tests that changed

All were read against their old forms. P78 had been weakened for a cache of fsspec's, and was restored. A test of a removal's reading had gone with those of `ok-to-stop`, and is back.
`ok-to-stop` had come to take a store's silence about a last fallback for its loss, and so allowed the stop. [Entry 180](180-a-survivor-that-may-be-old.md) has the disaster runs' judge.
