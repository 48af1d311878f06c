package consensus

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A group names its notaries in its own log. A set is in force from when its entry is appended until the next such entry
// is applied, so the former set holds the change too. An old image that asks that one then finds that it is behind.
// A namespace is founded with a set. A group that has none, as one from a smaller cluster, goes by the one that it would name.
// Another replica, or this one before its disk went back, may have presumed another. So it passes over no voter, and asks every node.
// The root presumes none, but its disks may be from before its first naming all the same, so it asks every node too.

const (
	// entryNaming holds a Naming. Like entryCheckpoint, it is no type of Raft's.
	entryNaming raftpb.EntryType = 17

	namingFormat = 1
)

type naming struct {
	index    uint64
	notaries []uint64
}

// NameNotaries is for the leader, and fails as Propose does. The group will depend on these nodes at once, so
// it is refused unless enough of them answer.
func (h *Host) NameNotaries(ctx context.Context, group uint64, set quorum.Notaries) error {
	named := &consensuspb.Naming{Format: namingFormat, Notaries: set.ToWire()}
	data, err := named.MarshalVT()
	if err == nil {
		_, err = readNaming(data)
	}
	if err != nil {
		return errs.New(errs.Invalid, "%v cannot be a group's notaries", set)
	}
	if err := h.room(); err != nil {
		return err
	}
	if !notary.EnoughAnswer(ctx, h.config.Net, set, answerWait) {
		return errs.New(errs.Unavailable, "too few of the nodes %v answer", set)
	}
	done := make(chan error, 1)
	h.submit(group, &proposal{kind: entryNaming, data: data, done: func(_ any, err error) { done <- err }})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return errs.New(errs.Unknown, "the notaries were proposed, but %v", ctx.Err())
	}
}

func readNaming(data []byte) (notaries []uint64, err error) {
	named := &consensuspb.Naming{}
	if named.UnmarshalVT(data) != nil || named.Format != namingFormat || len(named.Notaries) > quorum.MaxNotaries ||
		len(slices.Compact(slices.Sorted(slices.Values(named.Notaries)))) < len(named.Notaries) {
		return nil, fmt.Errorf("an entry of %d bytes names no notaries that this version knows", len(data))
	}
	return named.Notaries, nil
}

// noteNamings takes in new entries, which replace any from the same index on.
func (r *replica) noteNamings(entries []*raftpb.Entry) {
	namings := slices.DeleteFunc(r.roster.namings, func(n naming) bool { return n.index <= r.seen.Index || n.index >= entries[0].GetIndex() })
	for _, e := range entries {
		if e.GetType() != entryNaming {
			continue
		}
		// One that cannot be read stops the replica when it is applied.
		if notaries, err := readNaming(e.GetData()); err == nil {
			namings = append(namings, naming{e.GetIndex(), notaries})
		}
	}
	r.roster.namings = namings
}

// unappliedNamings are in the order of the log.
func (r *replica) unappliedNamings() []naming {
	namings := r.roster.namings
	for len(namings) > 0 && namings[0].index <= r.seen.Index {
		namings = namings[1:]
	}
	return namings
}

func (r *replica) namingsToWire() map[uint64]*consensuspb.Naming {
	byIndex := map[uint64]*consensuspb.Naming{}
	for _, n := range r.unappliedNamings() {
		byIndex[n.index] = &consensuspb.Naming{Notaries: n.notaries}
	}
	return byIndex
}

// notarised reports whether the group's decisions need backing, as far as this replica knows. Empty sets ask for none.
func (r *replica) notarised() bool {
	return len(r.seen.Notaries)+len(r.backing.presumed) > 0 ||
		slices.ContainsFunc(r.unappliedNamings(), func(n naming) bool { return len(n.notaries) > 0 })
}

// presumeNotaries follows the directory, so that a set which was never named cannot stop the group for good.
func (r *replica) presumeNotaries() {
	var presumed []uint64
	if len(r.seen.Notaries) == 0 && (r.leads() || r.role == raft.StateCandidate) {
		presumed = r.presumedFor(r.seen.Voters)
	}
	if b := &r.backing; !slices.Equal(presumed, b.presumed) {
		b.dropNotes()
		b.dropLook()
		b.presumed = presumed
	}
}

func (r *replica) presumedFor(voters []uint64) []uint64 {
	return r.host.config.Directory.PresumedNotaries(r.group, quorum.ReplicaIDs(voters)).ToWire()
}

// notarySets returns those that are in force. Some may be empty.
func (r *replica) notarySets() [][]uint64 {
	sets := [][]uint64{r.seen.Notaries}
	if len(r.seen.Notaries) == 0 {
		sets[0] = r.backing.presumed
	}
	for _, n := range r.unappliedNamings() {
		sets = append(sets, n.notaries)
	}
	return sets
}
