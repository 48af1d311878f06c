package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// entry is the part of a batch that goes into one namespace's log.
type entry struct {
	ns      *clusterpb.Namespace
	members []*member
	packs   []*packs.Unwritten

	// The command is made of what follows it.
	command  pb.Command
	op       pb.Command_Batch
	batch    pb.Batch
	packRoom [2]*blockpb.Pack
}

// entriesOf sorts a batch. The members of one entry stay in the order in which they came.
func entriesOf(batch []*member) []*entry {
	for _, m := range batch {
		prefetch.Object(m)
	}
	for _, m := range batch {
		prefetch.Object(m.upload)
	}
	slices.SortStableFunc(batch, compareEntries)
	entries, commands := make([]*entry, 0, len(batch)), make([]*pb.Command, len(batch))
	for first, end := 0, 1; first < len(batch); end++ {
		if end == len(batch) || compareEntries(batch[first], batch[end]) != 0 {
			entries, first = append(entries, newEntry(batch[first:end:end], commands[first:first:end])), end
		}
	}
	return entries
}

func newEntry(members []*member, roomForCommands []*pb.Command) *entry {
	e := &entry{ns: members[0].ns, members: members}
	e.command.Op, e.op.Batch, e.batch.Protection, e.batch.Commands = &e.op, &e.batch, members[0].piece.Protection, roomForCommands
	return e
}

// addLate takes in a member that has no bytes.
func addLate(entries []*entry, m *member) []*entry {
	i, found := slices.BinarySearchFunc(entries, m, func(e *entry, m *member) int { return compareEntries(e.members[0], m) })
	if !found {
		return slices.Insert(entries, i, newEntry([]*member{m}, nil))
	}
	entries[i].members = append(entries[i].members, m)
	return entries
}

func compareEntries(a, b *member) int {
	if a.ns.Id != b.ns.Id {
		return cmp.Compare(a.ns.Id, b.ns.Id)
	}
	return cmp.Compare(a.piece.Protection, b.piece.Protection)
}

// pack lays the members' blocks end to end, and adds its packs to those of the other entries.
func (e *entry) pack(others []*packs.Unwritten) (all []*packs.Unwritten) {
	packer := upload.Packer{Packs: others}
	for _, m := range e.members {
		if m.upload != nil {
			packer.Expect(m.upload)
		}
	}
	for _, m := range e.members {
		if m.upload != nil {
			packer.Add(m.upload)
		}
	}
	packer.End()
	e.packs = packer.Packs[len(others):]
	return packer.Packs
}

// stored reports whether the writes of all its packs have ended.
func (e *entry) stored() bool {
	return !slices.ContainsFunc(e.packs, func(u *packs.Unwritten) bool { return !u.Ended() })
}

func (e *entry) hasReceipts() bool { return len(e.packs) > 0 && e.stored() && e.packs[0].Err == nil }

func (e *entry) uploads() (count int) {
	for _, m := range e.members {
		if m.upload != nil {
			count++
		}
	}
	return count
}

// propose offers the entry to its log. If some pack was not stored, the members that have bytes fail without it (rule 2).
func (e *entry) propose(pl *Pipeline, ended func()) {
	batch, command := &e.batch, &e.command
	batch.Packs = e.packRoom[:0]
	var on verifiedRefs
	for _, u := range e.packs {
		if err := u.Err; err != nil {
			if u.MaybeAnothers {
				err = nil // They go on by themselves.
			}
			batch.Packs, on, e.members = nil, verifiedRefs{}, failUploads(e.members, err)
			break
		}
		batch.Packs, on.heard = append(batch.Packs, u.Pack), packs.Older(on.heard, u.Heard)
	}
	if len(e.members) == 0 {
		return
	}
	// Copies go first, or the puts beside them would change their sources.
	copies := 0
	for i, m := range e.members {
		if len(m.verifiedRefs.references) > 0 {
			copy(e.members[copies+1:], e.members[copies:i])
			e.members[copies], copies = m, copies+1
		}
	}
	for _, m := range e.members {
		batch.Commands = append(batch.Commands, &m.command)
		on.join(m.verifiedRefs)
	}
	answered := pl.leases.Attach(e.ns, command)
	evidence := pl.evidence(e.ns, batch.Packs, on)
	began := time.Now()
	pl.meta.Start(e.ns, command, evidence, func(result *pb.Result, doubt route.Doubt, err error) {
		pl.noteSince(stages.WriteLog, began, len(e.members))
		answered(result)
		if err == nil && result.Error == nil {
			ended() // A refusal may be quicker than any round.
		}
		if evidence.Failed() {
			err = nil // That may be one member's source, and the others still have their bytes. Each goes on by itself.
			for _, m := range e.members {
				m.doubted = true
			}
		}
		e.reply(result, doubt, err)
	})
}

// reply gives each member its part of the entry's result.
func (e *entry) reply(result *pb.Result, doubt route.Doubt, err error) {
	untried := e.members
	for version, other := range namespace.ResultsOf(result) {
		m := untried[0]
		m.result, untried = other, untried[1:]
		if other == nil {
			m.result, m.success.Outcome, m.outcome.Version, m.outcome.LoggedMs = &m.success, &m.outcome, version, result.LoggedMs
		}
		m.result.MayHaveLosses = result.MayHaveLosses
	}
	for _, m := range e.members {
		m.doubt, m.err = doubt, errs.Copy(err)
		m.done.Done()
	}
}

func failUploads(members []*member, err error) (others []*member) {
	for _, m := range members {
		if m.upload == nil {
			others = append(others, m)
		} else {
			m.err = errs.Copy(err)
			m.done.Done()
		}
	}
	return others
}
