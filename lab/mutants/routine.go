package mutants

// routineClauses guard what a fleet's routine leaves out: repair during maintenance, and opens and reads that would only be repeated.
func routineClauses() []clause {
	const maintenance, store = "metadata/cluster/maintenance.go", "storage/store/"
	return []clause{
		inFile("admit-maintenance-on-an-old-map", "TestTheRootAdmitsMaintenanceOnlyBesideWhatItsSenderSaw", maintenance,
			"!asked(node) && FateEpoch(node) > command.SeenEpoch", "FateEpoch(node) > 1<<60"),
		inFile("count-on-a-voter-in-maintenance", "TestTheRootAdmitsMaintenanceOnlyBesideWhatItsSenderSaw", maintenance,
			"!asked(node) && !InMaintenance(node)", "!asked(node)"),
		inFile("crowd-a-pack-onto-nodes-in-maintenance", "TestANewPackReadsWithoutAllTheNodesThatAreInMaintenance", "metadata/cluster/placement.go",
			"away <= p.sets.parity", "away > 0"),
		inFile("balance-into-a-crowded-zone", "TestAZoneThatComesBackEmptyIsFilledAgainAndItsLayoutsGrowNoMore", "metadata/cluster/balance.go",
			"fits(to, r.holders, place, r.perZone)", "fits(to, r.holders, place, 9)"),
		inFile("move-all-shards-at-once", "TestAPackOutlastsNewStoresThatLoseWhatBalancingSendsThem", "upkeep/repair/steps.go",
			"mostInOneEntry(needs[0].Pack)", "len(moves)"),
		inFile("drain-all-shards-at-once", "TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem", "upkeep/repair/targets.go",
			"most := mostInOneEntry(need.Pack)", "most := len(places)"),
		inFile("drain-on-from-unread-shards", "TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem", "upkeep/repair/batch.go",
			"\t\tc.readBackUnfinished(ctx, stored)\n", ""),
		inFile("drain-on-from-another-leaders-shards", "TestADrainKeepsAPacksLastOldShardUntilTheNewOnesHaveBeenRead", "upkeep/repair/batch.go",
			"\t\tc.holdBackUnread(ctx)\n", ""),
		inFile("move-on-from-unread-shards", "TestAPackOutlastsNewStoresThatLoseWhatBalancingSendsThem", "upkeep/repair/steps.go",
			"len(moves) > 0 && !p.readBack(ctx, group, c.entered)", "false"),
		inFile("trust-a-listing-after-a-crash", "TestAfterACrashWhatWasWrittenSinceTheVerifiedPointIsReadOnce", store+"listing.go",
			" && s.verified.covers(name, p)", ""),
		inFile("trust-the-index-without-a-listing", "TestARoutineQuestionFindsWhatHasVanishedUnderASoundIndex", store+"listing.go",
			"l.shows(name, p) && ", "l != nil && "),
		inFile("take-a-reading-for-another-question", "TestALongReadingReadsEachShardOnceWhoeverAsksAndAnotherReadsItAgain", store+"long_reading.go",
			"reading.Lease, reading.AskedIndex", "reading.Lease, 0"),
	}
}
