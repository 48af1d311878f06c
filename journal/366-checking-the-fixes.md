# 366. Checking the fixes, and what is still owed

This follows [journal 364](364-checking-the-new-features.md), whose losses, wrong answer and failing seed have all been closed.

## What ran

| check | commit | result |
| --- | --- | --- |
| `make test`, beside seeds | e7922177 | A test of the store hung, and a busy folder's writer waited 3.3 to 4.3 s where 3 are allowed. [450](450-tests-that-do-not-depend-on-the-machines-speed.md) has both. |
| `make test`, alone | 94cb717d | It passed in 1,409 s. |
| 900 seeds from 81000001 | 8166499e | All passed. |
| 700 seeds from 82000001 | 68e34e87 | Two failed, because the checker did not allow `not_found` for the log of an empty folder whose changes had expired. It now does, and both pass. |
| 3,000 seeds from 83000001 | 2,200 at e7922177, and 800 at 94cb717d | 2,997 passed. 83001219 and 83002014 were inconclusive, since too little succeeded in them. In 83002347 the checker's appends grew a file past the documented 1 MiB of a batched read, so they now stop short of that. |
| the mutants | 94cb717d | All 249 were caught. |
| the promise check with `limping_leader`, `limping_store` and `power_loss` | 94cb717d | No promise broke in 21,221 calls, and the slow leader was replaced in 1.3 s. The verdict was inconclusive, since no shard was repaired. On crowded cores it had [broken bounds of time](379-checking-the-shorter-waits.md). |

Testers who had not written the changes found that stores kept their trash while clients were refused as `full`, which is fixed, and [that merging passes over stripes](bug-merging-passes-over-unread-stripes.md), which is open.

## What is owed

- A whole `make promise-check` on a quiet machine, and the scripts of fixed bugs.
- The checker records no mirror, no seed has a meta node's ballast, and no seed appends beyond 1 MiB.
- Going back to 120cca21 with compressed history has not been tried.
- [The long run](404-twenty-million-commits.md) has not held, and has never had a quiet machine. Two of its runs each counted one wrong answer. One was the script's own stray file, and the other was not looked at.
- `TestAJobGoesRoundItsHomesPausedGatewayAndEachCommitAppliesOnce` failed once on a crowded machine, and its message was lost.
