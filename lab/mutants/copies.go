package mutants

// copyClauses are those by which a copy whose source has changed has the stores read the new one (rule 3).
func copyClauses() []clause {
	const gateway = "internal/gateway/commit"
	return []clause{
		{mutant{name: "copy-a-new-source-unread", edits: []edit{
			{gateway + "/source_changed.go", "p.pl.packs.RangesRead(p.ns.Id, sources.GetPacks(), sources.GetRanges())", "sources != nil"},
		}}, "TestASmallCopyWhoseSourceChangesInItsBatchHasTheNewOneReadAndNeedsNoImplicitTransaction", gateway},
		{mutant{name: "believe-a-guess", edits: []edit{
			{"internal/metadata/namespace/commit.go", " || s.liesElsewhere(commit)", ""},
		}}, "TestACopyThatWentByAGuessIsVerifiedAgainIfItsBytesLieElsewhere", gateway},
		{mutant{name: "name-only-some-sources", edits: []edit{
			{"internal/metadata/namespace/source_changed.go", " || readsHistory(c)", ""},
		}}, "TestTheLogTellsACopyWhatAQueryWouldAboutItsChangedSources", gateway},
	}
}
