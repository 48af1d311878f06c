# The cut-off original of a copied node serves a removed snapshot

Found by: a reader (a model) of [bug 21](bug-21-removed-snapshot.md). It is fixed by narrowing P37; [the fix](#the-fix) follows the first attempt.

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

## The fix

Of the three promises, P37 gives way, since a wrong answer is worse than a refusal. The replica's hour of trust is deleted (`host/word.go`, [journal 172](172-the-hour.md)), and with it a question from every replica to its leader each five minutes.
Every read without a majority takes the path that a restarted replica took already: the notaries of enough machines must tell it of every removal that it lacks (`host/alone.go`).

That path kept its answer for five seconds, and counted on the replica's being told of later removals. A copy is told in the original's place, so the round must now begin after the read has come.
`model/removals.pml` breaks with `TRUST` and with `EARLIER_ROUND`, and holds without them in 6.8 million states on seven machines.

| question | taken | not taken |
| --- | --- | --- |
| How many rounds? | One at a time for each group, 10 ms apart. All the reads that have gathered share the next. | One for each read: each calls every machine, of which there may be 400. |
| When does a round end? | As soon as enough have answered. | When all have, as before. In an outage some are silent, so every read would take one to two seconds. |
| May a majority of replicas vouch where no leader is found? | No. | It would keep more reads, but the old replicas of a forced recovery could vouch for each other behind a cut. |
| Three machines | No snapshot reads without a majority. | Recording removals on all three, and letting two confirm. It bears one faulty disk, but 120cca21 has recorded none of its removals there. It was not built. |
| Must a removal still wait for every replica? | Yes. | A replica of 120cca21 may be in the cluster, and trusts itself for an hour. And a follower that is behind could vouch beside the original. |

### What that broke, and the second step

`TestPromisesHoldWhileDisksAreLostAgedAndDamaged` then failed: for 32 s, with ten of twelve machines up, a namespace's last replica refused a snapshot that nobody had removed.
It had been cut off for a moment, in a namespace whose jobs remove snapshots all the time; its neighbour on the same nodes, which removes none, read on. The notaries knew only an index, so a replica that was behind any one removal could serve nothing.
The hour of trust had hidden that. I had taken "behind a removal" for rare, but the replica that an outage leaves is often the one that lagged. The promise check and 100 seeds had both passed.

| option | verdict |
| --- | --- |
| Trust a replica that is behind, unless a notary knows of a later start of its node | The older process may take the news while the newer serves. To close that needs a round for every group at every start. |
| Record a removal only once every voter has applied it | Sound, but a voter that is slow or full would keep every removal pending. |
| Record it after the telling | A replica that is told, and then loses its leader, is still behind the index. |
| **The notaries keep the latest 64 names of each group, in memory** | Taken. Their files do not change. |

A notary's answer names the removals, and gives an index after which there is no other. That rises when a name is dropped, or the notary restarts. An answer counts only if the replica has applied that far, and the replica refuses just the names.
The two new fields of a note cover a replica that lags behind a removal. The gateway sends a name from level 3 on; until then such a replica still refuses every snapshot. The model breaks without `UNNAMED_INDEX`.

**What P37 now says.** Snapshots and numbered versions read without a majority while most machines answer the replica: three of four to six, and over half of more. That has no limit of time.
If the replica has missed a removal, those must still have its name.
A node that reaches nobody serves none, and nor does a cluster of three without its majority. `--trust-for` now bounds only the access keys.

**What is left.** So many machines that they could confirm each other, such as three of six, are removed with `--force` while they run on behind a cut. They see what the survivors of the other three would.
That is the operator's word that they have stopped, as in [`recover-beside-running`](bug-recover-beside-running.md), and is among the cases where the promises end.

**Tests.** `TestTheOriginalOfACopiedNodeServesNoRemovedSnapshot`, `TestTwoRemovedMachinesOfSixConfirmNoRemovedSnapshotToEachOther`, `TestAReplicaServesAloneOnlyWhileMostMachinesAnswer` and
`TestAReadThatComesAfterARemovalIsNotConfirmedByARoundFromBefore`. For the names, `TestTheLastReplicaServesAllButTheSnapshotWhoseRemovalItHasMissed` and `TestANotaryNamesEachRemovalOrElseOwnsUpToItsIndex`.
The clauses are `serve-alone-unconfirmed`, `serve-alone-behind-a-removal`, `confirm-by-an-earlier-round`, `record-no-name` and `forget-a-name-and-its-index`.

The tests that demanded the hour now demand the refusal: `TestNoSnapshotReadsAtAReplicaThatReachesNobody` and `TestTheLastReplicaOfANamespaceServesNoVersionOnceMostMachinesHaveStopped`.
