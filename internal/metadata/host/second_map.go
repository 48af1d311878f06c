package host

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// What is in a node's cache spreads to every node, and is believed. So a replica of the root keeps its own map apart. It takes the
// changes that the cache lacks, and merges them only once another voter has the same changes at the same entry.
// model/map.pml checks this.

// keptMaps is by how many changes a voter can be ahead, and still have an opinion.
const keptMaps = 64

// mapFrom is a replica's map from an entry on.
type mapFrom struct {
	*cluster.Map
	index uint64
}

// rootMaps is what this node's replica of the root has come to, and how much of that is seconded.
type rootMaps struct {
	wake chan struct{}

	mu     sync.Mutex
	recent []mapFrom // oldest first
	// These are entries: the last that may have changed the map, the last whose map the cache is known to have reached, and the last
	// at which a voter differed.
	commanded, seconded, objected uint64
	advanced                      chan struct{} // closed when seconded rises
	// readers wait for a second even if the cache lacks nothing, since this replica may have missed a change.
	readers int
}

// rootReplica is the root's consensus.Machine.
type rootReplica struct {
	server  *Server
	machine *cluster.Machine
	// These are of the batch that is being applied.
	made      []mapFrom
	commanded uint64
	onlyVoter bool
}

func (s *Server) openRoot(rows *tables.Reader) (consensus.Machine, error) {
	machine, err := cluster.Open(rows)
	if err != nil {
		return nil, err
	}
	m := machine.Map()
	if id := s.maps.Map().ClusterID(); id != "" && id != m.ClusterID() {
		return nil, fmt.Errorf("the root group here is of cluster %s, but the node is of %s", m.ClusterID(), id)
	}
	// The saved map may be lost, or lack the other voters. A wrong address does no harm, since a link checks whom it has reached.
	if s.suggest != nil {
		for _, node := range m.Members() {
			s.suggest(node.Id, node.Address)
		}
	}
	index, onlyVoter := consensus.AppliedIn(rows)
	s.root.mu.Lock()
	s.root.recent, s.root.commanded = []mapFrom{{m, index}}, index
	s.root.mu.Unlock()
	if onlyVoter {
		s.release(m.Since(0), index)
	}
	s.root.nudge()
	return &rootReplica{server: s, machine: machine, commanded: index}, nil
}

func (r *rootReplica) Apply(batch *tables.Batch, index uint64, command []byte) any {
	before := r.machine.Map()
	result := r.machine.Apply(batch, index, command).(*clusterpb.Result)
	if r.commanded = index; r.machine.Map() != before {
		r.made = append(r.made[max(0, len(r.made)+1-keptMaps):], mapFrom{r.machine.Map(), index})
	}
	return consensus.Checked{Result: result, Sum: route.SumOf(result)}
}

func (r *rootReplica) Finish(batch *tables.Batch) {
	_, r.onlyVoter = consensus.AppliedIn(&batch.Reader)
}

func (r *rootReplica) Applied() {
	s, root := r.server, &r.server.root
	root.mu.Lock()
	root.recent, root.commanded = append(root.recent, r.made...), r.commanded
	root.recent, r.made = slices.Delete(root.recent, 0, max(0, len(root.recent)-keptMaps)), nil
	root.mu.Unlock()
	if r.onlyVoter {
		s.release(r.machine.Map().Since(s.maps.Map().Epoch()), r.commanded)
	}
	root.nudge()
}

func (root *rootMaps) nudge() {
	select {
	case root.wake <- struct{}{}:
	default:
	}
}

// release is the only way from a replica of the root into the cache.
func (s *Server) release(changes *clusterpb.Delta, index uint64) {
	s.maps.Merge(changes)
	root := &s.root
	root.mu.Lock()
	defer root.mu.Unlock()
	if index > root.seconded {
		close(root.advanced)
		root.seconded, root.advanced = index, make(chan struct{})
	}
}

// unseconded returns the replica's newest map, if the cache or a reader has need of it.
func (root *rootMaps) unseconded(cachedEpoch uint64) (newest mapFrom, needed bool) {
	root.mu.Lock()
	defer root.mu.Unlock()
	if len(root.recent) == 0 {
		return mapFrom{}, false
	}
	newest = mapFrom{root.recent[len(root.recent)-1].Map, root.commanded}
	return newest, newest.Epoch() > cachedEpoch || root.readers > 0 && root.commanded > root.seconded
}

// awaitSecond reports whether the map at an entry, or at a later one, was seconded before the context ended.
func (root *rootMaps) awaitSecond(ctx context.Context, index uint64) bool {
	for {
		root.mu.Lock()
		seconded, advanced := root.seconded, root.advanced
		root.mu.Unlock()
		if seconded >= index {
			return true
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}

// secondMaps asks about the newest map until it is seconded, or the cache has it from another node.
func (s *Server) secondMaps(ctx context.Context) {
	for ctx.Err() == nil {
		// In this order, the map is that of the later of the two entries.
		status, hosted := s.host.Status(cluster.RootGroup)
		since := s.maps.Map().Epoch()
		newest, needed := s.root.unseconded(since)
		if !needed {
			select {
			case <-ctx.Done():
			case <-s.root.wake:
			}
			continue
		}
		if !hosted || status.Stopped != nil || !slices.Contains(status.Voters, status.Self) {
			background.Sleep(ctx, route.LongestPause)
			continue
		}
		changes, index := newest.Since(since), max(newest.index, status.Applied)
		if len(status.Voters) == 1 {
			s.release(changes, index)
		} else if !s.moveChanges(ctx, status, changes, since, index) && s.mayAnswerAlone(cluster.RootGroup) && s.mapIsUnopposed() {
			s.release(changes, index)
		}
		// A node that has promised a later era takes none of this, however often it is offered.
		if newest.Era() < s.maps.Era() {
			background.Sleep(ctx, route.LongestPause)
		}
	}
}

// moveChanges reports whether they were seconded within unaidedWait. An opinion that comes later still counts.
func (s *Server) moveChanges(ctx context.Context, status consensus.Status, changes *clusterpb.Delta, since, index uint64) bool {
	sum := xxh3.Hash(route.Encode(changes))
	s.move(status, &metapb.Motion{Group: cluster.RootGroup, Index: index, MapSince: &since}, func(opinion *metapb.Opinion) {
		switch {
		case opinion == nil:
		case opinion.Sum == sum:
			s.release(changes, index)
		default:
			s.root.mu.Lock()
			s.root.objected = max(s.root.objected, index)
			s.root.mu.Unlock()
			s.differs(cluster.RootGroup, index)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, unaidedWait)
	defer cancel()
	return s.root.awaitSecond(ctx, index)
}

// mapIsUnopposed lets an objection stand until that entry's map, or a later one, is seconded.
func (s *Server) mapIsUnopposed() bool {
	s.root.mu.Lock()
	defer s.root.mu.Unlock()
	return s.ctx.Err() == nil && s.root.objected <= s.root.seconded
}

// ReleaseMapForRecovery gives the cache all that a voter of the root has which is left without a leader. An operator is about to found
// the root anew from the nodes' maps, and no other disk may have those changes.
func (s *Server) ReleaseMapForRecovery() {
	status, hosted := s.host.Status(cluster.RootGroup)
	since := s.maps.Map().Epoch()
	newest, needed := s.root.unseconded(since)
	left := hosted && status.Leader == 0 && slices.Contains(status.Voters, status.Self)
	if needed && left && !status.InDoubt && status.Stopped == nil && s.mapIsUnopposed() {
		s.release(newest.Since(since), newest.index)
	}
}

func (s *Server) opineOnMap(ctx context.Context, motion *metapb.Motion, mark *consensus.Mark) (*metapb.Opinion, error) {
	if err := mark.Wait(ctx); err != nil {
		return nil, err
	}
	var then *cluster.Map
	s.root.mu.Lock()
	for _, m := range s.root.recent {
		if m.index <= motion.Index {
			then = m.Map
		}
	}
	s.root.mu.Unlock()
	if then == nil {
		return nil, errs.New(errs.Unavailable, "this replica no longer has the map of entry %d", motion.Index)
	}
	return &metapb.Opinion{Sum: xxh3.Hash(route.Encode(then.Since(motion.GetMapSince())))}, nil
}

// onceMapIsSeconded enqueues a fresh read of the root once the cache has all that this replica has applied. It does not block.
func (s *Server) onceMapIsSeconded(c call, answer func()) {
	root := &s.root
	root.mu.Lock()
	index, waits := root.commanded, root.commanded > root.seconded
	if waits {
		root.readers++
	}
	root.mu.Unlock()
	if !waits {
		c.enqueue(answer)
		return
	}
	root.nudge()
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, secondWait)
		defer cancel()
		if root.awaitSecond(ctx, index) {
			c.enqueue(answer)
		} else {
			c.refuse(errs.New(errs.Unavailable, "no other replica has confirmed its map; see `varve status`"))
		}
		root.mu.Lock()
		defer root.mu.Unlock()
		root.readers--
	}()
}
