# 281. Hunting tests that fail now and then

**Problem.** Two tests that failed about 1 run in 20 had been found by accident.

Each package's tests were built plain and with `-race`, and repeated for 37 minutes, the cheapest most often, on 4, 8 and 16 processors and at load averages of 90 to 600.
That made 81,500 runs of 1,996 tests. The median test ran 21 times, 582 ran 50 times or more, and about 450, among them most of `internal/node`, under 10. `test/`, the mutants and the sweep were not repeated.
So a test that fails 1 run in 100 can well remain.

## What failed

The runs include those after a change, in which nothing failed again.

| test | failed | cause | change |
| --- | --- | --- | --- |
| `ACopyWhoseRowCannotBeLookedUp…` | 5 of 141 | It took the descriptors away while a new segment's name was being synced. | It waits for that. |
| `ATableThatIsSought…` | 1 of 106 | **The product.** A load gave up when any table of its group lost a row, also to the eviction that made room for it. Just its first 64 KiB had come. This was read from the figures, and not reproduced. | Only its own table's rows count. Its effect on speed was not measured. |
| `AFollowerWhoseLoopMissesTicks…` | once, in entry 235 | **The product**, very likely. Only a tick noted a lag, and a follower that hears of a commit as it goes idle has none. | It notes the lag as it sleeps. A new test stages that: 3 of 3 failed without the change, and 0 of 300 with it. |
| `ATableThatFitsBecomesWhole…` | 1 of 73 | A filter may now come before a slow load ends, and the test took it for the load. | simulated time |
| `AGroupDoesNotWaitOutATimeOut…` | 1 of 76 | It timed a node's stop and an election by the real clock. | simulated time, the same limit |
| `ReadManyOpensFewer…`, `RebuildManyGivesRight…` | 1 of 55 each | They need a pass in which no store is late. | simulated time, the same limits |
| `ARootThatLosesTwoVoters…` | 1 of 2 | A starved node marked itself slow, in a record that must not change. Five other checks were as exposed. | Only a node that has logged such a mark may differ, and only in it. |
| five of `internal/mirror` | 1 of 38 | `Init` was answered late, and its repeat was `unknown`. | The rig asks for the status, as the error says. |
| disaster seed 1000900002 | 1 of 90 seeds | A version expired between the judge's account and its read. `test/faults` has the same judge. | It asks again, and accepts only what the settings let go. |

Found by reading: the new tests that run Pebble on simulated time did not empty its pools, whose channels may not leave a bubble. `transporttest.InMemory` now does.

## Not mended

Twenty binaries at once, a dozen under `-race`, took 45 GiB beside other work, and the machine stalled for minutes. Ten tests of `internal/node` and one of `varve dev` failed in those runs, by time-outs.
Their rigs give 30 s, and take an `unknown` from `Init` for a failure. It was no hang in forming a cluster: 172 starts then took 4.1 s at most.
`ALeaderWithMuchToApply…` and `AFollowerCatchesUpHoweverMuch…` each timed out once in a crowded run of all tests, and passed 30 and 6 runs by name. No cause was shown.
`make test` checks only that the mutant `order-an-erasure-before-the-backup` still applies, and not that it is caught.

A wrong turn: the new test of lag at first failed 1 run in 60, since its follower's nudges kept the leader from its lull.

## The changed tests

| change | verdict |
| --- | --- |
| the simulated operator forces every recovery that "may have had snapshots" | **Looser**: a needless refusal passed. It now forces only if each store that is named was wiped or put back on an image. 90 seeds met no other refusal. |
| its excuse for a silent keeper (927b4b51) | Stricter than before. It still covers a namespace for the rest of its run. |
| files between an image and its strike (entry 238) | Sound. It goes by time and not by where the copies lay, but only in harsh rounds that take four disks. |
| `TwoImagesFromTheSameBackup…` | Sound. It recovers only after both disks were found out, and keeps every check. |
| `AGatewayThatHasAQueue…`, `StoresThatLoseARace…` | As strict, with the same limits. |
| the backup's tests, `ARecoveryFromAStaleReplica…` | As strict for removals, and stricter for snapshots and refusals. |
| `TheLargestMap…` | It counts the keepers at their bound. The product's limit rose to 18 MiB. |
| an idle group's filter | Outdated by design. Its successor checks both keeping it and giving it up. |
| `NODE_SLOW` | It was new and unreleased, and no older test lost by its going. |
| bad input and noise | Two new methods without arguments join the like. Malformed bodies are still refused. |
| all others | They follow a signature, or add a check. |

## Rot that a tidying store undid

`ABlockThatRotsBeforeItsImport…` failed in none of 72 runs by name, and in a tenth to a half of the runs of its whole package. The import took the block, which was sent only once, and the file read right.

Two guesses were wrong: that the segment had a second copy, and that the bytes had not yet been written. To spoil them again before each request only spoilt them after the import too.
A list of the segments before and after showed the cause. Two seconds after its start, a quiet store moves its few records out of their segment of zeros. A slow run uploads just then.
The store had read the record before the test spoilt it, and wrote a sound copy. So the import was right.

The test's disk now spoils that copy too, as it is written. The test's order of events and its assertions are as before.

`ALocalClusterThroughItsLife` and `EveryFieldOfAWorkloadRuns…` each failed once while two runs of the tests shared the machine, at load averages of up to 700. The first timed out waiting for its cluster to form. The second's message was not kept.
