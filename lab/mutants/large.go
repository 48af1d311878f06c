package mutants

// largeClauses keep what is spared a large group from hiding wrong rows or rot.
func largeClauses() []clause {
	return []clause{
		without("believe-the-tally", "TestRowsThatGoWrongInALargeReplicaAreFoundAndOutvoted", "recount.go",
			"wrong = r.claim().isRefutedBy(t.recounted)", "wrong = false"),
		without("miss-writes-during-a-recount", "TestATallyStaysTrueUnderLoadThroughRecountsAndCrashes", "tally.go",
			"t.recounted = t.recounted.Plus(added)", "_ = added"),
		without("tally-below-level-3", "TestNothingIsTalliedOrSentInPiecesBelowLevelThree", "recount.go", "!h.config.AtLevelThree()", "false"),
		inFile("tally-no-deleted-range", "TestTheChangesOfBatchesAddUpToTheRowsWhereverThoseLie", "metadata/tables/sum.go",
			"len(b.own.cleared) == 0", "true"),
		inFile("freeze-without-a-write-back", "TestFrozenRowsStayAsTheyWereAndArriveWholeInPieces", "metadata/tables/writer.go",
			"w.wantsAll.Swap(false) || len(freezes) > 0", "w.wantsAll.Swap(false)"),
		inFile("never-read-a-skimmed-backup", "TestAStartReadsOnlyTheEndsOfALargeFileAndTheScrubTheRest", "backup/large.go",
			"!c.readsAs(ctx, p, rest)", "§ && false"),
	}
}
