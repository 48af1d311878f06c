package mutants

// upgradeClauses keep a build away from a level that it lacks.
func upgradeClauses() []clause {
	return []clause{
		inFile("join-at-any-level", "TestABuildThatCannotServeAtTheClustersLevelDoesNotJoin",
			"metadata/cluster/members.go", "max(join.NewestLevel, level.One)); err != nil", "§ && false"),
		inFile("raise-the-level-past-a-newcomer", "TestTheLevelDoesNotRiseIfANodeHasJoinedSinceAllWereAsked",
			"metadata/cluster/entry.go", "raise.SeenFatesEpoch != m.state.fatesEpoch", "false"),
		inFile("forget-that-old-rows-are-silent", "TestABlockFromBeforeTheUpgradeFollowsEveryLaterRaiseAndKeepsItsKind",
			"metadata/namespace/protection/asked.go", "askedDefault|askedUnknown", "askedDefault"),
		inFile("overlook-a-raise-before-the-upgrade", "TestTheUpgradeMendsABlockWhoseSecondProtectionWasRaisedBefore",
			"metadata/namespace/protection/asked.go", "outgrown != nil", "§ && false"),
		inFile("keep-an-outdated-base", "TestABaseFromBeforeARiseIsReplacedThoughTheNamespaceIsIdle", "backup/base.go", "c.held.BaseIndex < leastBase", "§ && false"),
		inFile("finish-past-a-backup", "TestWhatAFinishWaitsFor", "fleet/admin/upgrade_finish.go", "h.bases[node] < risenIndex", "false"),
		inCluster("open-a-directory-of-level-1", "TestADirectoryBelowLevel2IsRefusedAndLeftAsItIs",
			"node/levels.go", "max(recorded, saved.Level()) < level.Oldest", "§ && false"),
		inCluster("go-back-after-the-finish", "TestADirectoryOfAnotherFormatIsRefusedAndLeftAsItIs",
			"node/levels.go", "recorded > level.Newest", "§ && false"),
	}
}
