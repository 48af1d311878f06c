package namespace

import (
	"strings"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (s *sim) putting(path string) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, Blocks: []*blockpb.Block{s.drawBlock()}}
}

func deleting(path string) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}}
}

func (s *sim) beginNow(kind pb.Transaction_Kind) *modelTxn {
	return s.open[s.deliver(s.beginning(kind)).Outcome.Transaction]
}

// transactSome runs a transaction up to its commit with nothing between, so that it gets far.
func (s *sim) transactSome() {
	if len(s.open) > maxOpenInSim {
		return
	}
	t := s.beginNow(oneOf(s, pb.Transaction_KIND_LONG, pb.Transaction_KIND_IMPLICIT))
	for range 1 + s.IntN(5) {
		if path := s.drawPath(s.seenBy(t)); t.kind == pb.Transaction_KIND_LONG && s.oneIn(4) {
			s.write(t.ref, s.drawChanges(s.seenBy(t))...)
		} else if _, written := t.edits[path]; !written && s.seenBy(t)[path] != nil && s.oneIn(2) {
			s.write(t.ref, deleting(path))
		} else if !written {
			change := s.putting(path)
			change.Change.IfVersion = oneOf(s, nil, nil, new(s.seenBy(t)[path].at()))
			s.write(t.ref, change)
		}
	}
	s.commitTransaction(t.ref)
}

// raceStagedCommit has other commits meet the paths of a large one, between the pieces of its check and of its fold.
func (s *sim) raceStagedCommit() {
	if len(s.machine.header.Committing) == 0 {
		s.transactSome()
	}
	for _, ref := range keysOf(s.open) {
		t := s.open[ref]
		if t == nil || t.waiting == nil || len(t.edits) == 0 {
			continue
		}
		for i := 0; i < 12 && (t.waiting != nil || s.machine.header.StagedCommit != nil); i++ {
			if s.advanceOnce(); s.oneIn(6) || t.waiting == nil && s.oneIn(2) {
				s.touch(oneOf(s, append(keysOf(t.edits), s.drawPath(nil))...))
				s.checkSome()
			}
		}
		return
	}
}

// touch changes a path by a commit or by a small transaction, which may also write it and take that back.
func (s *sim) touch(path string) {
	ref := ""
	if s.oneIn(2) {
		ref = s.beginNow(pb.Transaction_KIND_LONG).ref
		defer s.commitTransaction(ref)
	}
	if s.history[s.newest()].files[path] != nil && s.oneIn(2) {
		s.write(ref, deleting(path))
	} else if s.write(ref, s.putting(path)); s.oneIn(2) {
		s.write(ref, deleting(path))
	}
}

// comeAndGo creates and deletes a path that a transaction has written, and lets both versions expire if they may.
func (s *sim) comeAndGo() {
	if t := s.open[s.drawTransaction()]; t != nil && len(t.edits) > 0 {
		path := oneOf(s, keysOf(t.edits)...)
		s.write("", s.putting(path))
		s.write("", deleting(path))
		s.advanceSome()
	}
}

// writeFolder gives a transaction one recursive change, which may become a job. Its condition holds for the first file.
func (s *sim) writeFolder() {
	t := s.open[s.drawTransaction()]
	if t == nil {
		return
	}
	change, tree := &varvepb.Change{Path: s.drawFolder(), Recursive: true}, s.seenBy(t)
	if change.Op = (&varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: s.drawRef()}}); s.oneIn(2) {
		change.Op = &varvepb.Change_Delete{Delete: &varvepb.Delete{}}
		for _, path := range keysOf(tree) {
			if change.IfVersion == nil && strings.HasPrefix(path, change.Path) && tree[path].version != uncommitted {
				change.IfVersion = &tree[path].version
			}
		}
	}
	s.write(t.ref, &pb.Change{Change: change})
}

// mendSlowly has a commit wait for one file's packs, which are mended one by one, for longer than its timeout.
func (s *sim) mendSlowly() {
	if len(s.open) > maxOpenInSim || !s.oneIn(3) {
		return
	}
	ref, change := s.beginNow(pb.Transaction_KIND_LONG).ref, s.putting(s.drawPath(nil))
	change.Blocks = append(change.Blocks, simBlock(3), simBlock(7), simBlock(11))
	s.write(ref, change)
	s.changeSomeNode()
	s.commitTransaction(ref)
	s.advanceSome()
	for i := 0; i < 4 && s.machine.Progress().Mending; i++ {
		s.nowMs += mendTimeoutMs * 2 / 3
		if swap := s.rewriting(&pb.Survey{MostBytes: 1}, false); swap != nil {
			s.deliver(swap)
		}
		s.advanceOnce()
	}
}

// offerPacksAgain sends a recent commit's very packs as a new request. While their lease is open they may
// enter again after losing their rows, which is why rule 5 waits for it to end.
func (s *sim) offerPacksAgain() {
	for range 8 {
		if commit := s.log[len(s.log)-1-s.IntN(min(len(s.log), 40))].command.GetCommit(); len(commit.GetPacks()) > 0 && len(commit.Changes) > 0 {
			s.publish(&pb.Commit{Changes: withoutDoorHeaders(commit.Changes), Packs: commit.Packs, Protection: commit.Protection})
			return
		}
	}
}
