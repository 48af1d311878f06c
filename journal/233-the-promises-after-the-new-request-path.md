# 233. The promises after the new request path

The load average was 800 to 1,400, on 32 cores.

| commit | seed | faults | calls | result |
| --- | --- | --- | --- | --- |
| 64465601 | 23201 to 23203 | about 18 | | stopped by hand after six minutes, with no last read-back. Two were judged as far as they went, with no breach |
| 64465601 | 23211 | 21 | 126,328 | pass |
| 64465601 | 23212 | 20 | 125,297 | no breach; P55 at 7,662 commits a second, so inconclusive |
| 64465601 | 23213 | 22 | 120,267 | pass |
| 64465601 | 23214 | 21 | 131,853 | pass, with the known breach of P37 |
| 1c4049f8 | 23221 | `large_change_into_a_branch`, `pause` | 11,999 | pass |
| 1c4049f8 | 23222 | `cut_leader`, `full` | 14,309 | pass |

Three parts would have needed half an hour, so they gave way to four with `--minutes 13`. Those met every kind but `large_change_into_a_branch`, and caught every lie of the self-test.
They left out the README's commands in a clean clone.

P36 and P38, which [entry 181](181-the-promises-after-the-new-pipeline.md) found broken by pace, held. The check has no fault for quotas or the backup, so only Go's tests and the simulation cover P150 to P164.
[Entry 232](232-checking-the-new-request-path.md) has what reading found.
