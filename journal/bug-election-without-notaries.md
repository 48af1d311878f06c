# The only voter that could win did not stand

Found by: simulation seed 318000056 ([entry 318](318-a-flaky-test-that-hid-a-stall.md)), and on real processes by an independent tester (a model) of consensus.

**How it showed.** The notaries of 150 namespaces died as their leader was cut off for a second. With all voters connected again, some had no leader for minutes (P36, P38).

**Cause.** With no notary an election needs every vote, so only the longest log can win. A pre-vote needs only a majority, so the other two kept beginning terms. Each term restarted and doubled the time-out of the one that could win.

**Fix.** A voter that is asked for its vote by a shorter log waits only the first time-out in that term, and then stands. It is a rule of time, so no model changes.

Three other ways were thought through, and not built.

| way | why not |
| --- | --- |
| Do the same on a pre-vote. | A voter that is cut off one way sends those for ever, and would undo the doubling that slow disks need. |
| A candidate that waits for its notaries keeps its term. | It would shut out another that can reach the third voter. |
| A candidate whose notaries fail does not double. | Likewise: it would always stand first. |

**Cost.** Where notaries take over half a second, an election that a shorter log was about to win can take one term more.

**Test.** `TestWithoutNotariesTheOnlyVoterThatCanWinSoonStands` in `internal/metadata/consensus`.
