package namespace

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// mayDoubt is false for a transaction that began at the newest version, since its pin has kept every deletion.
func (s step) mayDoubt(t *pb.Transaction) bool {
	return t.Branch && t.Base < s.Header.Oldest && s.Header.Level >= level.One
}

// doubtPath is for a written path that is not known to be contested. It passes one whose merge would be the same if it were.
func (s step) doubtPath(l *pb.StagedCommit, t *pb.Transaction, path string, intent *pb.Intent, newest *pb.File) {
	decided := t.OnConflict == ours && !intent.Conditional || t.OnConflict == theirs && intent.File == nil && !intent.Moved
	if newest == nil && !decided && s.mayDoubt(t) && s.tree.ForgottenAt(path) > max(t.Base, intent.Base) {
		l.Doubts = withPath(l.Doubts, path)
	}
}

// doubtFolder is for a claim. Either side leaves a file that came and went absent, so to choose one decides it.
func (s step) doubtFolder(l *pb.StagedCommit, t *pb.Transaction, folder string) {
	if t.OnConflict == "" && s.mayDoubt(t) && s.tree.ForgottenUnder(folder, t.Base) {
		l.Doubts = withPath(l.Doubts, folder)
	}
}

func explainDoubt(t *pb.Transaction) string {
	advice := `Nothing else is contested, so "ours" would override only that`
	switch t.OnConflict {
	case ours:
		advice = `"ours" does not override a condition, so write the path again without one`
	case theirs:
		advice = `So "theirs" cannot tell what to leave out; write the path again to keep it, or else delete it`
	}
	return fmt.Sprintf("not all deletions since version %d are remembered, and a file may have come and gone. %s", t.Base, advice)
}
