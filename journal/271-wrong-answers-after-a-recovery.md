# 271. The generator's wrong answers after a recovery

**Problem.** In three total losses on real processes, the generator had counted 77 wrong answers (entry 230). A recovery may lose the last 2 s of commits, which the generator knows nothing of. But nobody had matched the two.

That run's answers were not kept, so it was made again: `publish.json` on four namespaces at 800 commits a second, on twelve processes. Three times the busiest namespace's replicas were killed and wiped, and it was recovered without `--force`.
An overlay had the generator print every acknowledgement, with its time and paths, and every wrong answer.

| loss | acknowledged commits in the gap | the earliest, before the kill |
| --- | --- | --- |
| 1 | 267 | 753 ms |
| 2 | 128 | 355 ms |
| 3 | 32 | 63 ms |

| of 840 wrong answers | |
| --- | --- |
| expected a version in a gap, which had written that very path | 791 |
| expected a path to be absent, which a commit in a gap had changed | 3 |
| a later copy, whose source was last changed in a gap | 40 |
| `damaged`, of a file with three copies | 6 |
| anything else | 0 |

The last six are no fault of the backup. Every file at the head that `varve lost` listed had its three copies on just the three nodes that were wiped together, which is more than its protection covers.

So this run's wrong answers are the promised loss. The first 77 were very likely the same, but can no longer be checked.
