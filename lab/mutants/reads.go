package mutants

// absenceFromAFollower believes a replica which says that a snapshot or a version is not there, though it may only lag.
func absenceFromAFollower() mutant {
	return mutant{"believe-a-lagging-replicas-absence", []sign{{"fixed-snapshots", ""}, {"held", ""}, {"linearizable", ""}, {"true-errors", ""}, {"durable", ""}}, []edit{
		{"internal/metadata/route/vouched.go", "\t\t\tif !hasVersion(a.answer, query) {\n", `
			if a.answer.GetError().GetCode() == errs.NotFound && query.GetLocateMany() != nil {
				for range query.GetLocateMany().Files {
					a.answer.Many = append(a.answer.Many, &pb.Located{Error: a.answer.Error})
				}
				return &pb.Answer{Many: a.answer.Many}, false
			}
			§`},
	}}
}
