package tables

// Bytes is about what a group's rows take on the disk, or will once they are written back. It is 0 if the tables cannot say.
func (db *DB) Bytes(group uint64) int64 {
	if db.enter() != nil {
		return 0
	}
	defer db.users.Done()
	g := db.groupOf(group)
	diskBytes, _ := g.diskBytes(allKeys())
	return max(diskBytes, g.recordBytes()/inflation)
}

func (g *group) recordBytes() (bytes int64) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for _, t := range g.forest.planted {
		bytes += int64(t.sizeBytes())
	}
	return bytes
}
