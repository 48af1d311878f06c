package mutants

// spareBeyondQuota checks what a lease needs, but gives it all the spare that it asks for.
func spareBeyondQuota() mutant {
	return mutant{"spare-beyond-the-quota", []sign{{"within-quota", ""}}, []edit{
		{"internal/metadata/namespace/leases/quota.go", "(room - extra) / quotaSpareShare", "math.MaxUint64"},
	}}
}

// roomClauses bound what one job, key or namespace may take (rule 10).
func roomClauses() []clause {
	const quota, uncapped = "metadata/namespace/leases/quota.go", "metadata/namespace/leases/uncapped.go"
	return []clause{
		inFile("keep-spare-under-a-lower-quota", "TestAQuotaCountsEachStoredAndStagedByteOnce", "metadata/namespace/leases.go", "leases.IsShared(lease) && ", "false && "),
		inFile("leave-large-jobs-out-of-the-quota", "TestAJobThatIsBeingWrittenIsBoundedOnlyByTheQuota", quota, "+s.leases.uncapped.unstored()", ""),
		inFile("uncap-whatever-is-abandoned", "TestJobsThatVanishFillTheCapAndNoMore", uncapped, "idle <= s.mostIdleBytes()", "true"),
		without("go-on-after-discarding-the-floor", "TestAReplicaRecoversAgainIfItsRecoveryMayHaveEndedOnWhatWasDiscarded",
			"discards.go", "floor.Index > r.applied.Load()", "false"),
		without("let-commands-take-the-last-segment", "TestTwoVotersWhoseQueuesFindNoRoomElectALeaderWithoutTheThirdAndLoseNothing",
			"disk.go", "RoomTimeout: roomTimeout", "RoomTimeout: 0"),
		inCluster("keep-the-ballast-from-the-tables", "TestDeletingAFolderOnADiskThatAnotherProgramHasFilledLeavesRoomToDeleteMore",
			"node/lives.go", "n.diskBallast.Behind(n.syncs)", "n.syncs"),
		inFile("never-lengthen-a-rollbacks-hold", "TestARollbackEndsThoughEachVerificationOutlastsItsHoldAndItsFolderIsWritten",
			"metadata/namespace/source_changed.go", "l.HoldMs = 2 * tookMs", "l.HoldMs = 0"),
		inFile("erase-what-a-start-could-not-read", "TestAReadErrorThatAStartMeetsInTheLogErasesNothingAndTheShardsAreBackOnceItPasses",
			"storage/store/replay.go", "a.unread = !whole", "a.unread = !whole && false"),
		inCluster("keep-the-trash-of-a-refused-namespace", "TestANearlyFullClusterRefusesItsLargestNamespaceFirst",
			"storage/store/tidy.go", "usedForEachFree = 14", "usedForEachFree = 1 << 40"),
		inFile("rest-the-trash-behind-the-room-for-repair", "TestTheTrashIsEmptiedByWhatIsFreeForClients",
			"storage/store/room.go", " - d.holdings.keptBytes()", ""),
	}
}
