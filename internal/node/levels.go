package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// levelRecord writes into a node's directory which level it needs, for checkFormats.
type levelRecord struct {
	mu       sync.Mutex
	required uint32
	closed   bool
}

// checkRecordedLevel refuses a directory that needs a newer build, and one that no finish to level.Oldest has reached.
func checkRecordedLevel(c Config, inFormats uint32) error {
	identity, saved := membership.PeekIdentity(c.FS, c.Dir), savedMap(c)
	recorded := max(inFormats, identity.GetLevel())
	wasMember := identity.GetHasRun() || saved.Epoch() > 0
	switch {
	case recorded > level.Newest:
		return refuseDirectory(c, fmt.Sprint("has been upgraded to level ", recorded), "run the cluster's build")
	case wasMember && max(recorded, saved.Level()) < level.Oldest:
		return refuseDirectory(c, fmt.Sprint("is of a cluster below level ", level.Oldest), finishStep+
			". If that has been done, this is an old image; move it aside, so that the node joins as a new disk")
	}
	return nil
}

// savedMap leaves it to the node's start to tell of damage.
func savedMap(c Config) *cluster.Map {
	return membership.LoadMap(c.FS, c.Dir, "", slog.New(slog.DiscardHandler)).Map()
}

// confirmFinish is for a directory that has recorded level.Oldest, while its map is from before that. Either the finish was
// interrupted before the root rose, and the old build must repeat it, or this node went away just too soon to hear of the rise.
// Only another node can tell which, and all may be starting at once, so it asks for a while.
func (c *Config) confirmFinish(ctx context.Context) error {
	saved := savedMap(*c)
	if saved.Epoch() == 0 || saved.Level() >= level.Oldest {
		return nil
	}
	addresses := slices.Clone(c.Join)
	for _, member := range saved.Members() {
		addresses = append(addresses, member.Address)
	}
	asking, cancel := context.WithTimeout(ctx, c.DownAfter)
	defer cancel()
	greeter, greeting := membership.NewGreeter(c.Dial), &membershippb.Greeting{ClusterId: saved.ClusterID()}
	hasRisen := func(s *membershippb.Standing) bool { return s.GetDelta().GetLevel() >= level.Oldest }
	for ; asking.Err() == nil; background.Sleep(asking, c.DownAfter/20) {
		c.missedFinish = slices.ContainsFunc(greeter.GreetAll(asking, addresses, greeting), hasRisen)
		if c.missedFinish {
			return nil
		}
	}
	return refuseDirectory(*c, fmt.Sprint("is of a cluster whose finish to level ", level.Oldest, " was interrupted"), finishStep+
		". If that has been done, start the other nodes first")
}

// requireLevel returns once no build that lacks a level can open the directory.
func (n *node) requireLevel(needed uint32) error {
	r := &n.levels
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := level.Check(needed); err != nil || needed <= r.required {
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
	r.required = record.Level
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
	if err := n.checkBuild(parts.Maps.Map()); err != nil {
		return err
	}
	return n.requireLevel(parts.Maps.Map().ClusterLevel())
}

// checkBuild lets a node that has lost its map go on until it has another.
func (n *node) checkBuild(m *cluster.Map) error {
	oldest := uint32(level.Oldest)
	if n.missedFinish {
		oldest = level.Zero
	}
	if err := m.CheckBuild(oldest, level.Newest); err != nil && m.Epoch() > 0 {
		return err
	}
	return nil
}

// followLevel is for a disk that has gone back to before an upgrade. It ends the node if its build has too.
func (n *node) followLevel(ctx context.Context, maps *cluster.Cache) error {
	for {
		changed, m := maps.Changed(), maps.Map()
		if err := n.checkBuild(m); err != nil {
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

// surveyLevels says how far the node's replicas and backups have followed the cluster.
func (r *running) surveyLevels(ctx context.Context, query *fleetpb.LevelQuery) (survey *fleetpb.LevelSurvey, err error) {
	survey = &fleetpb.LevelSurvey{BackupBases: map[uint64]uint64{}}
	if r.keeper != nil {
		survey.BackupBases, err = r.keeper.Bases()
	}
	if r.server != nil && err == nil {
		err = r.server.SurveyLevels(ctx, query, survey)
	}
	return survey, err
}
