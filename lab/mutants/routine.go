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
		inFile("move-all-shards-at-once", "TestAMoveCountsAMissingShardAgainstWhatThePackCanLose", "upkeep/repair/unread.go",
			"len(places) == 1 && len(unread) == 0", "len(unread) == 0"),
		inFile("drain-all-shards-at-once", "TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem", "upkeep/repair/targets.go",
			"need.Lost || canSpare(m, need.Pack, places, nil)", "true"),
		inFile("drain-on-from-unread-shards", "TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem", "upkeep/repair/batch.go",
			"\t\tc.readBackUnfinished(ctx, stored)\n", ""),
		inFile("drain-on-from-another-leaders-shards", "TestADrainKeepsAPacksLastOldShardUntilTheNewOnesHaveBeenRead", "upkeep/repair/batch.go",
			"\t\tc.holdBackUnread(ctx)\n", ""),
		inFile("move-on-from-unread-shards", "TestNoMoveTakesAPacksLastOldShardAfterBalancingWasInterrupted", "upkeep/repair/unread.go",
			"stays && shard.Replacement != nil && ", "stays && shard.Replacement != nil && c.rank == blocks.RankDrain && "),
		inFile("count-on-a-missing-shard", "TestAMoveCountsAMissingShardAgainstWhatThePackCanLose", "upkeep/repair/unread.go",
			"slices.Contains(unread, shard) || missing(m, shard)", "slices.Contains(unread, shard)"),
		inFile("enter-two-moves-of-one-pack", "TestAMoveIsRefusedIfAnotherShardHasChangedSinceItsSenderLooked", "metadata/namespace/blocks/repair.go",
			"overtaken && s.Header.Level >= level.Three", "overtaken && s.Header.Level > level.Three"),
		inFile("trust-a-listing-after-a-crash", "TestAfterACrashWhatWasWrittenSinceTheVerifiedPointIsReadOnce", store+"listing.go",
			" && s.verified.covers(name, p)", ""),
		inFile("trust-the-index-without-a-listing", "TestARoutineQuestionFindsWhatHasVanishedUnderASoundIndex", store+"listing.go",
			"l.shows(name, p) && ", "l != nil && "),
		inFile("take-a-reading-for-another-question", "TestALongReadingReadsEachShardOnceWhoeverAsksAndAnotherReadsItAgain", store+"long_reading.go",
			"reading.Lease, reading.AskedIndex", "reading.Lease, 0"),
	}
}
