package namespace

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const dayMs = 24 * 3600_000

// spellOut is equal for commits with the same paths and contents.
func spellOut(changes []*pb.Change) string {
	var lines []string
	for _, c := range changes {
		lines = append(lines, spellChange(c))
	}
	return inAnyOrder(lines)
}

func inAnyOrder(lines []string) string { return strings.Join(slices.Sorted(slices.Values(lines)), " ") }

func spellChange(c *pb.Change) string {
	bare := c.CloneVT()
	bare.Change.IfVersion = nil
	if from := bare.Change.GetCopy(); from != nil {
		from.MissingOk = false
	} else if gone := bare.Change.GetDelete(); gone != nil {
		gone.MissingOk = false
	}
	line, _ := bare.MarshalVT()
	return fmt.Sprintf("%x", line)
}

// spelled is what a key compares. For a long transaction that is the files that it ends with, but for those
// that a restore wrote, and its deletions, moves and restores as they were asked for.
func (t *modelTxn) spelled() string {
	if t.kind != pb.Transaction_KIND_LONG {
		return spellOut(t.changes)
	}
	var lines []string
	for _, c := range t.changes {
		switch {
		case restores(c) && len(lines) > 0:
			lines = []string{spellChange(c) + " after (" + inAnyOrder(lines) + ")"}
		case restores(c) || c.Change.GetDelete() != nil || c.Change.GetCopy().GetMove():
			lines = append(lines, spellChange(c))
		}
	}
	for path, e := range t.edits {
		if e.file != nil && !e.restored {
			put := &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: e.file.put}}
			lines = append(lines, spellChange(&pb.Change{Change: put, Blocks: e.file.blocks, Object: e.file.object}))
		}
	}
	return inAnyOrder(lines)
}

// runAgain runs a job twice under one key. The second run may go another way, to the same end or to another.
func (s *sim) runAgain() {
	if len(s.open) > maxOpenInSim {
		return
	}
	changes, options := s.drawChanges(s.history[s.newest()].files), &varvepb.CommitOptions{IdempotencyKey: fmt.Sprint("job", s.serial)}
	byS3 := s.oneIn(3)
	for range 2 {
		ref := s.beginNow(pb.Transaction_KIND_LONG).ref
		if first := changes[0].Change; !first.Recursive && s.oneIn(2) {
			s.write(ref, s.putting(first.Path))
		}
		for _, i := range s.Perm(len(changes)) {
			change := changes[i].CloneVT()
			if byS3 && change.Change.GetPut() != nil && s.oneIn(2) {
				change.Object = &pb.Object{Headers: []string{"Content-Encoding", oneOf(s, "gzip", "gzip", "br")}}
			}
			s.write(ref, change)
		}
		s.deliver(&pb.Command{Request: s.newID(), Op: &pb.Command_CommitTransaction{
			CommitTransaction: &pb.CommitTransaction{Transaction: ref, Options: options},
		}})
		s.advanceSome()
	}
}

// saysForgotten reports whether the answer about an ended transaction is the code for a forgotten transaction outcome. It
// may be from a day after the transaction began, and must be from then on.
func (s *sim) saysForgotten(ref string, result *pb.Result, code string) bool {
	forgotten := result.Error.GetCode() == code
	if forgotten && s.nowMs-s.lives[ref].beganMs < dayMs || !forgotten && s.ended[ref].code == errs.Unknown {
		breakf("got %v for %s, which began at %d and ended with %+v", result, ref, s.lives[ref].beganMs, s.ended[ref])
	}
	if forgotten {
		s.reachIf(s.ended[ref].version != 0, "fate forgotten")
		s.ended[ref] = ending{code: errs.Unknown}
	}
	return forgotten
}

// passDays also asks after a transaction that may have been forgotten meanwhile.
func (s *sim) passDays() {
	if !s.oneIn(3) {
		return
	}
	s.nowMs += oneOf[uint64](s, dayMs/2, dayMs-1, dayMs)
	if s.advanceSome(); len(s.ended) > 0 {
		s.commitTransaction(oneOf(s, keysOf(s.ended)...))
	}
}

// outliveTransactionOutcomes lets two days pass. The machine counts a day only when an entry tells it the time.
func (s *sim) outliveTransactionOutcomes() {
	for range 2 {
		s.nowMs += dayMs
		s.settleDown()
	}
}
