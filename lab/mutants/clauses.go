package mutants

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

const consensusFolder = "internal/metadata/consensus/"

// clause is a mutant whose harm needs more coincidences than a thousand seeds bring. A test of its package stages them.
type clause struct {
	mutant
	test string
	// testFolder is set if the test is in another package.
	testFolder string
}

type stagedClause struct {
	clause
	wasCaught bool
}

// without is for a test of consensus, be the file in one of its parts.
func without(name, test, file, find, with string) clause {
	c := inPart(name, test, file, find, with)
	c.testFolder = filepath.Clean(consensusFolder)
	return c
}

// inPart is for a part of consensus that has the test itself.
func inPart(name, test, file, find, with string) clause {
	return clause{mutant: mutant{name: name, edits: []edit{{consensusFolder + file, find, with}}}, test: test}
}

func clauses() []clause {
	return slices.Concat(notaryClauses(), swapClauses(), sumClauses(), copyClauses(), readClauses(), eraClauses(), mirrorClauses(), historyClauses(), backupClauses(), upgradeClauses(), largeClauses(), lapseClauses(), mapClauses(), storeClauses(), upkeepClauses(), roomClauses(), routineClauses())
}

// folder is that of the test. The parts of a namespace's state machine are tested through the whole.
func (c clause) folder() string {
	const namespaceFolder = "internal/metadata/namespace"
	own := filepath.Dir(c.edits[0].file)
	if filepath.Dir(own) == namespaceFolder {
		own = namespaceFolder
	}
	return "./" + cmp.Or(c.testFolder, own)
}

// notaryClauses are those of going on without a silent voter (rule 8).
func notaryClauses() []clause {
	return []clause{
		without("commit-without-a-note", "TestAnOldDiskWaitsForTheOnlyHolderOfWhatTheNotariesNoted",
			"backing.go", "r.backing.Acknowledge(ReplicaID(m.GetFrom()), start, m.GetIndex())", "false"),
		without("win-without-a-note", "TestWithoutItsNotariesABareMajorityElectsNobody",
			"backing.go", "r.backing.Acknowledge(ReplicaID(m.GetFrom()), start, 1)", "§ && false"),
		without("read-without-a-note", "TestWithoutItsNotariesABareMajorityDecidesNothing",
			"backing/backing.go", "\treturn tally\n", "\tb.backed.Read = max(b.backed.Read, tally.most.Read)\n§"),
		without("count-an-overtaken-promise", "TestNotariesRefuseWhatRestsOnAStartThatHasPassedOverTheLeader",
			"backing/promises.go", "p.start < b.replica.StartOf(p.from.Peer()) || ", ""),
		without("note-for-an-overtaken-start", "TestNotariesRefuseWhatRestsOnAStartThatHasPassedOverTheLeader",
			"notary/notary.go", "start.GetNumber() < n.starts[peer] {", "false {"),
		without("note-before-sync", "TestANotaryAnswersOnlyWhatItsDiskHas",
			"notary/notary.go", "if n.firm == n.changes {", "if true {"),
		without("pass-over-beyond-the-notes", "TestAnOldDiskWaitsForTheOnlyHolderOfWhatTheNotariesNoted",
			"passover.go", "!r.newestOfThoseWhoAnswer().Before(q.noted.Last)", "(true || §)"),
		without("forget-the-noted-term", "TestAVoterThatPassesOverALeaderDoesNotVoteInItsTermAgain",
			"probe.go", ", q.noted.Term)", ")"),
		without("pass-over-with-no-notaries", "TestAGroupWithNoNotariesWaitsWhenOneVoterIsAwayAndAnotherOnlyRestarts",
			"passover.go", "!quorum.IsStrict(set) }) {\n\t\treturn false", "!quorum.IsStrict(set) }) {\n\t\treturn true"),
		inPart("trust-its-own-notary", "TestARestartHearsOfEveryNoteThatCounts",
			"quorum/notaries.go", "peer != self && answers(peer)", "answers(peer)"),
		inPart("note-with-no-disk-to-spare", "TestARestartHearsOfEveryNoteThatCounts",
			"quorum/notaries.go", " - n.field(oldDisksField)", ""),
		inPart("note-within-a-zone", "TestARestartHearsOfEveryNoteThatCounts",
			"quorum/notaries.go", "exceededBy(count, besideAZone) -", "exceededBy(count, max(count, besideAZone)) -"),
		without("leave-the-former-notaries-out", "TestAnImageFromBeforeAChangeOfNotariesHearsOfItFromTheFormer",
			"backing/naming.go", "sets = append(sets, n.notaries)", "sets = [][]uint64{n.notaries}"),
		without("ask-only-the-former-notaries", "TestNotariesThatAnyLogNamesAreAskedToo",
			"passover.go", "add(a.Namings)", "_ = a"),
		without("tell-no-starts-in-a-change", "TestALeaderHearsOfAStartFromAVoterThatTakesANaming",
			"starts.go", "r.changing() || ", ""),
		without("let-all-voters-do", "TestEvenAllVotersDecideNothingOnTooFewDisksAndNameThoseThatTheyLack",
			"backing/holders.go", "return !set.CanNote(holds)", "§ && slices.ContainsFunc(b.voters(), lacks)"),
		without("pass-over-on-a-plain-set", "TestTwoOldVotersFromBeforeTheFirstStrictSetDoNotPassOverTheThird",
			"passover.go", "return !quorum.IsStrict(set) })", "return len(set) == 0 })"),
		without("let-a-lone-voter-hold-alone", "TestALoneVoterOnThreeMachinesBearsTheLossOfOneAndIsStoppedByItsCopy",
			"quorum/notaries.go", "|1<<(oldDisksField*fieldBits), OneZone", "&0, OneZone"),
		without("ask-only-the-presumed", "TestAGroupThatIsFoundedWithoutASetOutlastsImagesFromBeforeItsFirst",
			"passover.go", "everyNode := r.possibleNotaries()", "everyNode := quorum.NotariesFromWire(r.presumedFor(r.members().Voters)).Peers()"),
		without("let-the-root-ask-nobody", "TestAGroupThatPresumesNoSetOutlastsImagesFromBeforeItsFirstOnceItHasHeardOfAFourthMachine",
			"passover.go", "len(everyNode) == 0", "len(r.presumedFor(r.members().Voters)) == 0"),
		without("go-by-the-own-map", "TestOneVoterThatHasHeardOfAFourthMachineMakesTheOthersWait",
			"passover.go", "return len(awaited) == 0, awaited", "return true, nil"),
		without("count-any-later-note", "TestNoOverlappingNoteCountsBeforeItsNotariesHaveIt", "backing/overlap.go", "b.isHeld(n.noting, n.Sets, n.HasAgreed, nobody)", "true"),
		inPart("overlap-no-notes", "TestAnEntryDoesNotWaitForTheNoteOfTheOneBefore", "backing/backing.go", "\t\tb.overlapNote(most)\n", ""),
		inPart("write-twice-on-a-slow-disk", "TestANotaryAnswersAfterOneWriteOfAllItsNotesOnlyIfThatWasSlow", "notary/disk.go", ">= slowSave {", ">= 9*slowSave {"),
		without("look-at-no-starts", "TestAReadCheckIsRefusedIfItRestsOnAStartThatIsOvertaken", "notary/notary.go", ", Starts: n.laterThan(note.Starts)}", "}"),
		without("read-behind-a-note", "TestAFreshReadWaitsForNoNotarysDisk", "backing/backing.go", "\tb.checkReads(state)\n", ""),
		inPart("check-a-read-without-its-echoes", "TestAReadAsksVotersAndNotariesAtOnceAndNeedsBoth", "backing/read_check.go", "min(check.round, echoed)", "max(check.round, echoed)"),
		inPart("check-a-later-read", "TestAReadCheckServesNoRoundThatBeganAfterIt", "backing/read_check.go", "min(check.round, echoed)", "echoed"),
		inPart("check-for-another-start", "TestAReadCheckCountsOnlyWithTheEchoesOfTheStartsThatItNamed", "backing/read_check.go",
			"!b.namesThePromisedStarts(check.note)", "false"),
		without("found-without-a-set", "TestAGroupThatIsFoundedWithItsSetAsksThatWhateverItWouldPresume", "lifecycle.go", ", Notaries: set.ToWire()}", "}").
			and("metadata/consensus/passover.go", "len(everyNode) == 0", "true"),
		without("bear-one-faulty-disk", "TestEvenAllVotersDecideNothingOnTooFewDisksAndNameThoseThatTheyLack",
			"quorum/notaries.go", "FaultyDisks = 2", "FaultyDisks = 1"),
		without("take-a-notary-for-its-voter", "TestTwoOldVotersOfFiveOnFiveMachinesHideNoCommit",
			"passover.go", "slices.Contains(silent, id) || ", ""),
		without("excuse-every-faulty-notary", "TestARestartBearsItsSilenceBesideOneFaultyNotaryButNotTwo", "passover.go", "excuses >= 0", "true"),
		without("presume-no-notaries", "TestWhatAGroupCommitsBeforeItsFirstNamingBearsTwoOldDisks",
			"passover.go", "len(everyNode) == 0", "true"),
		without("record-a-removal-on-too-few", "TestARemovalThatIsRecordedOutlastsTwoOldNotaries", "quorum/removals.go", "+ FaultyDisks + 1 }", "+ FaultyDisks }"),
		without("trust-a-leaver", "TestAVoterThatIsLeavingDoesNotAnswerForTheRest",
			"passover.go", " && isMajority(staying)", ""),
		without("trust-voters-that-all-answer", "TestTwoOldVotersWaitUntilOneHasItsDiskBack", "passover.go", "if r.othersAreSettled() {", "if true {"),
		without("trust-a-voter-below-its-floor", "TestAVoterThatIsBelowItsFloorSparesNobodyTheNotaries",
			"probe.go", "Settled: r.inquiry == nil", "Settled: !r.inRecovery()"),
		without("trust-a-notary-without-its-notes", "TestNobodyIsPassedOverOnTheWordOfANotaryThatHasLostItsNotes",
			"passover.go", " && !p.request.IsFaulty(notary)", ""),
		inPart("note-in-one-file", "TestOneHarmedFileCostsANotaryNothingAndWithTwoItSaysThatItCannotTell",
			"notary/disk.go", "n.changes, n.begun, n.changes > n.saved", "n.changes, n.changes, n.changes > n.saved"),
		inPart("add-to-one-file", "TestHarmToOneCopyCostsNothingAndHarmToBothIsTold", "twin/log.go", "second <- l.addTo(1, addition, at)", "second <- l.addTo(1, nil, at)"),
		inPart("add-below-level-3", "TestBelowLevel3EachFilesRecordHasAllThatWasConfirmed", "notary/disk.go", "n.config.AtLevelThree()", "true"),
		inPart("add-after-a-failed-sync", "TestAnAdditionWhoseSyncHasFailedIsWrittenAgain", "twin/log.go",
			"<-second); err != nil {\n\t\tl.Close()\n", "<-second); err != nil {\n\t\tl.added, l.next = l.added+1, at+pageBytes\n"),
		inPart("pass-over-a-lost-addition", "TestHarmToOneCopyCostsNothingAndHarmToBothIsTold", "twin/log.go", "if !c.has[serial] {\n\t\t\treturn", "if false {\n\t\t\treturn"),
		inPart("answer-from-before-a-lost-addition", "TestANotaryThatHasLostAnAdditionDoesNotAnswerFromAnEarlierNote", "notary/disk.go",
			"lost := contents.Incomplete || ", "lost := "),
		inFile("found-on-an-overtaken-claim", "TestOnlyTheProcessThatHadLastClaimedItsNodeFoundsAReplicaWithoutRecovery",
			"fleet/rollback/claim.go", "c.count != m.Current(w.self).GetCrashes() || ", ""),
		without("revive-a-retired-replica", "TestAReplicaThatIsRetiredAfterAReadErrorStaysStopped", "revive.go", " && !r.halted.Load()", ""),
		inPart("trust-inherited-notes", "TestANotaryWritesAgainWhatAFailedSyncHasLeftInMemory", "notary/disk.go", "\tn.changes++\n\tn.saveSoon()\n", ""),
	}
}

// sumClauses are those of confirming a result by another voter's sum. No simulated fault spoils rows under a good checksum.
func sumClauses() []clause {
	const file, waits = "crosscheck.go", "TestAResultWaitsForASumAndOneThatWasLostIsAskedFor"
	const replaced = "TestEntriesThatWereAppliedAheadAndAreReplacedLeaveNoTrace"
	return []clause{
		without("answer-without-a-sum", waits, file, "!p.checked ||", "true ||"),
		without("never-ask-for-a-lost-sum", waits, file, "l.ticks%askTicks != 0", "true"),
		without("take-any-sum", "TestAResultNeedsOneVoterThatAgrees", file, "own.sum == o.sum", "true"),
		without("take-any-terms-sum", "TestASumOfAnotherTermsEntryConfirmsNothing", file, " || r.term != sums.AheadInTerm", ""),
		without("keep-sums-past-a-term", "TestALeaderThatStepsDownForgetsTheSumsOfItsUncommittedEntries", "replica.go", "\tr.checks.forgetAhead()\n", ""),
		without("commit-what-was-replaced", replaced, "ahead.go", " || committed[i].GetTerm() != e.term", ""),
		without("keep-a-machine-that-was-ahead", replaced, "ahead.go", "r.machine = machine", "_ = machine"),
		without("commit-ahead", "TestWhatIsAppliedAheadIsNeitherReadNorAnsweredNorKeptUntilItIsNoted", "ahead.go",
			"break\n\t\t}\n\t}\n\treturn nil", "break\n\t\t}\n\t}\n\treturn batch.Commit()"),
		without("go-ahead-below-level-3", "TestNothingGoesAheadBelowLevel3", "ahead.go", " && r.host.config.AtLevelThree()", ""),
		without("take-a-copys-sum", "TestACopyOfRowsThatAreInDoubtConfirmsNothing", file, "|| dependent", "§ && false"),
	}
}

// readClauses are those of a fresh read, and of who leads.
func readClauses() []clause {
	const echoes = "TestAnEchoConfirmsOnlyTheReadsThatCameBeforeItsRoundAndInItsTerm"
	return []clause{
		without("hand-over-only-on-an-answer", "TestALeaderWhoseRoundTripOutlastsAnElectionsTimeStillHandsOver", "idle.go", "\tr.hurryHandOver()\n", ""),
		without("join-a-round-that-is-out", echoes, "fresh.go", "\t\tround := r.backing.BeginRound()\n", "§\t\tdefer func() { rs.asked[len(rs.asked)-1].round = rs.asked[0].round }()\n"),
		without("take-an-echo-of-any-term", echoes, "fresh.go", "r.leads() && m.Term == r.term", "r.leads()"),
		inFile("answer-before-the-echoes", "TestAnAnswerThatIsCheckedStillWaitsForTheProofThatItsLeaderLeads",
			"metadata/host/second_query.go", " || !q.confirmed", ""),
	}
}

// caught reports whether the clause's test, which the true code passes as part of `make test`, fails with it.
func (c clause) caught(ctx context.Context, dir string) (bool, error) {
	root, err := os.Getwd()
	if err != nil {
		return false, err
	}
	overlay, err := c.writeOverlay(root, filepath.Join(dir, c.name))
	if err != nil {
		return false, err
	}
	output, err := exec.CommandContext(ctx, "go", "test", "-count=1", "-overlay", overlay, "-run", "^"+c.test+"$", c.folder()).CombinedOutput()
	failed := bytes.Contains(output, []byte("--- FAIL: "+c.test))
	if err != nil && !failed {
		return false, fmt.Errorf("mutant %s: %w\n%s", c.name, err, output)
	}
	return failed, os.WriteFile(filepath.Join(dir, c.name, "test.txt"), output, 0o600)
}

// and also takes out a second rule that would make up for the first.
func (c clause) and(file, find, with string) clause {
	c.edits = append(c.edits, edit{"internal/" + file, find, with})
	return c
}

// storeClauses are those of a store's start. A simulated store seldom has a checkpoint.
func storeClauses() []clause {
	skip := edit{"internal/storage/store/replay.go", "return at, true", "return at, at == c[0]"}
	pass := edit{"internal/storage/store/tails.go", "\tt.indexed[life] = position{segment: t.newest}\n", ""}
	forget := edit{"internal/storage/store/edit.go", "slices.Clone(rows)", "slices.Clone(rows[:0])"}
	return []clause{
		inFile("believe-the-map-about-a-failed-store", "TestAFailedStoreCountsBeforeTheRootHasHeardOfIt", "fleet/admin/failed_stores.go", "if !news {", "if !news || true {"),
		{mutant: mutant{name: "start-skips-the-older-tail", edits: []edit{skip}}, test: "TestPowerLossKeepsWhatAllEndsOfTheLogHaveTakenSinceAnyCheckpoint"},
		clause{mutant: mutant{name: "checkpoint-passes-a-new-segment", edits: []edit{pass}}, test: "TestACheckpointDoesNotPassASegmentThatAnotherEndHasJustBegun"}.
			and("storage/store/replay.go", " || d.accounts.liveBytes(id) == 0", ""),
		{mutant: mutant{name: "edit-forgets-a-saved-run", edits: []edit{forget}}, test: "TestTheShardsOfARunComeAndGoInAnyOrderWhereverTheRunIs"},
	}
}
