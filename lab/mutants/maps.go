package mutants

// mapClauses say on whose word a map is believed.
func mapClauses() []clause {
	return []clause{
		inCluster("trust-two-old-gateways", "TestTwoGatewaysOnDisksFromBeforeThereWasASecondAdminTakeNoRevokedFirstKey",
			"fleet/membership/word.go", "len(gateways) > quorum.FaultyDisks", "len(gateways) >= quorum.FaultyDisks"),
		inFile("give-the-map-of-a-replica-that-starts-alone", "TestAReplicaOfTheRootThatStartsAloneGivesNoWrongMap",
			"metadata/host/second_map.go", "s.mayAnswerAlone(cluster.RootGroup) &&", "(status.Leader == 0 || s.mayAnswerAlone(cluster.RootGroup)) &&"),
	}
}
