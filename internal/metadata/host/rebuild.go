package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	rebuildInterval = 250 * time.Millisecond
	remindInterval  = time.Minute
	// A file that could not be read at the start is given up only after it has failed so many more times, and for so long.
	// That outlasts the reset of a controller, or a path's failing over: a log that is given up counts as a lost disk.
	leastRereads, defaultReadTimeout = 3, 2 * time.Minute
	rereadInterval                   = 2 * time.Second
	// wholeVoters is enough for a group to lose one more, also where it would like more.
	wholeVoters = 3
)

// ErrSetAside says that the node's log and tables were damaged, and that the server must be closed and opened again.
var ErrSetAside = errors.New("the log and the tables were damaged, and have been set aside")

// ErrReadable says the same of a log and tables that could not be read at the start, and now can.
var ErrReadable = errors.New("the log and the tables can be read again")

// rebuilder takes a host from damage back to health.
type rebuilder struct {
	*Server
	root *route.Client
	// former are the groups that had a replica in what was set aside. Nil means that any may have.
	former     map[uint64]bool
	keeps      bool
	remindedAt time.Time
	// rereads have failed of a file that kept the host from opening. hadLeave says that the root has been asked with success.
	rereads  int
	rereadAt time.Time
	giveUpAt time.Time
	hadLeave bool
}

// Rebuild gives up a damaged log and tables, and then returns ErrSetAside. In the server that is opened next, it
// has the old replicas count as dropped, so that they are replaced, and deletes the files once their groups are whole.
// It returns ErrReadable if a read error has passed, for which it waits readTimeout (0 means 2 min) before it gives up
// anything. Otherwise it returns nil when ctx ends.
func (s *Server) Rebuild(ctx context.Context, root *route.Client, readTimeout time.Duration) error {
	keeps, err := s.host.HasAside()
	b := &rebuilder{Server: s, root: root, keeps: keeps || err != nil, rereadAt: time.Now()}
	b.giveUpAt = b.rereadAt.Add(cmp.Or(readTimeout, defaultReadTimeout))
	for {
		switch err := b.step(ctx); {
		case errors.Is(err, ErrSetAside), errors.Is(err, ErrReadable):
			return err
		case err != nil && ctx.Err() == nil && time.Since(b.remindedAt) > remindInterval:
			b.remindedAt = time.Now()
			s.log.Warn("this node's damaged replicas cannot be rebuilt yet", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pulse.Next(rebuildInterval)):
		}
	}
}

func (b *rebuilder) step(ctx context.Context) error {
	switch s := b.host.Soundness(); {
	case s.Unreadable:
		return b.reread(ctx, s.Blank)
	case s.Damage != nil:
		// Most of a host that still runs is sound, and may be what keeps a group's majority.
		if s.Failure == nil {
			if err := b.onFreshMap(ctx, func(m *cluster.Map) error { return b.askLeave(ctx, m) }); err != nil {
				return err
			}
		}
		if err := b.host.SetAside(); err != nil {
			return err
		}
		return ErrSetAside
	case s.Failure != nil:
	case s.Blank:
		return b.onFreshMap(ctx, b.forget)
	case b.maps.Map().Current(b.net.Self()).GetSettingAside() && b.accounted(b.maps.Map()):
		return b.onFreshMap(ctx, func(m *cluster.Map) error {
			if !b.accounted(m) {
				return nil
			}
			return b.mark(ctx, m, false)
		})
	case b.keeps && b.whole(b.maps.Map()):
		return b.onFreshMap(ctx, b.discard)
	}
	return nil
}

// reread gives a read error the time to pass. The files may be a group's last copy, so they stay for as long as one needs them.
// A blank host has nothing more to give up.
func (b *rebuilder) reread(ctx context.Context, blank bool) error {
	if time.Since(b.rereadAt) < rereadInterval {
		return nil
	}
	b.rereadAt = time.Now()
	if b.host.Readable() {
		return ErrReadable
	}
	b.rereads++
	if b.rereads < leastRereads || time.Now().Before(b.giveUpAt) || blank || b.hadLeave {
		return nil
	}
	if b.host.NeedsFsck() {
		b.host.Despair()
		return errors.New("a folder of theirs cannot be read, and needs an fsck or a new disk")
	}
	// The root may be waiting for this very file.
	ctx, cancel := context.WithTimeout(ctx, 4*rereadInterval)
	defer cancel()
	if err := b.onFreshMap(ctx, func(m *cluster.Map) error { return b.askLeave(ctx, m) }); err != nil {
		b.host.Despair() // The groups that can do without this node should not wait for those that cannot.
		return err
	}
	b.hadLeave = true
	if err := b.host.SetAside(); err != nil {
		b.host.Despair()
		return err
	}
	return ErrSetAside
}

// onFreshMap does not trust the node's own map, which may be older than the replicas that it had.
func (b *rebuilder) onFreshMap(ctx context.Context, do func(*cluster.Map) error) error {
	if _, err := b.root.Refresh(ctx); err != nil {
		return err
	}
	return do(b.maps.Map())
}

// mine returns this node's replica in a group, or nil.
func (b *rebuilder) mine(replicaSet *clusterpb.ReplicaSet) *clusterpb.Replica {
	for _, replica := range replicaSet.Replicas {
		if consensus.ReplicaID(replica.Id).Peer() == b.net.Self() {
			return replica
		}
	}
	return nil
}

// votes reports whether the map takes a replica for a voter that works.
func votes(m *cluster.Map, group uint64, replica *clusterpb.Replica) bool {
	id := consensus.ReplicaID(replica.Id)
	return replica.Stage == cluster.Voter && !m.Lost(group, id) && !m.Node(id.Peer().Node).GetDown()
}

// askLeave returns nil once the root has allowed this node to give up its replicas. Two damaged nodes that each
// judged by the map could each count on the other. The root goes by the marks, so the others are asked first.
func (b *rebuilder) askLeave(ctx context.Context, m *cluster.Map) error {
	if group := b.root.NeededNow(m, m.Node(b.net.Self().Node)); group != "" {
		return fmt.Errorf("%s has no majority without this node", group)
	}
	return b.mark(ctx, m, true)
}

func (b *rebuilder) mark(ctx context.Context, m *cluster.Map, settingAside bool) error {
	self := b.net.Self()
	update := &clusterpb.UpdateNode{Id: self.Node, Incarnation: self.Incarnation, SeenEpoch: m.Node(self.Node).GetEpoch(), SettingAside: &settingAside}
	_, err := b.root.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
	return err
}

// accounted reports whether each replica here that may vote either runs or is known to be lost, so that other
// nodes can go by the replicas again.
func (b *rebuilder) accounted(m *cluster.Map) bool {
	for group, replicaSet := range m.ReplicaSets {
		if mine := b.mine(replicaSet); mine != nil && mine.Stage != cluster.Learner && !mine.Lost && !b.runs(group, mine) {
			return false
		}
	}
	return true
}

func (b *rebuilder) runs(group uint64, replica *clusterpb.Replica) bool {
	status, _ := b.host.Status(group)
	return uint64(status.Self) == replica.Id && status.Stopped == nil
}

// forget covers the groups that have no replica here too, since after a restart the node may go by an older map.
func (b *rebuilder) forget(m *cluster.Map) error {
	self := b.net.Self()
	spent, former := map[uint64]consensus.ReplicaID{}, map[uint64]bool{}
	for _, ns := range m.Namespaces() {
		spent[ns.Id] = consensus.NewReplicaID(self, math.MaxUint32) // It stays so for one that is deleted.
	}
	for group, replicaSet := range m.ReplicaSets {
		spent[group] = consensus.NewReplicaID(self, replicaSet.Generation)
		if b.mine(replicaSet) != nil {
			former[group] = true
		}
	}
	if err := b.host.Forget(spent); err != nil {
		return err
	}
	b.log.Info("this node's damaged replicas are given up, and will be replaced", "groups", len(former))
	if b.keeps {
		former = nil // An earlier one is kept too.
	}
	b.former, b.keeps = former, true
	return nil
}

func (b *rebuilder) whole(m *cluster.Map) bool {
	for group, replicaSet := range m.ReplicaSets {
		if b.former != nil && !b.former[group] {
			continue
		}
		short := len(replicaSet.Replicas) < min(int(replicaSet.Size), wholeVoters)
		if short || slices.ContainsFunc(replicaSet.Replicas, func(replica *clusterpb.Replica) bool { return !votes(m, group, replica) }) {
			return false
		}
		// The map may not know yet that the replica is lost.
		if mine := b.mine(replicaSet); mine != nil && !b.runs(group, mine) {
			return false
		}
	}
	return true
}

func (b *rebuilder) discard(m *cluster.Map) error {
	if !b.whole(m) {
		return nil
	}
	if err := b.host.RemoveAside(); err != nil {
		return err
	}
	b.log.Info("the damaged log and tables are deleted, since their groups are whole again")
	b.keeps = false
	return nil
}
