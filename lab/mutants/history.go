package mutants

// historyClauses are those of thinning, of a folder's snapshot, and of idle transactions.
func historyClauses() []clause {
	const (
		seeds             = "TestRandomHistoriesWithThinningAndFoldersSnapshots"
		thinning, folders = "metadata/namespace/tree/thinning.go", "metadata/namespace/tree/folders.go"
	)
	return []clause{
		inFile("thinning-drops-a-day-with-its-hour", seeds, thinning, "lifeMs = max(lifeMs, s.GetKeepDailyMs())", "lifeMs += 0"),
		inFile("thinning-ignores-a-clock-that-went-back", seeds, thinning, "if nextMs < t.unixMs {", "if false {"),
		inFile("thinning-gives-a-date-the-version-before", seeds, "metadata/namespace/tree/thinned_reads.go", "row.Kept.UntilUnixMs <= unixMs {", "row.Kept.UntilUnixMs <= unixMs-hourMs {"),
		inFile("folder-snapshot-keeps-nothing", seeds, folders, "versions != nil && versions.FirstFrom(birth) < death", "versions != nil && false"),
		inFile("folder-snapshot-frees-nothing", seeds, folders, "if upTo > pin.Version {", "if upTo < pin.Version {"),
		inFile("folder-snapshot-diffs-by-traces", "TestADiffFromAFoldersSnapshotFindsAFileThatExpiredVersionsAdded",
			folders, `return t.Folder != "" && t.Version < t.Header.Oldest`, "return false"),
		inFile("folder-snapshot-reads-outside", seeds, "metadata/namespace/tree/tree.go", "!strings.HasPrefix(path, t.Folder)", `!strings.HasPrefix(path, "")`),
		inFile("folder-rollback-claims-everything", "TestARollbackToAFoldersSnapshotLeavesWhatOthersWriteBesideIt",
			"metadata/namespace/folder_snapshots.go", "c.Change.Path = path", "_ = path"),
		inFile("lease-index-misses-older-leases", "TestLeasesFromBeforeLevelThreeAreFoundByTheIndex",
			"metadata/namespace/leases/index.go", "l.noteIndexed(lease, true)", "_ = lease"),
	}
}
