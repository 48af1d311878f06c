package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// levelRecord writes into a node's directory which level it needs, for checkFormats.
type levelRecord struct {
	mu       sync.Mutex
	required atomic.Uint32
	closed   bool
}

// requireLevel returns once no build that lacks a level can open the directory. The data format does that for level One.
func (n *node) requireLevel(needed uint32) error {
	r := &n.levels
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := level.Check(needed); err != nil || needed <= max(r.required.Load(), level.One) {
		return err
	} else if r.closed {
		return errors.New("the node is stopping")
	}
	record := ownFormats()
	if unread := membership.LoadRecord(n.FS, n.Dir, formatsFile, record); unread != nil || record.Level < needed {
		record = ownFormats()
		record.Level = needed
		// A file whose inode is bad cannot be replaced either. The identity then shuts those builds out by itself.
		if err := membership.SaveRecord(n.FS, n.Dir, formatsFile, record); err != nil && !errors.Is(unread, syscall.EIO) {
			return err
		}
	}
	if err := n.changeIdentity(func(next *membershippb.Identity) { next.Level = record.Level }); err != nil {
		return err
	}
	r.required.Store(record.Level)
	return nil
}

// takeUpLevel comes before a node serves. One that has joined or founded its cluster has had no part in an upgrade.
func (n *node) takeUpLevel(parts membership.Parts) error {
	n.onClose(func() error {
		n.levels.mu.Lock()
		defer n.levels.mu.Unlock()
		n.levels.closed = true
		return nil
	})
	if parts.Identity.Founder && !parts.Identity.HasRun {
		return n.requireLevel(level.Newest)
	}
	if err := checkBuild(parts.Maps.Map()); err != nil {
		return err
	}
	return n.requireLevel(parts.Maps.Map().ClusterLevel())
}

// checkBuild lets a node that has lost its map go on until it has another.
func checkBuild(m *cluster.Map) error {
	if err := m.CheckBuild(level.Oldest, level.Newest); err != nil && m.Epoch() > 0 {
		return err
	}
	return nil
}

// followLevel is for a disk that has gone back to before an upgrade. It ends the node if its build has too.
func (n *node) followLevel(ctx context.Context, maps *cluster.Cache) error {
	for {
		changed, m := maps.Changed(), maps.Map()
		if err := checkBuild(m); err != nil {
			return err
		}
		var again <-chan time.Time
		if err := n.requireLevel(m.ClusterLevel()); err != nil {
			n.Log.Warn("cannot record the cluster's level", "error", err)
			again = time.After(n.DownAfter)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
			return nil
		}
	}
}
