package mutants

// backupClauses are those of going on from a backup (rules 5 and 11).
func backupClauses() []clause {
	const (
		stalled   = "TestWhileTheBackupStallsCommitsGoOnAndNoShardThatItNamesIsErased"
		noReplica = "TestANamespaceWithNoReplicaLeftComesBackWithEveryAcknowledgedSnapshot"
		seen      = "TestASnapshotAndItsRemovalAreSeenOnlyOnceTheyAreBackedUp"
		refusals  = "TestOnlyAForcedRecoveryGoesOnWhereABackupMayHaveHadMore"
		twoMaps   = "TestKeepersWhoseMapsDifferDoNotGiveUpTheirCopiesForEachOther"
	)
	return []clause{
		inCluster("order-an-erasure-before-the-backup", stalled,
			"upkeep/collect/proofs.go", "!p.Server.BackedUp(one.group, one.index)", "false"),
		inCluster("give-a-verdict-before-the-backup", stalled,
			"metadata/host/backups.go", "max(w.removed, w.proved)}", "w.removed}"),
		inCluster("acknowledge-a-snapshot-before-the-backup", stalled,
			"metadata/host/backups.go", "reply.GetAwaited(), true", "nil, true"),
		inCluster("settle-a-snapshot-before-the-backup", "TestWhileTheBackupStallsACommitIsSettledAndASnapshotIsNot",
			"metadata/namespace/requests.go", "result := s.recorded(id); result != nil {", "§\nresult.Awaited = nil"),
		inCluster("read-a-snapshot-before-the-backup", seen,
			"metadata/host/backups.go", "reply.Awaited, reply.ProvedAt\n", "nil, reply.ProvedAt\n"),
		inCluster("show-a-removal-before-the-backup", seen,
			"metadata/namespace/cited.go", "max(awaited.GetRemoved(), h.SealIndex)", "h.SealIndex"),
		inCluster("begin-at-a-snapshot-before-the-backup", seen,
			"metadata/namespace/cited.go", "begin.GetRef(), ", ""),
		inFile("show-a-seal-before-the-backup", "TestWhatShowsASnapshotOrASealNamesItsEntryUntilThatIsBackedUp",
			"metadata/namespace/cited.go", "max(awaited.GetRemoved(), h.SealIndex)", "awaited.GetRemoved()"),
		inCluster("recover-beside-an-emptied-keeper", "TestARecoveryNamesTheEmptiedStoreThatHadTheNewestBackup",
			"fleet/salvage/backups.go", "slices.Concat(b.record.GetCurrent(), b.record.GetFormer())", "[]uint32{}"),
		inFile("recover-from-a-backup-that-was-given-up", refusals,
			"fleet/salvage/backups.go", "b.record.GetIncomplete()", "false"),
		inFile("recover-from-a-backup-that-has-shrunk", refusals,
			"fleet/salvage/backups.go", " || heard[peer].GetHad() > b.end.GetIndex()", ""),
		inFile("go-past-the-backup-unrecorded", "TestNothingGoesPastTheBackupUntilTheRootHasGivenItUp",
			"backup/group.go", "rises := s.marks.raise(g.id, s.reached(m, g, record))", "rises := s.marks.raise(g.id, s.reached(m, g, &clusterpb.Keepers{Lack: lack}))"),
		inFile("make-a-snapshot-on-full-stores", "TestFullStoresHoldUpOnlyNewSnapshotsAndCatchUpOnceTheyHaveRoom",
			"backup/listing.go", "Mark{g.held(), g.goal}", "Mark{g.goal, g.goal}"),
		inFile("tell-the-log-before-the-backup", "TestTheLogIsToldOfASnapshotOnceThatIsBackedUp",
			"backup/listing.go", "mark.Made > logged.BackedUp {\n\t\ts.note(g, mark.Made,", "g.goal > logged.BackedUp {\ns.note(g, g.goal,"),
		inFile("count-an-unlisted-keeper", "TestAStoreCountsOnlyOnceTheRootListsIt",
			"backup/group.go", " && slices.Contains(record.Current, cluster.DiskNumber(cluster.Peer(node)))", ""),
		inFile("count-keepers-by-an-old-map", "TestAMapThatIsOlderThanTheLogCountsForNothing",
			"backup/listing.go", "m.Epoch() < logged.KeepersEpoch", "§ && false"),
		inFile("forget-a-keeper-at-once", "TestTheRootForgetsAKeeperOnlyOnceAnotherHasAsMuch",
			"backup/listing.go", "covers(g.held(), logged.KeepersIndex)", "true"),
		inCluster("store-under-a-lease-of-an-ended-era", "TestAfterARecoveryStoresRefuseOldLeasesAndGatewaysTakeNewOnes",
			"metadata/cluster/eras.go", "m.EraEndedEpoch() != 0", "false"),
		inCluster("recover-without-a-keeper", noReplica,
			"fleet/salvage/backups.go", "len(b.unheard) > 0 && !force", "false"),
		inCluster("recover-from-a-survivor-without-a-keeper", "TestARecoveryFromASurvivorWaitsForASilentKeeper",
			"fleet/salvage/backups.go", "survivors findings, force bool) error {", "survivors findings, force bool) error {\nforce = force || len(survivors) > 0"),
		inCluster("prefer-a-survivor-to-a-newer-backup", "TestARecoveryPrefersTheBackupToASurvivorThatLacksPartOfIt",
			"fleet/salvage/backups.go", "c.heir = survivors.newest(); c.keeper == nil", "c.heir, c.end = survivors.newest(), nil; true"),
		inFile("back-up-without-a-sync", "TestWhatIsBackedUpOutlastsALossOfPower",
			"backup/chain.go", "c.write(c.tail, h, record, true)", "c.write(c.tail, h, record, false)"),
		inFile("back-up-across-a-gap", "TestEntriesAfterAGapAndABaseThatIsNotWholeCountForNothing",
			"backup/chain.go", " && p.after <= endOf(path)", ""),
		inFile("back-up-an-ended-era", "TestAKeeperTakesNothingFromAnEraThatHasEnded",
			"backup/keeper.go", "era.Of(h.index) < ns.GetEra()", "§ && false"),
		inFile("give-up-the-newest-backup", "TestAStandInKeepsItsCopyUntilThePreferredKeepersHaveAsMuch",
			"backup/tidy.go", " && least[c.group] >= endOf(c.whole())", ""),
		inFile("give-a-backup-up-for-one-that-goes", twoMaps,
			"backup/tidy.go", "!holdings[i].GetPreferred()", "holdings[i] == nil"),
		inFile("give-a-backup-up-on-an-old-map", twoMaps,
			"backup/tidy.go", " && k.Maps.Map() == m", ""),
		inFile("do-without-keepers-that-are-marked-down", "TestNothingCountsAsBackedUpWhileTheStoresAreOnlySilent",
			"backup/listing.go", "failTogether(m, g.id, away)", "true"),
		inFile("do-without-keepers-beside-a-full-one", "TestOneFullStoreIsNoExcuseWhileTheOthersAreOnlyMarkedDown",
			"backup/listing.go", "failTogether(m, g.id, away)", "(len(g.copies) > 0 || §)"),
		inFile("do-without-silent-keepers", "TestNothingCountsAsBackedUpWhileTheStoresAreOnlySilent",
			"backup/listing.go", "!c.failure().GetFull()", "c.failure() == nil"),
	}
}
