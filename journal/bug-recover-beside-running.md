# recover-beside-running

**Found by** a reader (a model) of the limits, at de1d3e55.

**How it showed.** All three replicas were cut off, and `ns recover` went through with no `--force`. They went on acknowledging commits, which were lost.

**Cause.** Three voters needed no notary, so the fence did not reach them. Nor did the command ask whether the silent nodes could decide.

**Fix.** With [strict sets](bug-old-voter-old-notary.md) every decision needs holders. If half of the voters are silent, the command is refused unless the silent members of their set are too few, even beside two fenced ones that go back to images.
No replica may be left to name the set, so notes carry it. That new field covers a cut with all replicas behind it, and replaces nothing. This check is argued, and not modelled.

A group that has its majority and waits is still not recovered: `node rm` ends that wait, and loses nothing.

**What no rule mends.** With `--force`, and on three machines, the old replicas may have all the holders that they need. They see just what they would if the other machines had died, when they must go on.

**Test.** `TestReplicasThatRunOnBehindACutAcknowledgeNothingAfterAnUnforcedRecovery`.

**Cost.** Below ten machines a recovery mostly needs `node rm` first, or `--force`.
