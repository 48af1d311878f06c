package mutants

func mergeIgnoresItsState() mutant {
	return mutant{"merge-ignores-its-state", []sign{{"reviewed", ""}}, []edit{
		{"internal/metadata/namespace/approval.go", `wanted == "" || wanted == mergeState(lease)`, "§ || lease.Transaction.Branch"},
	}}
}

func logIgnoresItsLabels() mutant {
	return mutant{"log-ignores-its-labels", []sign{{"labelled", ""}}, []edit{
		{"internal/metadata/namespace/tree/history.go", "names.HasLabels(entry.Labels, q.GetLabels())", "(§ || len(entry.Labels) > 0)"},
	}}
}

func folderShownOthersMessages() mutant {
	return mutant{"show-a-folders-key-all-messages", []sign{{"limited", "message"}}, []edit{
		{"internal/doors/api/limited.go", "own == 0 || e.CommitterMark != own", "own == 0"},
	}}
}
