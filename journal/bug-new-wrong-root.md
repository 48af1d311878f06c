# Bug. One root replica's word erased a namespace

**How it showed.** A tombstone that no log had was put in the map of the root's leader. Every node dropped its replica of that namespace, and the stores erased its shards.

**The cause.** Any replica of the root feeds the map, and any node passes it on. Replicas were dropped on the map's word. A store asked the root's leader again, which answered from that same map.

**The fix.** Whoever is about to erase asks each replica of the root what its own rows say, never its map (`meta/second_root.go`). It takes two, or the root's only voter. In a dispute, rows and their copy count as one.
That holds for the shards of a namespace that is deleted or archived, for a replica that is deleted, archived or struck from its group, and for the folder of an earlier incarnation.
A replica that has the seal in its own rows needs only the map. A node that is written off is not guarded, since that erases nothing.

**The tests.** `TestNothingIsErasedOnTheWordOfOneOfTheRootsReplicas` and `TestATombstoneThatOnlyTheRootsLeaderHasErasesNothing` failed without it. So did `TestATombstoneInOneReplicasArchiveErasesNothing` and `TestAnEarlierIncarnationsFolderIsNotDeletedOnTheMapsWord`.

**The cost.** A question to each of the root's replicas where there was one to its leader, or none. Garbage waits while fewer than two of them have the entry and answer within 1.5 s, and so does a new replica on a node that still has a struck one of that group.
Nothing on disk changes. `MapQuery.only_group` and three fields of `Reply` are new.

## A replica that was kept went on serving

At first the fix reopened [bug 21](bug-21-removed-snapshot.md). A replica that was struck, or had missed its namespace's seal, used to go as soon as its node's map said so. Now it stayed for as long as the root was out,
and served what had been removed to a gateway whose map was old. It now answers such a read as if it were gone. `TestAReplicaThatIsKeptForWantOfTheRootServesNoVersion` failed without that.

## The wrong map spread

Found by: the author of the fix above, who left it open.

**How it showed.** Nothing was erased any more, but the wrong map was believed for all else. With a wrong tombstone the namespace was `not_found`, and its shards lay in the trash. With a wrong list of replicas a leader took good ones out of its group.
A wrong name or key sent a request to the wrong namespace, or let the wrong caller in. A node kept a wrong record until the root next changed it.

**The cause.** Each replica of the root, even a learner, put what it had applied straight into its node's cache, and all its rows at each start. Pings, greetings, joins, fresh reads and the saved file all read that cache.

**The fix.** A replica keeps its own map apart, and has one way into the cache (`meta/second_map.go`).

- It takes the changes that the cache lacks, and asks the other voters for a hash of theirs, since the same epoch and at the same entry. It merges them at the first that matches. Each voter keeps its last 64 maps for that.
  The same goes for the rows that it starts with, and for a snapshot. A learner merges nothing, and hears of the map as any node does.
- A fresh read waits until the map at the leader's last command is seconded, even if it has no change, since the leader may have missed one.
- A command's result is seconded as a namespace's is, and is else `unknown`.
- A hash that differs has the rows compared at once, which stops the wrong replica.

**The tests.** These fail without it: `TestWhatOneOfTheRootsReplicasStartsWithReachesNoMap`, `TestAChangeThatOneOfTheRootsReplicasGetsWrongReachesNoMap`, `TestARootsLeaderThatMissedAChangeGivesNoResultAndNoFreshMap` and
`TestAMapThatDiffersHasTheWrongReplicaStoppedAndTheRootGoesOn`. `TestTheRootKeepsUpWithManyChangesWhileAVoterIsDead`, `TestTheRootIsReadWhileOneFollowerIsFullAndTheOtherDead` and `TestAReplicaOfTheRootThatStartsAloneGivesItsMap` guard the good requests.

**The cost.** A change of the map and a result each take one more round to a follower, side by side, and so does the first fresh read after a command that changed nothing. Every voter may ask all the others about a change. None of that was measured.
An unaided leader waits 250 ms. A node whose saved map is older than its rows of the root, or lost, starts with that map, for about a second if it finds nobody.
While the only two voters that run differ on a change, the map stands still and the root answers no fresh read, and so no `node rm`, until a third voter returns. If none ever does, that has no end. Namespaces go on from the last map.
Nothing on disk changes. `Motion.map_since` is new.

## A node passed on its spoiled copy

Found by: the author of the fix above, who left it untried.

**How it showed.** A record that changed in one node's memory was saved under a good checksum, and given to every node that was behind, or joined through it.

**The cause.** Nothing compared a record with what it had been when it arrived.

**The fix.** A cache hashes each record as it merges it, and again before the record leaves in a push, a fetch, a greeting, an admission, a fresh read of the root or the saved file (`cluster/sums.go`). Changes with a record that differs do not leave.
The sender checks, so no node ever refuses a change or has to start over. The saved map stays right, and a restart cures the node.

**The test.** `TestARecordThatHasGoneWrongInMemoryIsNeitherPassedOnNorSaved` fails without it.

**The cost.** A hash of each record that is merged, sent or saved, and a table entry for each. That was not measured. Until such a node restarts or the record next changes, it saves no map and admits no newcomer, and its log says so when it tries to save.
If it leads the root, a node that lacks the record gets no fresh read before it has heard from another. No format changes.

## What is left

In these cases a wrong map still spreads and is believed, though nothing is erased on it. The known bug is `wrong-root`.

- **A replica that is alone.** The root's only voter has nobody to ask. A leader that is [unaided](bug-new-disputed-rows-are-read.md#the-loss-of-one-replica-stopped-the-reads) goes on by itself, or the loss of one node would stop the root.
  So does a voter that starts, and for a second finds no leader and gets no opinion: after a loss of power, its rows may be all that names the others' addresses. Neither does so in a dispute, or while an objection stands.
  That has [since been fixed](bug-spoiled-map-spreads.md).
- **Two that are wrong alike**: by a bug that every replica runs, or since one took a snapshot of the other.
- **A node's own copy.** A node whose map has gone wrong in memory believes it, and no second voter can help it. It [keeps a spoiled record to itself](#a-node-passed-on-its-spoiled-copy). But it still passes on a map that lacks a record, has a wrong epoch
  or list of the root's voters, or took a change that was already wrong when it was merged. `TestATombstoneThatOnlyTheRootsLeaderHasHidesNoFile`, which merges such a change, is expected to fail.
  A checksum of the whole map, made by the root, could show those to the other nodes. It was not built: a node that refuses changes would need a way to start over, and the recovery of old disks relies on every map catching up.
