# Bug. `status` went by a replica that was cut off from its group

**How it showed.** A namespace's leader was cut off from the other replicas, while stores and gateways still heard its node. Protection was raised through its successor.
Another gateway's `status` said `ok` while a block was still weak (P87), and went on saying `ok` of a namespace that was set to one copy (P45).

**Cause.** `status` takes its census from any replica, so that it wakes no idle group. A gateway asks the one that it last knew to lead, and that answered from its old rows for as long as the cut lasted.

**Fix.** Each node's report, which `status` asks for anyway, lists the replicas that it leads with, and their terms. If another replica than the leader of the highest term gave the census, the leader is asked too, and the newer answer counts.

**Attacked.** If the gateway did not hear the new leader, the old one was the only one that said it led, and its count stood, even over a newer one from a follower. Now a count names the last entry that its replica has applied (`Counted.applied`), and the newest stands.
While a replica's node is silent and not marked down, all the others are asked (`TestStatusGoesByTheNewestReplicaThatItHearsWhileTheLeaderIsSilent`). A gateway that hears only a stale replica still has only its count, and names the other nodes as silent.
The old count still stood once the new leader had died and been marked down, since such a node is not asked, and so was not silent. Now that too has all the others asked (`TestStatusGoesByTheNewestReplicaThatItHearsWhileTheLeaderIsDown`).

**Test.** `TestStatusDoesNotGoByAReplicaThatIsCutOffFromItsGroup` in `internal/node`.

**Cost.** A new field, `Report.leading`, of about 25 bytes for each group, and a second question for each namespace whose leader was not asked first. No group is woken.

Asking past a leader that is down held, by reading: if the second round runs out of time, the first count stands.
