package mutants

// upkeepClauses are those of stripes that are only tried (rule 1), and of moves (rule 6).
func upkeepClauses() []clause {
	by := func(name, test, file, find, with string) clause {
		return clause{mutant: mutant{name: name, edits: []edit{{file, find, with}}}, test: test}
	}
	return []clause{
		by("copies-under-their-stripes-names", "TestAStripeThatWouldWaitForAStoreIsCopiesUnderNewNames",
			"internal/storage/packs/stripes.go", "= w.sent, w.passedOver()", "= w.sent-1, w.passedOver()"),
		by("copy-a-shard-unchecked", "TestAShardIsCopiedOnlyIfItMatchesTheHashInItsRow",
			"internal/storage/packs/copy.go", "xxh3.Hash(data) != old.Hash", "§ && false"),
		by("slice-a-block-twice", "TestBlocksThatAreSortedByKindAreStillSlicedEachOnce",
			"internal/metadata/namespace/slices.go", "b.offset, nil, run[1:]", "b.offset, b.hash, run[1:]"),
		by("take-anothers-read-back", "TestNamespacesThatShareAReadBackEachLearnOfTheirOwnPacks",
			"internal/upkeep/collect/read_back.go", "b.standings[first:]", "b.standings"),
	}
}
