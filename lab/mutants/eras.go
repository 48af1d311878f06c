package mutants

func inFile(name, test, file, find, with string) clause {
	return clause{mutant: mutant{name: name, edits: []edit{{"internal/" + file, find, with}}}, test: test}
}

// inCluster is inFile for a rule that only whole nodes can show.
func inCluster(name, test, file, find, with string) clause {
	c := inFile(name, test, file, find, with)
	c.testFolder = "internal/node"
	return c
}

// eraClauses are those of recovering a group whose majority is gone (rule 11).
func eraClauses() []clause {
	return []clause{
		without("heed-a-fenced-notary", "TestAnOldMajorityDecidesNothingOnceItsNotariesAreFenced",
			"notary/fence.go", "Term: era.FirstTerm(next)", "Term: 0 * era.FirstTerm(next)"),
		inFile("keep-any-tail", "TestAnHeirDropsWhatALaterLeaderHasReplaced",
			"metadata/consensus/refound_notaries.go", " && noted.Term <= remains.LastTerm", ""),
		inFile("take-a-voters-notary-for-its-log", "TestAVotersNotaryDoesNotHelpToProveThatNothingIsLost",
			"metadata/consensus/refound_notaries.go", "if set.Strict() && ", "if false && "),
		inFile("trust-a-notarys-disk", "TestOldNotariesDoNotProveThatNothingIsLost", "metadata/consensus/refound_notaries.go", "proved && !quorum.Position", "(proved || true) && !quorum.Position"),
		inFile("trust-a-survivors-disk", "TestASurvivorOnAnOldDiskDoesNotSayThatNothingIsLost",
			"metadata/consensus/refound_notaries.go", " || h.replica(group).unsettled.Load()", ""),
		inCluster("recover-with-nobody-outside", "TestTwoNodesThatAreEachAloneDoNotBothRecoverTheRoot",
			"fleet/salvage/root.go", "found := s.surveyRoot(ctx, newest)", "found := s.surveyRoot(ctx, newest); r.Force = r.Force || len(found) == len(newest.Map().Root())"),
		inCluster("recover-the-root-beside-the-unfenced", "TestARootThatRunsOnBehindACutAcknowledgesNothingAfterAnUnforcedRecovery",
			"fleet/salvage/unfenced.go", "if force {", "if true || force {"),
		inCluster("recover-beside-the-unfenced", "TestReplicasThatRunOnBehindACutAcknowledgeNothingAfterAnUnforcedRecovery",
			"fleet/salvage/unfenced.go", "if force ||", "if true || force ||"),
		inCluster("read-in-recovery-past-a-removal", "TestTwoOldVotersThatWaitReadNoSnapshotThatWasRemoved",
			"metadata/host/alone.go", "range missed {", "range missed[:0] {"),
		inCluster("trust-a-survivor-of-an-earlier-era", "TestAReplicaDoesNotSayThatNothingIsLostThoughItsNotariesHaveMissedTheSameEra",
			"metadata/host/eras.go", "OnlyCommitted: outlived", "OnlyCommitted: outlived && false").
			and("metadata/consensus/refound_notaries.go", "loss.None = proved && ", "loss.None = (proved || true) && "),
		inCluster("drop-a-retired-replica-on-a-map", "TestTheLastRetiredReplicaOutlastsTheWordOfALostRoot",
			"metadata/host/eras.go", "group == cluster.RootGroup || !m.Retired(group, id)", "group != 0"),
		inFile("obey-an-ended-era", "TestAStoreErasesNothingOnTheWordOfAnEraThatHasEnded",
			"upkeep/collect/fence.go", "c.fence.eras[name.Namespace] > orderedIn", "false"),
		inFile("keep-an-ended-eras-trash", "TestAStoreErasesNothingOnTheWordOfAnEraThatHasEnded",
			"upkeep/collect/fence.go", "eras[namespace] > f.eras[namespace]", "false"),
		inFile("let-leases-outlive-their-era", "TestARecoveryEndsLeasesAndTransactionsAndKeepsBranches",
			"metadata/namespace/era.go", "\ts.endAllButBranches(gap)\n", ""),
		inFile("trust-a-survivors-rows", "TestARecoveryHasTheStoresCheckedAndKeepsTheLostShardsForAWeek",
			"metadata/namespace/era.go", "\ts.blocks.DoubtStores()\n", ""),
		inFile("quarantine-only-open-leases", "TestWhatTheNewEraLetsGoStaysForTheWeekAndThenGoesThoughNobodyWrites",
			"metadata/namespace/schema/gaps.go", "h.Level >= level.Two ||", "h.Level > level.Newest ||"),
		inFile("give-a-lost-version-again", "TestRefsStepOverTheGapsOfRecoveries",
			"metadata/namespace/era.go", "ResumedVersion: s.Index + h.EraOffset", "ResumedVersion: h.Head + 1"),
		inFile("promise-an-era-twice", "TestANodePromisesAnEraOnceAndThenTakesNoOlderMap",
			"metadata/cluster/root_era.go", "next <= c.Era()", "next < c.Era()"),
		inFile("take-a-fenced-roots-map", "TestANodePromisesAnEraOnceAndThenTakesNoOlderMap",
			"metadata/cluster/cache.go", "of < c.Era(), ", ""),
		inFile("give-a-lost-namespaces-versions-again", "TestARecoveredRootGivesNoNumberThatTheLostOneMayHave",
			"metadata/cluster/directory.go", "era.Start(m.state.Era())", "era.Start(0)"),
		inFile("deposit-in-memory", "TestADepositOutlastsALossOfPowerAndIsRefusedToAFencedRoot",
			"fleet/membership/deposit.go", "m.savedEpoch >= epoch", "true"),
	}
}

// lapseClauses bound what a node serves while it is cut off.
func lapseClauses() []clause {
	const keys = "TestAGatewayOpensNoNamespaceAfterAnHourWithoutTheRootOrARestart"
	return []clause{
		inFile("trust-a-map-for-ever", keys, "doors/access/lapse.go", "trust.HasLapsed(*heard, n.trustFor)", "false"),
		inFile("trust-a-map-after-a-restart", keys, "doors/access/lapse.go", "heard == nil || ", "heard != nil && "),
		inFile("serve-alone-unconfirmed", "TestAReplicaServesAloneOnlyWhileMostMachinesAnswer", "metadata/host/alone.go", "\treturn known\n", "\treturn known || true\n"),
		without("serve-alone-behind-a-removal", "TestARemovalThatIsRecordedOutlastsTwoOldNotaries",
			"notary/removals.go", " || lastUnnamedRemoval(note) > asker.Applied", ""),
		inPart("forget-a-name-and-its-index", "TestANotaryNamesEachRemovalOrElseOwnsUpToItsIndex",
			"notary/removals.go", "max(r.unnamed, r.named[0].Index)", "r.unnamed"),
		inCluster("record-no-name", "TestTheLastReplicaServesAllButTheSnapshotWhoseRemovalItHasMissed",
			"metadata/route/record_removal.go", "m.ClusterLevel() < level.Three", "m.ClusterLevel() <= level.Newest"),
		inFile("confirm-by-an-earlier-round", "TestAReadThatComesAfterARemovalIsNotConfirmedByARoundFromBefore",
			"metadata/host/alone.go", "for _, c := range reads {", "for _, c := range append(reads, s.unconfirmed.take(group)...) {"),
	}
}
