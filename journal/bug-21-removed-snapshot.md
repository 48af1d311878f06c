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

**What cannot be fixed.** Take a gateway and a replica that reach nobody else. In one history the other two replicas are dead, and the snapshot must be served. In another they are alive, and have acknowledged its removal.
The pair receives the same messages in both, none, and so gives the same answer in both. Either snapshots do not read without a majority, or a removal is not acknowledged until every replica has heard of it, so that one dead
node stops it, or a removed snapshot reads there. Leases only choose the first after a delay. Citations exist to outlast outages, so the third stays. What is served is always what the snapshot held, since its name is never given again.
The same goes for a deleted namespace's versions where bug 20's rule allows them, and for a cut that happens to part all seven nodes that look from the leader.

**Seen under load.** The promise check met this remainder once (P28, seed 3202, `clone_paused`). The gateway's node held a follower, had been cut off for 2 s when the removal was acknowledged, and then reached only the paused original of a copied node.
It waited its 4 s for a leader, found none, and took its own replica's word. No majority vouched: the original had begun recovery 1.2 s before the answer, and the third replica was beyond the cut. The check still reports this as a breach.

**The tests.** `TestAMajorityVouchesFor…`, `TestAReplicaThatIsBehindVouches…`, `TestARemovedSnapshotIsGoneInAnOutage…`, `TestALaneOfCalls…`,
`TestARemovedSnapshotIsGoneAtAFollowerThatIsCutOffFromItsFellows`. `TestASnapshotReadsAtAReplicaThatReachesNobody` marks what remains as an expected failure.

**The cost.** These reads now go to the leader, take a ReadIndex round, and wake an idle group; followers no longer share them. They wait for an election, and 4 to 12 s for a leader that is too slow or out of this gateway's reach. They are refused if a majority then does not vouch.
In an outage a gateway's first read waits 4 to 6 s, and each costs about 30 small messages. In that state a query gets 4 s, not 10. Nodes have one new kind of call, and queries and answers new fields.
