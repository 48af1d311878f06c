# 318. A flaky test that hid a stall

**Problem.** `internal/node` has caused most failures of `make test`, and entries 281 and 290 repeated it little.

## Earlier finds that had no entry

These are told from their commits, which give no rates.

| commit | at fault | cause and change |
| --- | --- | --- |
| 48341267 | the product | A round of recovery begins with no answers, so for one round trip status said `GROUP_WAITING` of a living node. That now counts as too early to tell. |
| 1e6ecae1 | the product | If a new namespace's group was slow to answer, its creation listed no replicas. They now come from the map. |
| ef60f90f | the product | A wiped node that was paused during its 1.3 s wait to be called founded a second cluster. The wait now counts steps. |
| 83e02408 | tests | They kept one replica, which could lack the last commit. They wait for all. |
| 4b622051 | tests | They met a root short of voters, notaries not yet named, a leader or a copy that had moved, copies in place of a stripe, and a lost answer to `Init`. They now establish each. |
| 2ba285de | a test | A cut-off gateway answers an operator from its own map after 2 s. The test asks again. |

## The test of a lost zone

`NoGroupStopsWithTheZone…` kills the two nodes of one zone, of four, and then created a namespace to show that the root commits. A new namespace needs three meta nodes that are up.
So it passed only in the 1.5 s before the dead were marked down. With a wait for the marks put in, it failed: "3 replicas need as many meta nodes, and only 2 are up".
The other tests that use `awaitRootCommit` keep three meta nodes up, and have no such race.

Two mends failed every time. `SetPublic` is refused in a cluster without a token, and a deletion is never acknowledged while a voter cannot be told.
The test now waits for the marks, commits again, and sees the root apply a deletion.

That took it past the marks for the first time, and showed **a stall in the product**. Each mark has the leader name new notaries, here none. When two marks come close together, it does so twice.
Once the first naming was applied, every set in force was empty. But the second still counted as having notaries, so the leader sent its note to nobody, and waited for an answer.
The root, the namespace or both then stopped, and status asked for the dead voter. No answer was wrong.

A group now needs notes only while some set in force is not empty. `model/notary.pml` already asks for none then.
To send one naming at a time was not tried: a time-out or a new leader could still repeat one.

| failed | before | after |
| --- | --- | --- |
| the zone's test | 2 of 323 | not repeated |
| the same, with delays on its links | 22 of 316 | 0 of 600 |
| `AGroupWithAVoterAwayGoesOnAfterItNamesNoNotariesTwice` | 5 of 5 | 0 of 20 |

## The hunt

Each of the package's 232 tests ran in a process of its own, on seven cores. The median test ran 16 times, and none under 8, so one that fails 1 run in 100 can well remain.
The delays held about 4% of the reads and writes between nodes for up to 50 ms, or, for 0.2% to 2.5% of all, up to 400 ms. The table leaves out the zone's test.

| way | runs | failed |
| --- | --- | --- |
| with delays | 2,607 | 0 |
| with delays, and the process stopped for up to 2 s every few seconds | 917 | 1 |
| under `-race` | 185 | 0 |
| the whole package in one process, beside those | 2 | 1 |
| the same with the changes of this entry, beside other load | 1 | 0 |
| all of `internal/cli` | 4 | 0 |
| all of `consensus` after c49d6c44, plain and under `-race` | 20 and 5 | 0 |
| the new tests of `test/upgrade`, and three new or changed ones of `test/endtoend` | 4 each | 0 |
| the recipes, once their Python packages were installed | 2 | 0 |

Two more changes to tests came of it. `mapAt` gave an empty map when its greeting timed out, and a caller panicked on that, so it asks again.
`ACutOffRootLeader…` would have panicked in a moment without a settled leader, which was found by reading.

## Not mended

- The whole run that failed shared its seven cores with 40 other tests. Beside that panic, two clusters did not form in 30 s, a transaction of 10 s expired in `ATransactionOutlastsACut…`,
  and `OkToStopCountsNoNotary…` was told that only two voters were needed. The cause of the last was not shown.
- `WithoutNotariesAClusterThatStopped…` failed under the longest delays with pauses. Its removal was `unknown`, since the root took over 4 s to go on.
- `UploadsDoNotTakeTheRoom…` had failed once, with no log. It passed 35 runs by name, and reading showed no cause.

## An election that only one voter can win

Simulation seed 318000056 was the only one of over 300 to fail. Its log is the same with and without the fix above, and it still fails at c49d6c44.
A namespace had no leader for over 200 s with all five nodes up. It then went on, and read back right.

Logging from the start made the seed pass, so a replay logged each voter's state only from second 180 on. The group's one notary was a disk that had been wiped, just as the leader was cut off.
Without a notary a candidate needs every vote, and only a leader can name another. The old leader had one entry more than the other two, so it alone could win.
But the other two grant each other's pre-votes, and each of their terms restarts its time-out. Every term without a leader also doubles that, and by then it stood at its limit of 128 to 256 s.

It is not mended. A voter that refuses a candidate for its shorter log could stand sooner, or a candidate whose notaries have all failed could give up. Neither was tried.
