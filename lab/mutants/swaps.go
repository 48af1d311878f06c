package mutants

// swapClauses are those of a vote that a voter and its successor share.
func swapClauses() []clause {
	const outlasts = "TestAGroupOutlastsAVoterAndItsSuccessorAndThenRemovesEither"
	return []clause{
		without("give-a-successor-its-own-vote", outlasts, "swap.go", "len(voters) >= 3 &&", "false &&"),
		without("forget-a-shared-vote-at-a-start", "TestAVoteStaysSharedAcrossRestartsAndRepeatedChanges", "swap.go", "rows.Incoming == 0", "true"),
		without("part-without-a-majority", "TestTwoVotersDoNotPartIfThatWouldCostTheMajority", "swap.go", "!quorum.Blocks(len(lagging), len(s.Voters))", "(true || §)"),
	}
}
