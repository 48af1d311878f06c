# 290. Rare failures in the packages' own tests

**Problem.** Entry 281 left failures of about 1 run in 100 likely, and `make test` runs some 1,700 tests outside `internal/node` and `test/` twice.
Four cores for an hour give only a few whole passes. So the question was how to make a rare failure common.

## What finds failures

| way | tests run | failures that led to a change |
| --- | --- | --- |
| each test alone, plain or with `-race` | 19,600 | none |
| the same, with the process stopped for 50 to 450 ms at random | 13,100 | 1 |
| one thread stalled for 0.1 to 450 ms as it takes up a goroutine, by an overlay of the runtime | 243,000 | 1, and the one above again |
| every sync slower, and all stalled for 0.6 to 2.5 s at times | 23,800 | 2 |
| whole packages, up to 32 tests at once on a fraction of a core | 15,300 | 4 |
| all of `consensus`, with each host's loop held up for 200 to 600 ms about once a second | about 24 whole runs | 7 |

The stalls in the runtime were expected to find the most. They seldom hit the one goroutine that matters, and their build took 17 minutes of CPU.
A stall at one chosen place took seconds to build, and found more than any other way. To stop the whole process does little to a loop that counts ticks.

## What failed

Each was the test's fault. The rates are under the way that found it, and far above those of a quiet machine.

| test | failed | cause | change, and failures since |
| --- | --- | --- | --- |
| `APausedVoterConfirmsNoRead…` | 5 of 14 | Very likely, it began a new election every 100 ms, before a slow one had ended. | simulated time; 0 of 70 |
| `FullLeaderStaysAndSaysFull…` | 2 of 14 | A late loop caused an election. | simulated time; 0 of 70 |
| `IdleGroupsSendNothing…`, `ACopyOfRowsThatAreInDoubt…`, `ALearnerIsConfirmed…`, `GroupGoesOnWithoutAFollower…` | 1 of 8 each | The same, or a follower that had yet to meet its full disk. | simulated time; 0 of 70 each |
| `ALeaderWithMuchToApply…`, `AFollowerCatchesUpHoweverMuch…` | once each, in entry 281 | Not shown. The second took up to 63 s when crowded, and gives each of its five floods 30 s. | simulated time; 0 of 70, and 0 of 35 |
| `ARestoreIsFinished…` | 8 of 51 | It read its backup from a node that no longer led, and had not caught up. | It waits for that node; 0 of 51. |
| `LoneSurvivorApplies…` | 3 of 87 | A commit index that comes by a heartbeat is saved at the next tick. | It waits for that; 0 of 150. |
| `LeaderCatchesUpAFollowerThatForgot…` | 1 of 600 | A round trip does not show that the leader's loop has heard the acknowledgements. | It asks the loop. With them lost on purpose, 2 of 2 failed before and 0 of 30 after. |
| `CallsThatAreAnsweredCostNoSignsOfLife` | 4 of 500 | Its calls fell on the very instants of the sweep, which then asked for one needless ping. | The sweep goes first; 0 of 500. |
| `NamespacesThatTrickle…` | once | It read stripes that no row named, after their lease had ended. | a lease that stays open; 0 of 60 |
| `NodesThatMissedATombstone…` | once | Slow stores left 6,000 bytes of the other namespace, where it allowed 4,096. That was seen in 1 run of 36. | No shard of the deleted one may be left; 0 of 60. |
| `TheStripeOfACopyThatIsDue…` | once | After a slow commit, the second copy was too young to be taken. | It lets that age; 0 of 60. |
| `TheCounterRisesWithSyncedWrites…` | 1 of 35 | Very likely the notary's first two syncs, which came after the test's. | simulated time; 0 of 160 |
| `ASlowStoreWinsWhen…` | 2 of 67 | The write that it holds up ran out of time. | simulated time; 0 of 130 |

Sixteen more tests of `consensus` that assume one leader throughout moved to simulated time too. No limit changed.
`AFollowerCatchesUp…` has syncs of 1 ms there, or its load would never let the clock move.
Of eleven deliberate bugs, the moved tests catch nine. They did not catch the other two on the real clock either.

To move all of `consensus` was not tried. Time stands still while a goroutine waits for a mutex, which is how many of its tests hang an applier.
And on simulated time no timer fires in the middle of work, which the tests under load are there to meet.

Two wrong guesses: that a link made in advance would mend `ASlowStoreWins…`, and that the forgetful follower had applied entries before it had synced them.

## Fewer packages at once

`make test` ran 32 packages of 32 tests at once, beside the compilers of the mutants and the sweep. Rehearsals had many of those results cached, and so were less crowded than a first run.
With that many tests on a small fraction of a core, 23 of `storage/packs` failed in one run, nearly all by the product's own time-outs.
On 32 cores it now runs six packages of 16 tests, the slowest first. That it takes no longer is an estimate from the packages' times.

## Not mended

These failed only when starved, by time-outs of 2 to 20 s: the other tests of `storage/packs`, `AWriteThatIsOvertakenEveryTime…`, and `CallsThatWaitForAFlush…` under `-race`.
So did `CopiesOfAHotFile…`, `AnUploadOfUnknownSizeThatOutgrows…` and `ALocalClusterThroughItsLife` earlier, and none of those three failed again.
`ParkedConnectionsAreServed…` failed once, when an injected stall of over 120 ms fell inside the reading of a request.

Of the 1,692 tests that were run alone, the median ran 38 times, 625 ran 100 times or more, and 316 under 10.
`internal/cli` ran whole just four times, `cli/dev` and the dearest tests of `gateway/commit` a few times at most, and the mutants and the sweep not at all.
