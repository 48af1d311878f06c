package namespace

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A rollback names only the files that differ, and the stores read only those (rule 3). If another write overtakes it, it comes
// to put back a file that nobody has read. So the log takes no answer of the stores' that is older than such a write.
//
// A file that comes late to a copy's source has been read or received for its own commit, but perhaps before the copy was asked for.
// So no write takes a file that is younger than its question. And a source such as ~1 slides to another old version with every commit.

const longestHoldMs = 20_000

func refuseChangedSource() *pb.Result {
	return &pb.Result{SourceChanged: true, Error: errs.New(errs.Unavailable, "another write has overtaken the stores' check of its bytes; nothing was applied")}
}

// presentSources spares a batch's copy, whose source has changed, the query before its next attempt, which would cost it a second beat
// (journal 241). It is nil unless it has all the stored bytes that the commit names.
func (s step) presentSources(commit *pb.Commit) *pb.SourceRanges {
	if s.Header.Level == level.Zero || s.decoded.command.GetBatch() == nil {
		return nil
	}
	return s.rangesOfSources(commit)
}

// liesElsewhere reports whether a copy's stores have read anything but what its sources now are (model/guess.pml).
func (s step) liesElsewhere(commit *pb.Commit) bool {
	if commit.RangesRead == nil {
		return false
	}
	sources := s.rangesOfSources(commit)
	return sources == nil || SumOfRanges(sources.Packs, sources.Ranges) != *commit.RangesRead
}

// SumOfRanges covers each shard too, since a store may still have one that repair has replaced.
func SumOfRanges(packs []*blockpb.Pack, ranges []uint32) uint64 {
	text := make([]byte, 0, 1024)
	for _, pack := range packs {
		text = append(text, byte(pack.GetScheme().GetData()), byte(len(pack.Shards)))
		text = binary.BigEndian.AppendUint32(text, pack.Size)
		for _, shard := range pack.Shards {
			text = block.NameOf(0, pack, shard).Append(text)
			text = binary.BigEndian.AppendUint32(text, shard.Node)
			text = binary.BigEndian.AppendUint32(text, shard.Incarnation)
			text = strconv.AppendBool(text, shard.Faulty)
		}
	}
	for _, end := range ranges {
		text = binary.BigEndian.AppendUint32(text, end)
	}
	return xxh3.Hash(text)
}

// rangesOfSources is what a query would list for a commit's copies. It is nil if they are many, or if the commit reuses any other bytes.
func (s step) rangesOfSources(commit *pb.Commit) *pb.SourceRanges {
	page, blocks := referencePage{References: &pb.References{}}, 0
	for _, c := range commit.Changes {
		if c.Reuse != pb.Reuse_REUSE_HINT || readsHistory(c) {
			return nil
		} else if !CopiesInPlace(c) {
			continue
		}
		for _, b := range s.tree.Head().File(sourcePath(c.Change)).GetBlocks() {
			blocks++
			if blocks > maxRangedPacks {
				return nil
			}
			row, pack := s.blocks.Locate(b.Sha256)
			if page.placeOf(row.Pack) < 0 {
				page.Packs = append(page.Packs, pack)
			}
			page.addRange(row.Pack, row.Offset, row.Offset+row.Size)
		}
	}
	return &pb.SourceRanges{Head: s.Header.Head, Packs: page.Packs, Ranges: page.Ranges}
}

// slideOf returns how far behind the head a change's source may follow it, or 0 if it does not.
func slideOf(c *pb.Change) uint64 {
	if ref, err := names.ParseRef(sourceRef(c.Change)); err == nil && !ref.Numbered && ref.Snapshot == "" {
		return ref.Back
	}
	return 0
}

func (s step) hasSlid(commit *pb.Commit) bool {
	return commit.AskedHead != nil && *commit.AskedHead != s.Header.Head && slices.ContainsFunc(commit.Changes, func(c *pb.Change) bool { return slideOf(c) > 0 })
}

// sourceMayMove reports whether a change's source is a ref that other commits can make name another version: also ~0, and a date.
func sourceMayMove(c *pb.Change) bool {
	return sourceRef(c.Change) != "" && names.IsMoving(sourceRef(c.Change))
}

// CopiesInPlace reports whether a change is a copy or move whose source is the tree that it changes.
func CopiesInPlace(c *pb.Change) bool { return c.Change.GetCopy() != nil && sourceRef(c.Change) == "" }

// readsNewest reports whether other commits can change what a commit's change takes.
func readsNewest(c *pb.Change) bool { return sourceMayMove(c) || CopiesInPlace(c) }

// hasMoved is for a write to a transaction. In entries up to format 3.10 that has a head only if it has a source that slides, so this adds nothing.
func (s step) hasMoved(commit *pb.Commit) bool {
	if commit.AskedHead == nil || *commit.AskedHead == s.Header.Head {
		return false
	}
	return slices.ContainsFunc(commit.Changes, func(c *pb.Change) bool {
		if !sourceMayMove(c) {
			return false
		}
		then, _ := tree.Resolve(s.Rows, tree.HeaderAt(s.Header, *commit.AskedHead), sourceRef(c.Change))
		now, err := tree.Resolve(s.Rows, s.Header, sourceRef(c.Change))
		return err == nil && now != then
	})
}

// sourceChangedIn is for a write to a transaction. An implicit transaction is asked about later.
func (s step) sourceChangedIn(lease *pb.Lease, commit *pb.Commit) bool {
	written := len(commit.AskedStamp) > 0 && !bytes.Equal(commit.AskedStamp, Stamp(lease))
	return lease.Transaction.Kind == pb.Transaction_KIND_LONG && commit.Unconfirmed == nil && (written || s.hasSlid(commit) || s.hasMoved(commit))
}

// restoresUnasked reports whether a plan puts back a file whose path may have changed since a version, which is nil if any will do.
func (p *plan) restoresUnasked(head *uint64) bool {
	if head == nil || *head == p.Header.Head {
		return false
	}
	for _, e := range p.inOrder() {
		if e.restored && (*head < p.Header.Oldest || p.changedSince(*head, e.path)) {
			return true
		}
	}
	return false
}

// copiesUnasked reports whether a plan takes a file that was made after a version, which is nil if any will do.
func (p *plan) copiesUnasked(head *uint64) bool { return head != nil && p.lastCopied > *head }

// LastWritten is the last entry that may have given a branch or transaction a file.
func LastWritten(lease *pb.Lease) uint64 {
	return max(lease.GetId(), lease.GetTransaction().GetWritten())
}

// refuseLate is nil unless a write to a branch takes a file that is younger than its question.
// A transaction promises nothing until its commit, which asks for itself.
func (s step) refuseLate(lease *pb.Lease, commit *pb.Commit, id *varvepb.RequestId, p *plan, jobs []*pb.Job) *pb.Result {
	if !lease.Transaction.Branch || commit.Unconfirmed != nil {
		return nil
	}
	// What a job takes of its branch cannot be seen in one entry, so any write there overtakes it.
	asked := commit.GetCopiesWritten()
	written := commit.CopiesWritten != nil && LastWritten(lease) > asked &&
		(len(jobs) > 0 || lease.Id > asked || slices.ContainsFunc(p.ownCopied, func(path string) bool { return intentAt(s.Rows, lease.Id, path).GetWritten() > asked }))
	switch {
	case written && len(jobs) > 0:
		s.freeze(commit, id, lease.Id, [][]byte{{}})
	case written || p.copiesUnasked(commit.CopiesHead) || len(jobs) > 0 && s.seesWrite(jobs[0].Change, commit.CopiesHead):
		s.freeze(commit, id, lease.Id, sourcesOf(commit.Changes, CopiesInPlace))
		s.freeze(commit, id, 0, sourcesOf(commit.Changes, sourceMayMove))
	default:
		return nil
	}
	return refuseChangedSource()
}

// seesWrite reports whether a job's source is seen at once to have been written to since a version. Its trial finds any other late file,
// but can only refuse it.
func (s step) seesWrite(job *varvepb.Change, head *uint64) bool {
	source, _ := names.ParseRef(sourceRef(job))
	if head == nil || *head < s.Header.Oldest || source.Version <= *head {
		return false
	}
	return !s.advanceSource(&pb.Source{Version: *head, Prefixes: [][]byte{prefixRead(job)}}, source.Version, s.Budget())
}

func errSourceWritten(change *varvepb.Change) error {
	return errs.New(errs.Unavailable, "other commits have written to %q while the stores checked it; nothing was applied. Name the version", sourcePath(change))
}

// Stamp differs after any write to a client's transaction that is not at work on a job.
func Stamp(lease *pb.Lease) []byte {
	t := lease.GetTransaction()
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %x", lease.GetId(), t.GetWritten(), len(t.GetJobs()), t.GetRemovals()))
	return sum[:]
}

// noteSourceChanged follows the writing of an intent that puts back a file, at a path where the staged commit had none, or that copies
// another.
func noteSourceChanged(l *pb.StagedCommit) { l.SourceChanged = l.AskedIndex != 0 }

// holding reports whether the staged commit's source has changed, and it keeps what it has claimed as it is while it asks again. Else
// it might never end in a busy folder. A new leader must first have everything read again, which is too long to wait for.
// So is a question to stores that are very busy. Whoever writes after longestHoldMs has it ask once more.
func (s step) holding() bool {
	l := s.Header.StagedCommit
	if s.Header.Level >= level.Two && s.Header.LoggedMs >= schema.Later(l.GetAskedMs(), max(longestHoldMs, l.GetHoldMs())) {
		return false
	}
	return l.GetHoldingIndex() > s.Header.OtherClockIndex && l.Version == 0
}

// lengthenHold follows an answer that has been overtaken. If its question held the writers up, it has outlasted that hold, and so
// would every later one while the stores are as busy. Only an answer lengthens it, so stores that hang hold nobody for longer.
func (s step) lengthenHold(l *pb.StagedCommit) {
	tookMs := s.Header.LoggedMs - l.AskedMs
	if s.Header.Level >= level.Three && l.HoldingIndex == l.AskedIndex && tookMs >= max(longestHoldMs, l.HoldMs) {
		l.HoldMs = 2 * tookMs
	}
}

// refuseHeldUp is for a commit that has met the staged one, or a freeze.
func (s step) refuseHeldUp() *pb.Result {
	refusal := apply.Failed(errHeldUp())
	refusal.HeldLong = s.Header.StagedCommit.GetHoldMs() > 0 && s.holding()
	return refusal
}
