# 379. Checking the shorter waits

The changes of [373](373-the-quickest-notaries.md), [374](374-slow-leaders-and-returning-followers.md), [384](384-a-copy-goes-by-a-guess.md) and [385](385-going-round-machines-that-stall.md), and the log's runs of segments,
were read and tried by someone who had not written them. No loss and no wrong answer was found.

## What the tests lacked

| gap | now |
| --- | --- |
| The tests of notary sets and of the cross-check had moved to level 3 alone, though every cluster passes through level 2. | Those on a strict stage and the cross-check's run at both. All passed. Those that only open offices, such as the first naming's, passed once at level 2 and stay at 3. |
| No test lost power while appends went on beside a run's recycling, nor went on from such a disk. Without the sync of the folder after each file, the older test still passed. | `ALogGoesOnFromALossOfPowerAtAnyStepOfARunBesideAppends` fails without it. |
| No test had many writes race their substitutes. | `WritesThatGoRoundStallsKeepTheirZonesAndNameEveryShardThatTheySent` fails if a loser is not named, or a winner's place is not checked. |
| A verification's stand-ins could be believed though too few had confirmed, and the test for that still passed: it timed out before they were judged. | `ALateVerificationIsNotReplacedByOneThatTooFewStoresConfirm` fails then. |

Neither test of power notices if `raiseFloor` loses its first sync. A start stops at the first broken frame, so that sync may be needless. It stays.

With the logs of any two or all three voters hung, a command is still given up after 10.6 s of simulated time, and not after the 20 that slow logs now get.

**P354 was narrowed**: a reading that has ended may be repeated. Its test still catches a new leader that begins anew. But it no longer bounds what the last question reads.

## On real processes

At 4973a0e2, on four cores of a machine with a load of 100 to 300.

`varve-lab faults --busy` on nine nodes passed seeds 77001 and 77002, with 38 faults and 250,000 calls. The third was stopped after 4 s.

**The promise check, seed 4101, failed on bounds of time.** It had 8 faults and 53,467 calls, and 82 promises held, among them those on data and answers. A second run, which logged what each node measured, shared those cores for two minutes and was then stopped.

| broken | first run | second | |
| --- | --- | --- | --- |
| P185 | 1 | 2 | A leader that ran for a tenth of the time still led after 20, 22 and 12 s. |
| P36, P38, P187 | 54 | 49 | A probe did not get its commits through in 20 s. In nearly half of them no call had ended, or the last was never sent. All but four fell in minutes when two clusters shared the cores. |

The second run traces P185, which [362](362-checking-level-3-and-its-fixes.md#the-promise-check) had left untraced. The slow node's timers were late by 120 to 360 ms. Its peers' were as a rule late by a few, but they answered with their waits for cores, of 135 to 590 ms.
So the trouble counted as shared, which is [what that fix left](bug-slow-among-starved.md), and the checker makes no allowance for it. For the other three, starvation is inferred and not shown.
