# seed-74000545-stays-degraded

**How it showed.** In one simulated cluster of 742, two groups were still `GROUP_DEGRADED` 90 s after the faults had ended.

**Cause.** That seed gives one machine a disk whose every sync takes about 140 ms, and the smallest log. The first guess was that `status` judged a slow follower too harshly. It did not:
the follower was 1 to 8 s behind, at a load of under 10 KB a second. Its log's writer spent nine syncs on each segment of 8 KiB: two to begin it, four on frames of a quarter segment,
and three to retire it. The log then reached its limit, and dropped appends. A usual log has segments of 4 MiB, where the same nine syncs bound a slow disk, and each retirement held up the appends for three.

**Fix.** The segments of one round of trimming leave together, for two of the writer's syncs. Their files are renamed beside the writer, each with a sync of the folder, since a start takes a gap for damage.
No segment is smaller than 16 KiB. With 140 ms a sync and 9 KB a second, the follower was in step after this many of 900 commands:

| | segments of 8 KiB | of 16 KiB | of 32 KiB |
| --- | --- | --- | --- |
| retired one at a time | 35 | not run | 792 |
| retired in runs | 35 | **842** | 882 |
| the same, with frames of 5/8 of a segment | 564 | | |

Larger frames were set aside, since a quarter of a segment is what a full disk keeps for votes.

**Tests.** `TestAFollowerWithSlowSyncsKeepsInStepWhileItsLogIsTrimmed` and `TestARunOfSegmentsHoldsUpTheAppendsForTwoSyncs`. `TestPowerLossAtAnyStepLosesNothingDurable` now retires runs.
