package mutants

// copyClauses are those by which an overtaken copy has the stores read what has taken its source's place (rule 3).
func copyClauses() []clause {
	const gateway = "internal/gateway/commit"
	return []clause{
		{mutant{name: "copy-a-new-source-unread", edits: []edit{
			{gateway + "/overtaken.go", "p.pl.packs.RangesRead(p.ns.Id, sources.GetPacks(), sources.GetRanges())", "sources != nil"},
		}}, "TestASmallCopyThatIsOvertakenInItsBatchHasItsNewSourceReadAndNeedsNoSpill", gateway},
		{mutant{name: "name-only-some-sources", edits: []edit{
			{"internal/metadata/namespace/overtaken.go", " || readsHistory(c)", ""},
		}}, "TestTheLogTellsAnOvertakenCopyWhatAQueryWouldAboutItsSources", gateway},
	}
}
