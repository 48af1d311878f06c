package quorum

// Position names an entry. Raft holds the log that ends at the later position to be the newer.
type Position struct{ Term, Index uint64 }

// Before reports whether a log that ends at p is the older.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}
