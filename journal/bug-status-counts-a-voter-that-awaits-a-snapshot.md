# `status` counted a voter that awaited a snapshot

Found by: an independent tester (a model) who ran 120cca21 as an operator would.

**How it showed.** A follower came back after the log had passed it. While it was sent its rows, `status` said `ok`, and that the group could lose one more replica.
Losing one stopped the namespace until the snapshot had arrived. `ok-to-stop` did refuse.

**Cause.** The margin was worked out twice. `status` counted the voters whose nodes were up, and `ok-to-stop` those that the leader finds to keep pace.

**Fix.** Both call `voterMargin`. A leader's report names its voters and those that keep pace, in fields that the message had, but only while one lags.
Such a group is `GROUP_DEGRADED`, and `GROUP_NO_MAJORITY` if it needs that voter. A voter in recovery acknowledges nothing, so it lags too. Without a leader the status still goes by the nodes.

**Feared, and not seen.** To keep pace is to have the commits of 50 ms ago, so health might flicker under load. At 8,000 offered commits a second, with 14 nodes and the load on four cores,
200 of 200 answers were `ok`. A follower whose syncs are slower than that does show as lagging while its group is busy. A looser measure would have loosened `ok-to-stop` too, and was not built.

**Test.** `TestAVoterThatLagsIsInNoMargin`.
