# Bug 21. A removed snapshot still reads

**How it showed.** A follower was cut off from its two fellows. They removed a snapshot, and the follower's gateway went on listing it.

**The cause.** Any replica answered for a snapshot, however far behind it was, and whether or not its group had a majority.

**The fix** (`gateway/fixed.go`, `meta/outage.go`). A read at a snapshot or a version asks the leader, like any other, and waits out an election. If that fails, the gateway asks every replica once more, and has six other
nodes do the same, since it may be the only one that is cut off. Only if none finds a leader is one replica's word taken.
For the next 30 s reads skip the wait for an election, but each still looks for a leader first.

**Three faults of the first fix.** It refused these reads for as long as a leader existed and did not answer: for 21 s in a run in which a new leader had a backlog to apply. Now the gateway then asks all replicas, and each
looks through the entries that it has yet to apply (`consensus/unapplied.go`). It vouches for its answer if none of them removes the snapshot, deletes the namespace or changes the members, and if it has forgotten none.
A majority holds every committed entry, so the word of a majority of the same voters is enough, however far behind they are. Only a version's expiry may be missed, and what is served is then still that version.
And in an outage it passed over a replica that knew of the removal, and took the word of one that did not. Now all in reach are asked, and one that knows prevails, if it says so within a second of the first answer.
And it looked for a leader on the lane of calls, which shards can hold up and which may have to be dialled first, and took that silence for an outage: the first case still failed in two runs of five. It now goes by the control lane.

**A replica that reaches nobody.** In one history the other two replicas are dead, and the snapshot must be served. In another they are alive, and have removed it. The replica receives the same messages in both, none.
So either snapshots do not read without a majority, or the removal pays. Leases only choose the first after a delay, and citations exist to outlast outages.

**Seen under load.** The promise check met this remainder once (P28, seed 3202, `clone_paused`). The gateway's node held a follower, had been cut off for 2 s when the removal was acknowledged, and then reached only the paused original of a copied node.
It waited its 4 s for a leader, found none, and took its own replica's word. No majority vouched: the original had begun recovery 1.2 s before the answer, and the third replica was beyond the cut.

**The removal now pays** (`meta/withdraw.go`). Once it is committed, the gateway tells every replica, itself or through six other nodes, and acknowledges only when all have heard. Else, after 3 s, it answers `unknown` and names them.
A replica that is told says "not found" from then on, though it lacks the entry, so one that is cut only from its fellows holds nothing up. Nor does it vouch: the paused original of a copied node, which `Vouch` cannot tell from its copy,
no longer makes a majority with a laggard. A repeat that finds the snapshot removed waits in the same way. So does the deletion of a namespace that has had a snapshot, since only such a one is served without the root's word.
The Go and Python clients end a removal's doubt by sending it again. The promises allow this: the removal is applied, `unknown` is never false, and no commit or read waits.

**Four gaps in that, closed.**
- `Settle` called a removal applied while a replica had not heard. A removal's entry now asks for the snapshot's name to be recorded with its outcome (`say_removed`), and `Settle` then waits as the removal did. Older entries lack the field, and apply as before.
- A second `ns rm` found no such name, and said so at once. It now waits for the replicas of the deleted one, unless its tombstone has been archived.
- Replicas that were opened again after their disk had hung forgot what they had been told, and needed no recovery. The process now keeps it.
- After a restart a replica served as soon as it had recovered, before it had caught up. It now gives no word of its own until it has the log that its recovery named, and has applied any removal there that bears on the read (`consensus.MayLack`).
  So an outage that begins in that moment refuses the read. This one was found by reading, and is tested only in `consensus`.

**A replica that was replaced.** The removal did not wait for one, since the map forgot a replica that had left.
Found by: the promise check (P28, seed 8205, `cut_zone`). A zone was cut off with the namespace's leader, whose replica was replaced 10 s later, by that check's short timers. Within about a second a snapshot
was removed, in 45 ms, and a gateway in that zone listed it. The node was written off 4 s after that.

Now a leaving replica that is struck stays in its namespace's record as *former* (`cluster/changes.go`), and a removal tells it and waits for it like any other. Its own node takes it off the list once it has dropped it (`ACT_FORGET`),
so after an ordinary move the list is empty again at once. The list is in the root's rows, so it outlasts restarts, and it stays with a tombstone. Learners are not listed, since no gateway reads from one.
A strike in an older log lacks the field that asks for this, and applies as before.
That run of the promise check was repeated once, and passed. A seed does not fix its timing, so the tests are the proof: without the wait, both are served the removed snapshot.

**What is left**, each only at a gateway that is cut off with that replica. What is served is always what the snapshot held, since its name is never given again.
- A replica whose node has been written off (after ten minutes) or removed, or that is listed as lost, is not waited for. It cannot be told from a dead one, and to wait for those would be to need an operator after every loss, against P39.
  Nor can it give up by itself after a time, for then the last replica of a group would stop serving its snapshots too, against P37. So P28, P37 and P39 cannot all hold here, and this way no byte is wrong and none out of reach.
  The promise check writes a node off after 10 s, so a long cut can still make it fail. The checker of `test/promises` and of the simulation cannot fail by this: its jobs never read a snapshot once they have sent its removal.
- The map has room for nine replicas of a namespace, former ones included, and beyond that the oldest former one is forgotten. For a group of three that takes six more that have left and not been dropped.
  Nor does it have those that left under an older format. And the gateway goes by its own map, so it misses a replica that both came and left since that.
- The paused original of a copied node is not told, since its copy answers.
- A reader who gives the ID of a deleted namespace that never had a snapshot is served. Either the removal or the read must pay, and both were tried and undone.
  *The removal waits there too.* With one replica dead, every `ns rm` and `DeleteBucket` then ends in `unknown` until that is written off, ten minutes later, since a deleted namespace's replicas are not replaced.
  Two fault tests need a deletion to be acknowledged with a replica away, and failed: `TestNodesThatMissedATombstoneLetGoOf…` and `TestADeletedNamespacesVersionIsNotServed…`.
  *The ID does not stand in for the root's word.* Then such a namespace's versions do not read at all while its group and the root are down, against P37: `TestTheLastReplicaOfAClusterSaysHowToRead…` failed, and so did the second of those.

**The tests.** `TestAMajorityVouchesFor…`, `TestAReplicaThatIsBehindVouches…`, `TestARemovedSnapshotIsGone…` (three), `TestALaneOfCalls…`, `TestASnapshotReadsAtAReplicaThatReachesNobody`, `TestTheDeletionOfANamespaceThatHadASnapshotWaits…`,
`TestALaggardThatWasToldOfARemoval…`, `TestSettleWaitsForTheReplicas…`, `TestARemovedSnapshotStaysGone…`, `TestAReplicaThatHasRecoveredOwns…`,
`Test…WaitsForAReplicaThatHasBeenReplaced…` (two), `TestAReplicaThatLeavesIsFormer…`.
Expected failures: `TestARemovalDoesNotWaitForAReplicaWhoseNodeIsWrittenOff`, `TestARemovalDoesNotWaitForTheOriginalOfACopiedNode`, `TestADeletedNamespacesVersionIsNotServed…`.

**The cost.** These reads now go to the leader, take a ReadIndex round, and wake an idle group; followers no longer share them. They wait for an election, and 4 to 12 s for a leader that is too slow or out of this gateway's reach. They are refused if a majority then does not vouch.
In an outage a gateway's first read waits 4 to 6 s, and each costs about 30 small messages. In that state a query gets 4 s, not 10. Nodes have one new kind of call, and queries and answers new fields.

**While one replica is dead, removals end in `unknown`**, after the client's whole time for retries: until it is back, or its node is written off or removed. By default that is ten minutes, where its replacement used to end the wait after one.
A removal takes one more fresh read, and a call to each replica. Each move of a replica takes one more change of the map, which has a new field and a new act for it.
That call is new. A node of ac70e00 counts as told once it has applied the removal. A removal's entry and its recorded outcome have one new field each.

Since [108](108-what-a-command-has-seen.md) a write-off no longer ends the wait, and the answer says "pending".
