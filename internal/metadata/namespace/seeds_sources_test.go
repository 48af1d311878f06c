package namespace

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (s *sim) watches() bool { return s.newer != nil && s.newer.watches }

// followsHead is true of a ref such as ~1. No dates are drawn.
func followsHead(c *pb.Change) bool { return strings.HasPrefix(sourceRef(c.Change), "~") }

func backOf(c *pb.Change) (back uint64, moves bool) {
	ref, _ := names.ParseRef(sourceRef(c.Change))
	return ref.Back, followsHead(c)
}

// atOneHead is asOneCommit with every ref counted back from the same version.
func (s *sim) atOneHead(t *modelTxn, head uint64) planner {
	p := planner{model: s.model, tree: s.history[head].files, edits: edits{}, faults: faults{}}
	for _, w := range t.writes {
		p.protection, p.sources = w.commit.Protection, maps.Clone(w.sources)
		for _, c := range w.commit.Changes {
			if back, moves := backOf(c); moves && back > head {
				p.faults.add(errs.NotFound)
				continue
			} else if moves {
				p.sources[sourceRef(c.Change)] = s.history[head-back].files
			}
			p.add(c)
		}
	}
	return p
}

// hasLostARef reports whether a small commit would now fail to resolve a ref of the implicit transaction's that is no number.
func (s *sim) hasLostARef(t *modelTxn) bool {
	return slices.ContainsFunc(t.changes, func(c *pb.Change) bool {
		ref, _ := names.ParseRef(sourceRef(c.Change))
		_, found := s.versionOf(sourceRef(c.Change))
		return !found && !ref.Numbered
	})
}

// mayHaveSlid reports whether a ref has passed a version that changes what the implicit transaction reads there, or that nobody can
// look at in time.
func (s *sim) mayHaveSlid(t *modelTxn) bool {
	return t.base < s.newest() && slices.ContainsFunc(t.changes, func(c *pb.Change) bool {
		back, moves := backOf(c)
		if !moves {
			return false
		}
		if t.base < s.oldest+back || s.pieceWork < pieceWork {
			return true
		}
		return slices.ContainsFunc(s.history[t.base-back+1:s.newest()-back+1], func(v modelVersion) bool {
			return slices.ContainsFunc(v.changed, func(path string) bool { return covers(sourcePath(c.Change), path) })
		})
	})
}

// mayAwaitFold reports whether a small implicit transaction may wait until it can see what a large commit has changed.
func (s *sim) mayAwaitFold(t *modelTxn) bool {
	return s.watches() && t.isImplicit() && s.machine.header.StagedCommit.GetVersion() > 0 && slices.ContainsFunc(t.changes, followsHead)
}

// judgeRefs comes before judgeImplicit, which takes each ref as it was when it was sent. It reports whether it has accounted for a failure.
func (s *sim) judgeRefs(t *modelTxn, code string) (judged bool) {
	switch code {
	case "":
		p, sent := s.atOneHead(t, s.newest()), s.asOneCommit(t, s.newest())
		if p.faults.certain() || s.hasLostARef(t) || !maps.EqualFunc(p.edits, sent.edits, func(a, b plainEdit) bool { return a.file.equals(b.file) }) {
			breakf("%s made a version, and its refs no longer name what it has read", t.ref)
		}
		s.reachIf(t.base < s.newest() && slices.ContainsFunc(t.changes, slidesInSim), "ref followed")
	case errs.Unavailable:
		s.reachIf(s.mayHaveSlid(t), "ref moved")
		// One that writes twice cannot wait for a fold, to learn whether its ref's move is the cause.
		return s.mayHaveSlid(t) || t.metFold && t.base < s.newest() && slices.ContainsFunc(t.changes, followsHead) && s.failsAtSomeHead(t, errs.Invalid)
	case errs.NotFound:
		return s.hasLostARef(t)
	case errs.Invalid, errs.Conflict:
		if !s.failsAtSomeHead(t, code) {
			breakf("%s got %s, which one commit would not have at any head from %d on", t.ref, code, t.base)
		}
		return true
	}
	return false
}

func (s *sim) failsAtSomeHead(t *modelTxn, code string) bool {
	for head := t.base; head <= s.newest(); head++ {
		if s.atOneHead(t, head).faults.has(code) {
			return true
		}
	}
	return false
}

// slideImplicit copies two folders to one, in two pieces, while files move between the three.
func (s *sim) slideImplicit() {
	if len(s.open) > maxOpenInSim {
		return
	}
	folders := []string{"a/", "b/", "c/"}
	disturb := func() {
		switch from, to := oneOf(s, folders...), oneOf(s, folders...); s.IntN(4) {
		case 0:
			s.touch(from + oneOf(s, "x", "y"))
		case 1:
			s.write("", cp(from+"x", to+"x", from != to))
		case 2:
			s.write("", s.putting("other"))
		}
	}
	t := s.beginNow(pb.Transaction_KIND_IMPLICIT)
	for _, from := range folders[:2] {
		name := oneOf(s, "", "x")
		change := copyAt(oneOf(s, "", "~0", fmt.Sprint("~", s.IntN(3))), from+name, "c/"+name)
		if change.Change.GetCopy().MissingOk = s.oneIn(2); !change.Change.GetCopy().MissingOk {
			change.Change.IfVersion = oneOf(s, nil, new(uint64(0)))
		}
		s.write(t.ref, change)
		disturb()
	}
	s.commitTransaction(t.ref)
	for i := 0; i < 8 && t.waiting != nil; i++ {
		s.advanceOnce()
		disturb()
	}
}

// askAboutVersion wants every pack that a source has in a retained version, whatever has expired or is being folded.
func (s *sim) askAboutVersion() {
	s.endBatch()
	version := s.Uint64N(s.newest() + 1)
	source := oneOf(s, s.drawFolder(), s.drawPath(s.history[version].files))
	asked := &pb.ListReferences{Changes: []*pb.Change{copyAt(names.VersionRef(version), source, "")}}
	var got []*blockpb.Pack
	for more := true; more; {
		page := Answer(&s.batch.Reader, &pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}}, s.nowMs).References
		got, more, asked.From, asked.FromBlock = append(got, page.Packs...), page.More, page.From, page.FromBlock
	}
	for path, file := range s.history[version].files {
		for i := 0; i < len(file.blocks) && s.retained(version) && covers(source, path); i++ {
			want := s.packHolding(file.blocks[i])
			if !slices.ContainsFunc(got, func(pack *blockpb.Pack) bool { return blocks.SamePack(pack.Id, want.Id) }) {
				breakf("%q of version %d is not among the references of %q", path, version, source)
			}
		}
	}
}
