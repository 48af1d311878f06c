package mutants

// inMirror is inFile for a rule that takes two clusters to show.
func inMirror(name, test, file, find, with string) clause {
	c := inFile(name, test, file, find, with)
	c.testFolder = "internal/mirror"
	return c
}

// mirrorClauses are those of bringing a namespace from another cluster.
func mirrorClauses() []clause {
	const imports, life = "metadata/namespace/import.go", "metadata/namespace/mirror.go"
	return []clause{
		inFile("mirror-a-version-twice", "TestAnImportedVersionAppliesOnlyToTheOneBeforeIt", imports, "case v.After != s.Header.Head:", "case v.After > s.Header.Head:"),
		inFile("mirror-past-a-missing-part", "TestAStagedVersionIsMadeOnlyOfAllItsParts", imports, "part.From == m.Staged.GetNext()", "part.From >= m.Staged.GetNext()"),
		inFile("mirror-half-a-version", "TestAStagedVersionIsMadeOnlyOfAllItsParts", life, ` && m.Staged.Next == ""`, ""),
		inFile("mirror-past-the-gate", "TestAnImportNeedsEveryBlockWhole", imports, "lease.Id); refused != nil", "lease.Id); false"),
		inFile("mirror-shows-skipped-versions", "TestVersionsThatAnImportSkipsHaveExpiredEvenWhileItIsFolded",
			imports, "h.Head, h.Oldest = entry.Version-1, entry.Version", "h.Head = entry.Version - 1"),
		inMirror("folders-layer-is-never-let-go", "TestFoldersSnapshotsComeWithoutTheirVersionsAndGoWithAllTheirBytes",
			"metadata/namespace/tree/folders.go", "s.AddCleanup(schema.NumberKey(schema.Intents, row.Layer))", ""),
		inMirror("folders-layer-shows-what-lies-under-it", "TestFoldersSnapshotsComeWithoutTheirVersionsAndGoWithAllTheirBytes",
			"metadata/namespace/tree/folder_layers.go", "OnlyLayers: true", "OnlyLayers: false"),
		inMirror("mirror-skips-its-own-history", "TestAnHoursLastVersionOutlastsASkipUntilItsOwnTime",
			"mirror/skip.go", "return thins(s) && !inOnePeriod(entry, next, time.Hour)", "return false"),
		inFile("mirror-expires-before-its-fold", "TestVersionsThatAnImportSkipsHaveExpiredEvenWhileItIsFolded",
			"metadata/namespace/tree/expiry.go", " || foldsSkipped(h)", ""),
		inFile("mirror-recovers-into-its-sources-numbers", "TestARecoveredMirrorKeepsApartFromItsRecoveredSource", life, "era.Offset(next)", "era.Offset(0)"),
		inCluster("mirror-recovers-below-its-head", "TestAMirrorOfARecoveredSourceIsItselfRecovered",
			"metadata/cluster/mirrors.go", "case reserve.Era > ns.VersionEra:", "case false:"),
		inMirror("mirror-takes-writes", "TestAnUnfinishedMirrorIsReadButNotWritten", life, "return len(c.GetCommit().GetChanges()) == 0", "return true"),
		inMirror("mirror-goes-on-at-its-sources-numbers", "TestAFinishedMirrorGoesOnAtNumbersOfItsOwn", life, "ResumedVersion: next,", "ResumedVersion: h.Head + 1,"),
		inMirror("mirror-gives-a-names-numbers-again", "TestAMirrorTakesNoNumberThatItsNameHasHad",
			"metadata/cluster/mirrors.go", "create.Origin < freed.Origin", "false"),
		inMirror("mirror-frees-its-snapshots-names", "TestARemovedMirrorsNameGoesOnlyToAnotherOfTheSameSource",
			"metadata/cluster/mirrors.go", "case freed.Mirror.GetHadSnapshots():", "case false:"),
		inMirror("mirror-on-the-rows-word", "TestABlockThatRotsBeforeItsImportIsSentAgain", "gateway/commit/imports.go", "len(named.Blocks) == 0", "len(named.Blocks) >= 0"),
		inMirror("mirror-forgets-a-branchs-moves", "TestAMirroredBranchMeetsTheConflictsThatItsSourcesWould",
			"metadata/namespace/mirror_branches.go", "rules.GetMoved()", "false"),
		inFile("mirror-is-found-finished-before-its-backup", "TestWhatShowsAMirrorFinishedOrADaysSnapshotWaitsForTheBackup",
			"metadata/namespace/snapshots.go", "q.header.EraOffset != 0", "false"),
		inFile("mirror-leaves-its-lost-numbers", "TestAnUnfinishedMirrorThatWasRecoveredLeavesItsNameNoNumberThatItMayHaveShown",
			"metadata/cluster/mirrors.go", "deleted.Era != 0", "false"),
		inFile("forget-what-came-and-went", "TestABranchOfAnOldSnapshotConflictsWithAFileThatCameAndWentInExpiredVersions",
			"metadata/namespace/tree/expiry.go", "s.noteDeletion(path, death)", ""),
		inFile("mirror-trusts-half-its-deletions", "TestAMirrorThatLacksAnyPageOfDeletionsDoubtsWhatItCannotKnow", life, "h.DeletionsForgotten = deletionsForgotten(h)", ""),
		inFile("mirror-at-its-siblings-place", "TestASourceGivesItsMirrorsPlacesFarFromEachOtherAndFromItsOwn", life, "s.Batch.Put(schema.TableKey(schema.Places), places)", ""),
		inFile("name-a-lost-block-after-the-mirror", "TestABlockThatTheSourceHasLostIsLostInTheMirrorUntilItIsUploaded",
			"metadata/namespace/blocks/lost.go", "h.Mirror != nil && ", ""),
		inFile("mirror-a-snapshot-unseen", "TestASnapshotThatDiffersFromItsSourcesNeverAppears", "mirror/compare.go", "|| !equal {", "&& !equal {"),
		inFile("mirror-a-torn-branch", "TestABranchThatIsWrittenAllTheTimeComesAsItWasAtOneMoment", "mirror/branches.go", "page.LastWritten <= first.AsOf", "true"),
		inMirror("mirror-finishes-after-a-recovery", "TestAMirrorThatLosesItsWitnessBringsItsBranchesAgain", life, "s.leaseOf(finish.Witness) == 0", "false"),
		inFile("mirror-drops-a-merged-branch", "TestABranchThatIsMergedWhileItIsBroughtComesAsItsMerge", "mirror/finish.go", "len(ended) > 0", "len(ended) < 0"),
		inMirror("mirror-rests-no-untold-name", "TestEveryNameRestsInTheMirrorsOfASourceThatDoesNotTellItsEndedBranches",
			"metadata/namespace/branch_names.go", "s.resting(names.AnyBranch) != nil", "false"),
		inFile("publish-an-excused-repeat", "TestARepeatIsExcusedOnlyWhatItsFirstRunMayHaveCausedAndThenNeverPublishes",
			"metadata/namespace/repeated_jobs.go", "t.Repeat.Excused = true\n\tp.inDoubt", "p.inDoubt"),
		inFile("publish-a-repeat-that-was-refused-again", "TestARepeatThatWasRefusedForItsFirstRunNeverPublishes",
			"metadata/namespace/refusals.go", "i, i+1), true", "i, i+1), false"),
		inFile("mirror-at-its-cousins-place", "TestAMirrorsMirrorKeepsApartFromTheOtherMirrorsOfTheFirstSource",
			life, "era.Heirs(*begin.Family, own)", "era.Founders(*begin.Family, random)"),
	}
}
