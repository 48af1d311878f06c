# restarted-in-an-outage

**Found by** a reader (a model) of the limits, at de1d3e55.

**How it showed.** A replica that restarted while its group had no majority served no snapshot.

**Cause.** Its disk might be from before a removal, and only its group could tell.

**Fix.** A gateway records each removal with the notaries of all machines, as an index of the log, before it tells the replicas. A replica in recovery asks them, and serves snapshots and numbered versions if it has applied that far.
Those who must record and those who must answer have three machines in common (`model/removals.pml`). The new field of a note covers an old disk in an outage, and replaces nothing.
The group's own set would not do: a group waits just when too few of that answer. The model has no change of machines; for that, enough of the replica's own set must answer too.
I first asked only two of those, and a tester (a model) had machines that had joined since confirm a removed snapshot (`TestMachinesThatHaveJoinedSinceARemovalConfirmNoReplica`).

**What is left.** On three machines, or where fewer than three answer, the replica still refuses: two old disks could be all that it hears.

**Tests.** `TestAReplicaThatRestartsInAnOutageReadsItsSnapshots`, `TestAGroupThatWaitsAfterAPowerCutReadsItsSnapshotsAndVersions` and `TestTwoOldVotersThatWaitReadNoSnapshotThatWasRemoved`.

**Cost.** A removal takes a fresh read, and two syncs on every machine. On four to six machines it is pending while any is away.

## Verdict: a chosen wait

A checker (a model) who had not written this read it against the test. The wait is the price of losing nothing, so it is now in the guarantees, and no longer listed as a bug.
`TestTwoOfThreeMachinesReadSnapshotsAfterAPowerCutOnlyOnceTheThirdIsBack` replaces the expected failure: the snapshot is `unavailable`, `status` names the machine, and the snapshot reads once that is back.
