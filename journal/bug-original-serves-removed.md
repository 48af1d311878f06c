# The cut-off original of a copied node serves a removed snapshot

Found by: a reader (a model) of [bug 21](bug-21-removed-snapshot.md). It is open.

**How it shows.** A node is cut off, and a copy of its disk is started. The copy confirms a removal. The original serves that snapshot until `--trust-for` ends. So does a node that runs on behind a cut after `node rm`.

**Cause.** A removal waits for one answer from each replica, and for none from a node that an operator has called gone.

**The attempt, which failed** ([its code](bug-original-serves-removed.patch)). A node that has restarted takes a removal in, but does not confirm it until the trust of its former run has ended.

| run | outcome |
| --- | --- |
| The bug's test, with a trust of 8 s | The removal waits, and the original then refuses. So it closes the case of a copy. |
| One follower is stopped and started, with the default trust | Each `snapshot rm` is `unknown`, and advises `node rm` of that sound node. It was watched for 30 s, and lasts an hour. |

So after every crash, power cut or rolling upgrade, no snapshot of that node's namespaces could be removed for an hour, nor any of them that has had one be deleted. That is plain use, against a bug that takes a cloned
machine or a false `node rm`, and serves only what the snapshot held. It was not landed. To wait only after a change of address would pass the test and miss a cloned machine. To spare clean stops would leave the crashes. Neither was built.

**No rule has all three.** The original hears nothing, just as the last replica of a dead group does, which must serve for an hour (P37). The others see a node that has restarted, after which work must go on (P38).
If it does, the original serves what was removed (P28). For a removed node, the operator's word takes the place of the restart (P103).

**Beyond the hour.** A lead said that three removed machines of six confirm each other's snapshots with no limit of time. They do: they see just what three survivors would, who go on serving by P37.
The test has no token. With one, their gateways open no namespace after the hour, and a gateway that reaches the root knows that they are removed.

**Tests.** `TestTheOriginalOfACopiedNodeServesNoRemovedSnapshot` and `TestThreeRemovedMachinesOfSixConfirmNoRemovedSnapshotToEachOther` are expected to fail.
