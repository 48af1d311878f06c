package consensus

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	renewalsAtOnce = 1024
	// fellowTimeout leaves a renewal the time to do without a notary that is silent.
	fellowTimeout = time.Second
)

// RenewNotes tells those notaries that have lost their notes how far the groups that are led here have come. An idle or a sound
// group would never tell them, and could not pass over a voter on their word.
func (h *Host) RenewNotes(ctx context.Context) error {
	groupsOf := map[ReplicaID][]uint64{}
	for _, group := range h.Groups() {
		if status, _ := h.Status(group); status.Leader == status.Self {
			for _, id := range status.Notaries {
				member := NewReplicaID(id.Peer(), 0)
				groupsOf[member] = append(groupsOf[member], group)
			}
		}
	}
	var calls errgroup.Group
	for _, id := range slices.Sorted(maps.Keys(groupsOf)) {
		calls.Go(func() error { return h.renewNotesOf(ctx, id.Peer(), groupsOf[id]) })
	}
	return calls.Wait()
}

func (h *Host) renewNotesOf(ctx context.Context, peer transport.Peer, groups []uint64) error {
	if lost, err := h.lostBy(ctx, peer, []uint64{notary.NoGroup}); len(lost) == 0 {
		return err
	}
	var unproved error
	for some := range slices.Chunk(groups, renewalsAtOnce) {
		lost, err := h.lostBy(ctx, peer, some)
		if err != nil {
			return err
		}
		notes, removed := h.provedCommits(ctx, lost), h.removalsKnownToSets(ctx, lost)
		for _, note := range notes {
			note.Removed = max(removed[note.Group], seedIndex) // Even none is news to it.
		}
		if _, err := notary.Call(ctx, h.config.Net, peer, notes...); err != nil {
			return err
		}
		if len(notes) < len(lost) {
			unproved = errs.New(errs.Unavailable, "some groups have not confirmed their leaders")
		}
	}
	return unproved
}

// removalsKnownToSets returns the last of each group (notary.RecordRemoval). A notary that is renewed would else say that there was none.
func (h *Host) removalsKnownToSets(ctx context.Context, groups []uint64) map[uint64]uint64 {
	ctx, cancel := context.WithTimeout(ctx, fellowTimeout)
	defer cancel()
	var peers []transport.Peer
	for _, group := range groups {
		status, _ := h.Status(group)
		peers = append(peers, quorum.Notaries(status.Notaries).Peers()...)
	}
	removed := map[uint64]uint64{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, id := range slices.Compact(quorum.PlainNotaries(peers)) {
		calls.Go(func() {
			notes, _ := h.notesOf(ctx, id.Peer(), groups) // One that fails has none.
			mu.Lock()
			defer mu.Unlock()
			for _, note := range notes {
				removed[note.Group] = max(removed[note.Group], note.Removed)
			}
		})
	}
	calls.Wait()
	return removed
}

func (h *Host) notesOf(ctx context.Context, peer transport.Peer, groups []uint64) ([]*consensuspb.Note, error) {
	var questions []*consensuspb.Note
	for _, group := range groups {
		questions = append(questions, &consensuspb.Note{Group: group})
	}
	return notary.Call(ctx, h.config.Net, peer, questions...)
}

// lostBy returns those of some groups that a notary cannot tell of.
func (h *Host) lostBy(ctx context.Context, peer transport.Peer, groups []uint64) (lost []uint64, err error) {
	notes, err := h.notesOf(ctx, peer, groups)
	for _, note := range notes {
		if note.LastTerm == notary.CannotTell {
			lost = append(lost, note.Group)
		}
	}
	return lost, err
}

// provedCommits returns a note for each group that confirms this leader, since one that was deposed would renew too little.
// They name no start, since a committed entry rests on none.
func (h *Host) provedCommits(ctx context.Context, groups []uint64) (notes []*consensuspb.Note) {
	proved := make(chan *consensuspb.Note, len(groups))
	for _, group := range groups {
		before, _ := h.Status(group)
		note := &consensuspb.Note{Group: group, Term: before.Term, LastTerm: before.Term}
		h.FreshAt(group, func(committed uint64) { note.LastIndex = committed }, func(err error) {
			if err != nil {
				proved <- nil
			} else {
				proved <- note
			}
		})
	}
	for range groups {
		select {
		case <-ctx.Done():
			return nil
		case note := <-proved:
			if after, _ := h.Status(note.GetGroup()); note != nil && after.Term == note.Term {
				notes = append(notes, note)
			}
		}
	}
	return notes
}
