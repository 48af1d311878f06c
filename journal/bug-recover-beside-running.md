# recover-beside-running

**Found by** a reader (a model) of the limits, at de1d3e55.

**How it showed.** All three replicas were cut off, and `ns recover` went through with no `--force`. They went on acknowledging commits, which were lost.

**Cause.** Three voters needed no notary, so the fence did not reach them. Nor did the command ask whether the silent nodes could decide.

**Fix.** With [strict sets](bug-old-voter-old-notary.md) every decision needs holders. If half of the voters are silent, the command is refused unless the silent members of their set are too few, even beside two fenced ones that go back to images.
No replica may be left to name the set, so notes carry it. That new field covers a cut with all replicas behind it, and replaces nothing. This check is argued, and not modelled.

A group that has its majority and waits is still not recovered: `node rm` ends that wait, and loses nothing.

**What no rule mends.** With `--force`, and on three machines, the old replicas may have all the holders that they need. They see just what they would if the other machines had died, when they must go on.
Nothing that they hear changes when the recovery runs, so this covers what they acknowledge after the cut and before it, too. Only a lease could end that, and it would stop a group whose other machines had truly died (P36).

**Seed 3000700108 of the disaster drill** is this bug. It replays at c74f7473, and keeps its course if the drill only records when each snapshot was acknowledged.
Of seven machines, three were cut off at about 42.1 s, with all of the namespace's voters and the root's majority. One of them acknowledged the lost snapshot at 45.3 s.
The unforced recovery was refused at 62.9 s, since those replicas "may only be cut off". The forced one kept version 683, and did not say that nothing was lost. The snapshot was of version 684.

**Test.** `TestReplicasThatRunOnBehindACutAcknowledgeNothingAfterAnUnforcedRecovery`.

**Cost.** Below ten machines a recovery mostly needs `node rm` first, or `--force`.

## Verdict: no design prevents it

A checker (a model) who had not written this read the reason against the code and the test. It holds: no message reaches the old side, which must go on when the other machines have died. So the promises end here, and it is no longer listed as a bug.
`TestWhatReplicasAcknowledgeBehindACutAfterAForcedRecoveryIsReportedAsLost` replaces the expected failure. If the old side commits, the recovery has not said that nothing was lost. After the cut, nodes of both sides say that this version is lost, and the snapshot is kept.
