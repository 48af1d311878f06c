package backing

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A group names its notaries in its own log. A set is in force from when its entry is appended until the next such entry
// is applied, so the former set holds the change too. An old image that asks that one then finds that it is behind.
// A namespace is founded with a set. A group that has none, as one from a smaller cluster, goes by the one that it would name.

const (
	// EntryNaming holds a Naming. It is no type of Raft's.
	EntryNaming raftpb.EntryType = 17

	namingFormat = 1
)

type naming struct {
	index    uint64
	notaries []uint64
}

// EncodeNaming returns the data of an entry that names a set. It refuses one that ReadNaming would.
func EncodeNaming(set quorum.Notaries) ([]byte, error) {
	data, err := (&consensuspb.Naming{Format: namingFormat, Notaries: set.ToWire()}).MarshalVT()
	if err == nil {
		_, err = ReadNaming(data)
	}
	return data, err
}

// ReadNaming returns the set as rows hold it.
func ReadNaming(data []byte) (notaries []uint64, err error) {
	named := &consensuspb.Naming{}
	err = named.UnmarshalVT(data)
	if err != nil || named.Format != namingFormat || !couldBeASet(named.Notaries) {
		return nil, fmt.Errorf("an entry of %d bytes names no notaries that this version knows", len(data))
	}
	return named.Notaries, nil
}

func couldBeASet(ids []uint64) bool {
	return len(ids) <= quorum.MaxNotaries && len(slices.Compact(slices.Sorted(slices.Values(ids)))) == len(ids)
}

// TakeEntries finds the namings among new entries of the log, which replace any from the same index on.
func (b *Backing) TakeEntries(entries []*raftpb.Entry) {
	applied := b.replica.Members().Index
	b.namings = slices.DeleteFunc(b.namings, func(n naming) bool { return n.index <= applied || n.index >= entries[0].GetIndex() })
	for _, e := range entries {
		if e.GetType() != EntryNaming {
			continue
		}
		// One that cannot be read stops the replica when it is applied.
		if notaries, err := ReadNaming(e.GetData()); err == nil {
			b.namings = append(b.namings, naming{e.GetIndex(), notaries})
			b.dropReadChecks() // They are not for this set.
		}
	}
}

// unappliedNamings are in the order of the log.
func (b *Backing) unappliedNamings() []naming {
	namings := b.namings
	for len(namings) > 0 && namings[0].index <= b.replica.Members().Index {
		namings = namings[1:]
	}
	return namings
}

// HasUnappliedNaming reports whether the log names a set that the rows do not have yet.
func (b *Backing) HasUnappliedNaming() bool { return len(b.unappliedNamings()) > 0 }

// NamingsToWire returns those that are not applied, by index.
func (b *Backing) NamingsToWire() map[uint64]*consensuspb.Naming {
	byIndex := map[uint64]*consensuspb.Naming{}
	for _, n := range b.unappliedNamings() {
		byIndex[n.index] = &consensuspb.Naming{Notaries: n.notaries}
	}
	return byIndex
}

// HasNotaries reports whether the group's decisions need backing, as far as this replica knows. Empty sets ask for none.
func (b *Backing) HasNotaries() bool {
	return len(b.replica.Members().Notaries)+len(b.presumed) > 0 ||
		slices.ContainsFunc(b.unappliedNamings(), func(n naming) bool { return len(n.notaries) > 0 })
}

// Presume sets the notaries that a group goes by while it has named none. What is out for others is given up.
func (b *Backing) Presume(set []uint64) {
	if !slices.Equal(set, b.presumed) {
		b.dropNotes()
		b.dropReadChecks()
		b.presumed = set
	}
}

// sets returns those that are in force. Some may be empty.
func (b *Backing) sets() [][]uint64 {
	sets := [][]uint64{b.replica.Members().Notaries}
	if len(sets[0]) == 0 {
		sets[0] = b.presumed
	}
	for _, n := range b.unappliedNamings() {
		sets = append(sets, n.notaries)
	}
	return sets
}
