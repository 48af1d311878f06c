# Probation: a voter that may have forgotten

> **Superseded** by [entry 42](42-every-start-is-a-recovery.md): probation is now called recovery, and every start has one.

Raft trusts a disk to keep three promises: the term, the vote, and the entries that were acknowledged. After a crash nothing proves
that the disk is not an older image. The tests in `internal/consensus/probation_test.go` run three scenarios with and without probation.
Without it, acknowledged commands are lost while their only other holder is cut off, and one term gets two leaders.

## The choice

A replica on probation is silent to Raft, so to its group it is down. It probes the other voters, and probation ends in one of two ways.

**All have answered.** Whoever holds one of its promises is then among them. It takes the highest term, with that term's vote spent, and acts
in elections as if the newest log that it was told of were its own. We call that log its floor. Replicas on probation answer too.

**A leader vouches**, when some voter does not answer. The plan said "a leader chosen without it has caught it up", and the obvious proof of that is
a round of ReadIndex. With five voters it is not enough. A candidate holds the forgotten vote and its own. The leader's round is answered by two
others. The replica returns and helps to commit an entry, and then one of those two, which lacks the entry, gives the candidate its third vote.
The leader must commit an entry that it appended after the probe: a majority then refuses every log from before. The model finds the loss with five
voters and none with three, and one of the tests forces it.

Considered only on paper: treating every crash as the loss of the disk. It is simpler, but a power cut would then leave no voter at all.

## What else was wrong

- **A heartbeat can commit the wrong entries.** Raft panics if a heartbeat's commit index is beyond the log, which we expected. But an old image may hold
  entries at that index which the leader later replaced, and Raft commits them without a word. A heartbeat's index is now believed only of a log that
  ends with an entry of that leader.
- **A leader never lowers its record of a follower.** We take the follower out and put it back, in the leader's memory. Done plainly, that lets two
  of four voters commit for a moment, so a stand-in keeps the seat. A forced election or a snapshot would also do (on paper), at a higher price.
- **An answer must include entries that are not synced**, since a leader sends before it syncs.
- **A floor can become unreachable**: its entry may be uncommitted and then lost, or its holder removed. So a replica below its floor keeps asking while
  there is no leader, and any full set of answers replaces the floor.
- **"Every other voter" is hard to name.** Answers carry the newest voters known, and promotions that are in a log but not applied. A removed voter may not know
  it, and go on with a forgotten vote; yet waiting for it would wedge a group that has just replaced a dead one. So replicas shun the voter that was
  removed last, and it is waited for only until all say that they do, or if it and this replica were a majority. A lone voter asks its learners.
- **A node answers for a founder that it has yet to create**, but never for a replica that it has dropped, which may have known of newer members.

The model's first promise was itself wrong. It asked every leader to hold all committed entries of earlier terms, but such an entry may be committed
only in a later term than that leader's.

## What a review found

- **A stopped replica gave no answer.** We had counted on the root to report it lost, but it may be the root's own. With one of five condemned just before a restart,
  the other four waited for ever. It now answers from its log, and so do the replicas of a host whose disk has failed. It cannot campaign, so its log sets
  the floor unless a majority of others have answered. If that floor is out of reach, the group waits and names it.
- **A blank host passed for a founder yet to be made.** Between setting its log aside and forgetting its IDs, it answered "I hold nothing" under the old ID,
  which ended others' probation with no floor. It now says only that the replica is lost. That is no answer, but it lets an operator's word or a clean stop apply without the root.
- **A power cut just after a move wedged the group**, with every node back. The commit index is synced late, so the voters had the removal but did not know it committed,
  and waited for a replica that had been erased. The map's proof that it has left now excuses it, but only to a replica that knows all the voters in the map. A very old
  image would else have nobody to ask.

## Cost

Three hosts in one process, with disks in memory, 200 idle groups and the usual tick. Milliseconds from the last start, three runs each:

| | probation over | every group has a leader | all idle again |
| --- | --- | --- | --- |
| one crashes, without probation | | 858, 799, 711 | 1253, 1143, 1105 |
| one crashes | 2.8, 3.0, 2.7 | 792, 877, 751 | 1163, 1243, 1141 |
| all crash, without probation | | 885, 918, 866 | 1285, 1294, 1242 |
| all crash | 5.4, 2.9, 2.8 | 948, 909, 924 | 1326, 1292, 1318 |

The rest is the election time-out, as before. Such a restart adds nothing to any log. A replica that waits probes each voter once a second, in the batches that all groups share.

## What remains

- A lone voter has nobody to ask, and neither has one whose fellows are all excused. Only the watchers' record can then reveal an old disk.
- If every holder of an entry is rolled back, it is lost, and the group goes on without it.
- Floors and probation are not written down. A stop is clean only if `Host.Settled` says so.
- If one of three voters helps to commit its own removal, and the other that had the entry is then rolled back, the third is asked alone and may lack entries.
  Only a voter that was reported lost and runs again can get there.
- In a group of at most three, a crash during a promotion or a removal can leave the newest log with one that may not campaign. The group then
  waits, and names it, until that one is excused. We found this on paper, and chose the wait over a possible loss.
- The model has no changes of members, and no stopped replicas. Those rules rest on argument and on tests.
  A search of five voters with a rollback and a second crash was given up after 94 million states, with nothing found.
