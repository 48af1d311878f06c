package admin

import (
	"context"
	"strings"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/build"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// An upgrade is finished in four steps, which can all be repeated. model/upgrade.pml and model/finish.pml check them.
//
//  1. Every node records on its disk that it needs the new level. So no build that lacks a level ever opens what was written at it.
//  2. The root rises, and every node saves the map that says so. No recovery of the root undoes it then, and no leader stamps an older level.
//  3. The namespaces follow by themselves, and the nodes are asked until nothing is left behind (upgrade_finish.go).
//  4. The root records that, and every node saves the map again. A later build can so tell from any directory that it needs no older rules.

const kindLevel = transport.KindFleet + 15 // LevelQuery, answered by a NodeBuild or a LevelSurvey

// ServeLevels has a node say what its build can do. require returns once no build that lacks a level can open the node's directory.
func ServeLevels(net *transport.Net, require func(level uint32) error, survey func(context.Context, *fleetpb.LevelQuery) (*fleetpb.LevelSurvey, error)) {
	net.Handle(kindLevel, func(_ transport.Peer, request []byte, reply transport.Reply) {
		query, own := &fleetpb.LevelQuery{}, &varvepb.NodeBuild{Build: build.Version(), NewestLevel: level.Newest}
		switch err := query.UnmarshalVT(request); {
		case reply == nil:
		case err != nil:
			reply(nil, errs.New(errs.Invalid, "malformed request: %v", err))
		case query.Survey != 0:
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
				defer cancel()
				reply(survey(ctx, query))
			}()
		case query.Require == 0:
			reply(own, nil)
		default:
			go func() { reply(own, require(query.Require)) }()
		}
	})
}

// GetUpgrade asks every node for its build, and during a finish for what it still has of an older level.
func (f *Fleet) GetUpgrade(ctx context.Context, _ *varvepb.GetUpgradeRequest) (*varvepb.Upgrade, error) {
	m, _, err := f.refresh(ctx)
	if err != nil {
		return nil, err
	}
	upgrade := f.askLevels(m, 0)
	if m.Finishing() {
		left := leftBehind(m, groups(m), f.surveyLevels(ctx, m, false))
		upgrade.Left, upgrade.LeftCount = left[:min(len(left), maxLeftListed)], uint32(len(left))
	}
	return upgrade, nil
}

// FinishUpgrade asks before it requires anything, so that a refusal leaves every node its way back.
func (f *Fleet) FinishUpgrade(ctx context.Context, _ *varvepb.FinishUpgradeRequest) (*varvepb.Upgrade, error) {
	m, _, err := f.refresh(ctx)
	if err != nil {
		return nil, err
	}
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	upgrade := f.askLevels(m, 0)
	if len(upgrade.WaitingFor) > 0 {
		return nil, errs.New(errs.Conflict, "these nodes do not answer, or their build lacks level %d: %s; start them with the new build, or remove them",
			upgrade.NewestLevel, strings.Join(upgrade.WaitingFor, " "))
	}
	if upgrade.Level < upgrade.NewestLevel {
		if err := f.raiseLevel(ctx, m, upgrade.NewestLevel); err != nil {
			return nil, err
		}
		upgrade.Level = upgrade.NewestLevel
	}
	// A repeat comes here too, since the first call may have ended just after the rise.
	if err := f.saveMapEverywhere(ctx, func(m *cluster.Map) bool { return m.Level() >= upgrade.Level }); err != nil {
		return nil, err
	}
	if err := f.recordFinish(ctx); err != nil {
		return nil, err
	}
	if err := f.saveMapEverywhere(ctx, func(m *cluster.Map) bool { return !m.Finishing() }); err != nil {
		return nil, err
	}
	upgrade.FinishedLevel = f.maps.Map().FinishedLevel()
	return upgrade, nil
}

func (f *Fleet) saveMapEverywhere(ctx context.Context, isNew func(*cluster.Map) bool) error {
	m := f.maps.Map()
	if !isNew(m) {
		return halfFinished("this node has not got the new map")
	}
	if unsaved := membership.DepositEverywhere(ctx, f.net, m); len(unsaved) > 0 {
		return halfFinished("these nodes have not saved the new map: " + strings.Join(unsaved, " "))
	}
	return nil
}

func (f *Fleet) raiseLevel(ctx context.Context, m *cluster.Map, to uint32) error {
	if failed := f.askLevels(m, to).WaitingFor; len(failed) > 0 {
		return halfFinished("these nodes could not record the new level: " + strings.Join(failed, " "))
	}
	raise := &clusterpb.RaiseLevel{Level: to, SeenFatesEpoch: m.FatesEpoch()}
	if _, err := f.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_RaiseLevel{RaiseLevel: raise}}); err != nil {
		return halfFinished(errs.From(err, errs.Unknown).Message)
	}
	return nil
}

func halfFinished(why string) error {
	return errs.New(errs.Unknown, "the upgrade may not be finished (%s), and some nodes can no longer go back; finish it again", why)
}

// askLevels asks those that are marked down too, since a mark may be late.
func (f *Fleet) askLevels(m *cluster.Map, require uint32) *varvepb.Upgrade {
	upgrade := &varvepb.Upgrade{Level: m.ClusterLevel(), NewestLevel: max(m.ClusterLevel(), require), FinishedLevel: m.FinishedLevel()}
	var calls sync.WaitGroup
	for _, node := range m.Members() {
		said := &varvepb.NodeBuild{}
		upgrade.Nodes = append(upgrade.Nodes, said)
		calls.Add(1)
		f.net.Go(cluster.Peer(node), transport.Calls, kindLevel, &fleetpb.LevelQuery{Require: require}, 2*syncTimeout, func(response []byte, err error) {
			defer calls.Done()
			if err != nil || said.UnmarshalVT(response) != nil {
				said.Reset()
			}
			said.Name = node.Name
		})
	}
	calls.Wait()
	for _, said := range upgrade.Nodes {
		upgrade.NewestLevel = max(upgrade.NewestLevel, said.NewestLevel)
	}
	for _, said := range upgrade.Nodes {
		if said.NewestLevel < upgrade.NewestLevel {
			upgrade.WaitingFor = append(upgrade.WaitingFor, said.Name)
		}
	}
	return upgrade
}
