package mutants

// backupClauses are those of going on from a backup (rules 5 and 11).
func backupClauses() []clause {
	const (
		stalled   = "TestWhileTheBackupStallsCommitsGoOnAndNoShardThatItNamesIsErased"
		noReplica = "TestANamespaceWithNoReplicaLeftComesBackWithEveryAcknowledgedSnapshot"
		twoMaps   = "TestKeepersWhoseMapsDifferDoNotGiveUpTheirCopiesForEachOther"
	)
	return []clause{
		inCluster("order-an-erasure-before-the-backup", stalled,
			"upkeep/collect/proofs.go", "!p.Server.BackedUp(one.group, one.index)", "false"),
		inCluster("give-a-verdict-before-the-backup", stalled,
			"metadata/host/backups.go", "answer.ProvedAt = 0; backedUp", "answer.ProvedAt = 0; true"),
		inCluster("acknowledge-a-snapshot-before-the-backup", stalled,
			"metadata/host/backups.go", "err != nil || index == 0", "true"),
		inCluster("settle-a-snapshot-before-the-backup", "TestWhileTheBackupStallsACommitIsSettledAndASnapshotIsNot",
			"metadata/namespace/cited.go", " || hasField(encoded, settleField)", ""),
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
			"backup/group.go", "failTogether(m, g.id, away)", "true"),
		inFile("do-without-keepers-beside-a-full-one", "TestOneFullStoreIsNoExcuseWhileTheOthersAreOnlyMarkedDown",
			"backup/group.go", "failTogether(m, g.id, away)", "len(g.copies) > 0 || §"),
		inFile("do-without-silent-keepers", "TestNothingCountsAsBackedUpWhileTheStoresAreOnlySilent",
			"backup/group.go", "!c.failure().GetFull()", "c.failure() == nil"),
	}
}
