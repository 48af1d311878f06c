package admin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The root's rise does not end the need for the older rules. A replica that lags or restarts applies older entries from its log, and
// a recovery applies those of a backup. So the finish waits until every replica has rows of the new level on its disk, and every
// backup begins with such rows (journal 350).

const (
	// finishTimeout is how long one call waits for that. The work goes on without it.
	finishTimeout = 20 * time.Second
	surveyTimeout = 10 * time.Second
	surveyEvery   = 500 * time.Millisecond
	// A base may pass from a node that is asked late to one that was asked early. The second round then finds it.
	cleanRounds   = 2
	maxLeftListed = 100
	maxLeftNamed  = 5
)

// surveys are by node. One that has not answered has none.
type surveys map[uint32]*fleetpb.LevelSurvey

// recordFinish tells the root once nothing is left behind. Every node must have the map of the new level.
func (f *Fleet) recordFinish(ctx context.Context) error {
	m := f.maps.Map()
	if !m.Finishing() {
		return nil
	}
	// A namespace that is made from now on has no entry of an older level, so a busy cluster cannot put the end off.
	left, err := f.awaitFollowers(ctx, groups(m))
	if err != nil {
		return halfFinished(errs.From(err, errs.Unknown).Message)
	}
	if len(left) > 0 {
		return errs.New(errs.Unknown, "the cluster is at level %d, and these have yet to follow it: %s; `varve upgrade status` lists them; finish it again",
			m.Level(), describeLeft(left))
	}
	finish := &clusterpb.RaiseLevel{Level: m.Level(), Finished: true}
	if _, err := f.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_RaiseLevel{RaiseLevel: finish}}); err != nil {
		return halfFinished(errs.From(err, errs.Unknown).Message)
	}
	return nil
}

// awaitFollowers returns what is still left when its time is up.
func (f *Fleet) awaitFollowers(ctx context.Context, awaited []group) ([]*varvepb.LeftBehind, error) {
	deadline := time.Now().Add(finishTimeout)
	// Only the rounds that may count make the nodes flush their tables.
	for clean, flush := 0, false; clean < cleanRounds; {
		answers := f.surveyLevels(ctx, f.maps.Map(), flush)
		// This map lists every new replica to which older rows may have been sent meanwhile.
		m, _, err := f.refresh(ctx)
		if err != nil {
			return nil, err
		}
		left := leftBehind(m, awaited, answers)
		switch {
		case len(left) == 0 && flush:
			clean++
		case len(left) == 0:
			flush = true
		case time.Now().After(deadline):
			return left, nil
		default:
			clean, flush = 0, false
			background.Sleep(ctx, surveyEvery)
		}
	}
	return nil, nil
}

func (f *Fleet) surveyLevels(ctx context.Context, m *cluster.Map, flush bool) surveys {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	all := surveys{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range m.Members() {
		calls.Go(func() {
			response, err := f.net.Call(ctx, cluster.Peer(node), transport.Calls, kindLevel, &fleetpb.LevelQuery{Survey: m.Level(), Flush: flush})
			survey := &fleetpb.LevelSurvey{}
			if err != nil || survey.UnmarshalVT(response) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			all[node.Id] = survey
		})
	}
	calls.Wait()
	return all
}

// held is what the nodes have of one group, by node.
type held struct {
	replicas map[uint32]*fleetpb.ReplicaLevel
	bases    map[uint32]uint64
}

// leftBehind passes over namespaces that have been removed, since nothing of theirs is ever opened again.
func leftBehind(m *cluster.Map, awaited []group, all surveys) (left []*varvepb.LeftBehind) {
	byGroup := map[uint64]held{}
	for _, g := range awaited {
		if g.id == cluster.RootGroup || m.NamespaceByID(g.id) != nil && m.NamespaceByID(g.id).Tombstone == nil {
			byGroup[g.id] = held{map[uint32]*fleetpb.ReplicaLevel{}, map[uint32]uint64{}}
		}
	}
	for _, node := range m.Members() {
		if all[node.Id] == nil {
			left = append(left, &varvepb.LeftBehind{What: "node", Node: node.Name})
		}
		for _, replica := range all[node.Id].GetReplicas() {
			if h, isAwaited := byGroup[replica.Group]; isAwaited {
				h.replicas[node.Id] = replica
			}
		}
		for group, index := range all[node.Id].GetBackupBases() {
			if h, isAwaited := byGroup[group]; isAwaited {
				h.bases[node.Id] = index
			}
		}
	}
	for _, g := range awaited {
		if h, isAwaited := byGroup[g.id]; isAwaited {
			left = append(left, h.leftBehind(m, g, all)...)
		}
	}
	return left
}

func (h held) leftBehind(m *cluster.Map, g group, all surveys) (left []*varvepb.LeftBehind) {
	add := func(what string, node uint32) {
		left = append(left, &varvepb.LeftBehind{What: what, Namespace: g.name, Node: m.Node(node).GetName()})
	}
	// A founder that has yet to be made would begin with the log's first entry.
	for _, listed := range m.ReplicaSet(g.id).GetReplicas() {
		peer := peerOf(listed.Id)
		expected := m.Current(peer) != nil && !m.Lost(g.id, consensus.ReplicaID(listed.Id))
		if expected && all[peer.Node] != nil && h.replicas[peer.Node] == nil {
			add("replica", peer.Node)
		}
	}
	risenIndex, sealed, olderNotaries := uint64(math.MaxUint64), false, false
	for _, node := range slices.Sorted(maps.Keys(h.replicas)) {
		replica := h.replicas[node]
		sealed, olderNotaries = sealed || replica.Sealed, olderNotaries || replica.OlderNotaries
		if replica.RisenIndex == 0 {
			add("replica", node)
		} else {
			risenIndex = min(risenIndex, replica.RisenIndex)
		}
	}
	if sealed {
		return []*varvepb.LeftBehind{{What: "removal", Namespace: g.name}}
	}
	if len(h.replicas) == 0 && len(left) == 0 {
		add("replica", 0) // It needs a recovery.
	}
	if olderNotaries {
		add("notaries", 0)
	}
	// Where every store has a replica, the root has recorded that there is no backup, and nobody renews what is left of one.
	// It records the same while the only keeper drains. That one is waited for, since its backup goes on if the drain is called off.
	noBackup := m.NamespaceByID(g.id).GetKeepers().GetLack() == clusterpb.Lack_LACK_OF_STORES
	for _, node := range slices.Sorted(maps.Keys(h.bases)) {
		abandoned := noBackup && h.replicas[node] != nil
		if h.bases[node] < risenIndex && !abandoned {
			add("backup", node)
		}
	}
	return left
}

func describeLeft(left []*varvepb.LeftBehind) string {
	var named []string
	for _, one := range left[:min(len(left), maxLeftNamed)] {
		switch {
		case one.Namespace == "":
			named = append(named, "node "+one.Node)
		case one.Node == "":
			named = append(named, fmt.Sprintf("the %s of %s", one.What, one.Namespace))
		default:
			named = append(named, fmt.Sprintf("the %s of %s on %s", one.What, one.Namespace, one.Node))
		}
	}
	if more := len(left) - len(named); more > 0 {
		named = append(named, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(named, ", ")
}
