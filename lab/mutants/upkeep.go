package mutants

// upkeepClauses are those of stripes that are only tried (rule 1), of what a block is owed (rule 4), and of moves (rule 6).
func upkeepClauses() []clause {
	by := func(name, test, file, find, with string) clause {
		return clause{mutant: mutant{name: name, edits: []edit{{file, find, with}}}, test: test}
	}
	const owedTest, owedFolder = "TestABlockEndsAsStrongAsItIsOwedAndTheUpgradeMendsWhatLevelOneLeft", "internal/metadata/namespace/protection/"
	const mergeTest, blocksFolder = "TestMergingTouchesNoBlocksRowAndItsSlicesGoWithTheLastBlock", "internal/metadata/namespace/blocks/"
	return []clause{
		by("let-any-copy-answer-the-roll", "TestAStoreThatHasNotReadARangeCannotAnswerTheRollForTheOneThatHas",
			"internal/storage/packs/ranges.go", "quorum{readers, ", "quorum{append(readers, holder(pack.Shards[len(pack.Shards)-1])), "),
		by("copies-under-their-stripes-names", "TestAStripeThatWouldWaitForAStoreIsCopiesUnderNewNames",
			"internal/storage/packs/stripes.go", "= w.sent, w.passedOver()", "= w.sent-1, w.passedOver()"),
		by("copy-a-shard-unchecked", "TestAShardIsCopiedOnlyIfItMatchesTheHashInItsRow",
			"internal/storage/packs/copy.go", "xxh3.Hash(data) != old.Hash", "§ && false"),
		by("slice-a-block-twice", "TestBlocksThatAreSortedByKindAreStillSlicedEachOnce",
			"internal/metadata/namespace/blocks/slices.go", "b.offset, nil, run[1:]", "b.offset, b.hash, run[1:]"),
		by("stop-at-a-merged-stripe", mergeTest, blocksFolder+"cache.go", "steps := 1; entry.via != nil", "steps := 1; steps == 0"),
		by("count-a-death-only-in-the-first-slices", mergeTest, blocksFolder+"cache.go", "known.unreadPack(name), onward", "nil, onward+uint32(name.lease)"),
		by("merge-by-slices-into-another-scheme", "TestOnlyAMergeOfOneSchemeAtLevelThreeSlicesAStripe", blocksFolder+"swap.go", "bySlice && from.pack.data > 1", "§ && false"),
		by("merge-by-slices-at-level-two", "TestOnlyAMergeOfOneSchemeAtLevelThreeSlicesAStripe", blocksFolder+"swap.go", "swap.GetMerges() && s.Header.Level >= level.Three", "swap.GetMerges()"),
		by("admit-an-old-stripe", owedTest, owedFolder+"upload.go", "present.GetParity() > scheme.Parity && p.fit(present)", "§ && false"),
		by("skip-unqueued-copies", owedTest, owedFolder+"upload.go", "recoded && settings.Stripe.Data > 1", "§ && false"),
		by("leave-the-queue", owedTest, owedFolder+"queue.go", "recoded || p.KeepsWaiting(old, to)", "(§) && false"),
		by("forget-what-was-asked", owedTest, owedFolder+"raise.go", "owed.GetParity() > max(had.GetParity(), usual.GetParity(), own.GetParity())", "§ && false"),
		by("take-anothers-read-back", "TestNamespacesThatShareAReadBackEachLearnOfTheirOwnPacks",
			"internal/upkeep/collect/read_back.go", "b.standings[first:]", "b.standings"),
	}
}
