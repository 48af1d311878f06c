# 414. The reading for a large move

**Problem.** `mv -r` has every byte read before it commits, which is by arithmetic 8 hours of a whole cell for 100 TB. That ran at the disks' full speed, nobody could see how far it was, and a new leader began again.

## Going on under a new leader

| option | why, or why not |
| --- | --- |
| Log the place that the reading has reached | It changes the commit's rows and its verification, and so the model. The intents may also change under a place. |
| Stores skip what they have read within some time | The log has no time for the first question, and it would put a clock into rule 3. |
| **Stores remember what they have read for that question** | Chosen. The question is named by its lease and the entry that asked it, so whatever was read under that name was read since it was asked. |

The new leader lists all the packs again, which costs no seeks. A store that has restarted, or has heard nothing of the reading for ten minutes, reads its part again. The second question, after the commit's turn, is as it was: it opens every shard, and remembers nothing.
A store keeps a hash for each shard, and two million at most.

## Pace

Beyond the first 4 GiB, a store that has taken writes lately holds its answer back for three times as long as the question took. The leader has one question of 8 MiB out at each store, so that leaves the disk free for three quarters of the time. An idle store does not rest.
So under load a very large move takes up to four times as long. The quarter is a guess: **its effect on commits' p99 was not measured**, for want of a hard disk.

It meets no other feature. Writes to a transaction are read for by their gateway, and have neither the pace nor the memory. Below level 3 nothing changes.

**Test.** `TestALongReadingReadsEachShardOnceWhoeverAsksAndAnotherReadsItAgain` and `TestALargeMoveShowsItsReadingAndGoesOnUnderANewLeader`. With the leader stopped near the end, 260 shards were opened 910 times, of which 908 are needed without a stop.
