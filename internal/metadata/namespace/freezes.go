package namespace

import (
	"bytes"
	"iter"
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A write that cannot be staged in an implicit transaction, and whose source is written without pause, would be turned back for ever.
// So the second time it freezes its sources: their writers wait until its next attempt, or for a few seconds. No answer's truth
// depends on that. Large commits do not wait, nor does a write that has a freeze of its own, so two never wait for each other. One
// that waits gets none.

const (
	freezeMs   = 3000
	maxFreezes = 32
)

// sourcesOf returns what some of the changes read, as a Source's prefixes.
func sourcesOf(changes []*pb.Change, chosen func(*pb.Change) bool) (prefixes [][]byte) {
	for _, c := range changes {
		if chosen(c) {
			prefixes = addPrefix(prefixes, prefixRead(c.Change))
		}
	}
	return prefixes
}

func (s step) freeze(commit *pb.Commit, id *varvepb.RequestId, lease uint64, prefixes [][]byte) {
	if h := s.Header; commit.Freezes && len(prefixes) > 0 && len(h.Freezes) < maxFreezes {
		h.Freezes = append(h.Freezes, &pb.Freeze{Nonce: bytes.Clone(id.GetNonce()), Lease: lease, Prefixes: prefixes, UntilMs: h.LoggedMs + freezeMs})
	}
}

// thaw ends a request's freezes, and those whose time is up. It reports whether the request had one.
func (s step) thaw(id *varvepb.RequestId) (froze bool) {
	s.Header.Freezes = slices.DeleteFunc(s.Header.Freezes, func(f *pb.Freeze) bool {
		own := bytes.Equal(f.Nonce, id.GetNonce())
		froze = froze || own
		return own || f.UntilMs <= s.Header.LoggedMs
	})
	return froze
}

func (s step) freezes(f *pb.Freeze, lease uint64) bool {
	return f.Lease == lease && f.UntilMs > s.Header.LoggedMs
}

func (s step) hasFreeze(lease uint64) bool {
	return slices.ContainsFunc(s.Header.Freezes, func(f *pb.Freeze) bool { return s.freezes(f, lease) })
}

// frozen reports whether a write must wait. Its paths are a branch's, or with 0 the newest version's.
func (s step) frozen(lease uint64, paths iter.Seq[string]) bool {
	if !s.hasFreeze(lease) {
		return false
	}
	for path := range paths {
		name := []byte(path + "\x00")
		for _, f := range s.Header.Freezes {
			if s.freezes(f, lease) && slices.ContainsFunc(f.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(name, prefix) }) {
				return true
			}
		}
	}
	return false
}
