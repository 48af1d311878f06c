package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// RecoverNamespace has a namespace that has lost its majority go on from the newest replica that is left.
func (s *Salvage) RecoverNamespace(ctx context.Context, r *varvepb.RecoverNamespaceRequest) (*varvepb.RecoverNamespaceResponse, error) {
	if err := names.CheckNamespace(r.Name); err != nil {
		return nil, err
	}
	if _, err := s.Meta.Refresh(ctx); err != nil {
		return nil, errs.New(errs.Unavailable, "the root group does not answer; if it has lost its majority for good too, run `varve root recover` first")
	}
	m := s.Maps.Map()
	ns := m.Namespace(r.Name)
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	if ns == nil {
		return nil, errs.New(errs.NotFound, "there is no namespace %q", r.Name)
	}
	found := s.survey(ctx, m.Members(), &fleetpb.Survey{Group: ns.Id}, nil)
	if err := s.checkLost(ctx, m, ns, found); err != nil {
		return nil, err
	}
	if !m.BetweenEras(ns.Id) {
		end := &clusterpb.EndEra{Group: ns.Id, SeenEpoch: ns.ReplicaSet.Epoch}
		if _, err := s.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_EndEra{EndEra: end}}); err != nil {
			return nil, err
		}
	}
	// The namespace serves nothing from here on, so a caller that goes away does not end the work.
	response, err := s.beginEra(context.WithoutCancel(ctx), ns.Id, found.where(answered).nodes())
	if err != nil {
		return nil, unfinished(ns.Name, err)
	}
	return response, nil
}

// checkLost refuses a recovery that is not needed, or cannot be made.
func (s *Salvage) checkLost(ctx context.Context, m *cluster.Map, ns *clusterpb.Namespace, found findings) error {
	if running := found.majority(m.Leaders(ns.Id)); !m.BetweenEras(ns.Id) && (running != nil || s.Meta.FindsLeader(ctx, ns.Id)) {
		return errs.New(errs.Conflict, "a majority of the replicas of %s answers, so it needs no recovery; if it does not serve, `varve status` says why", ns.Name)
	}
	if unmarked := found.where(func(f finding) bool { return silent(f) && !f.node.Down }); len(unmarked) > 0 {
		return errs.New(errs.Unavailable, "there is no answer from %v, which other nodes may still hear; a recovery does without only those that are marked down", unmarked)
	}
	if len(found.where(survives)) == 0 {
		return errs.New(errs.Damaged, "no node that answers has a replica of %[1]s; bring one back, with its disk. "+
			"If its node says that the disk is old, start it without the file `ledger`. If all are gone for good, "+
			"remove their nodes with `varve node rm --force`, and then the namespace with `varve ns rm %[1]s --yes`", ns.Name)
	}
	return nil
}

// beginEra takes a namespace whose era has ended to where it serves again.
func (s *Salvage) beginEra(ctx context.Context, group uint64, nodes []*clusterpb.Node) (*varvepb.RecoverNamespaceResponse, error) {
	survivor, err := s.chooseSurvivor(ctx, group, nodes)
	if err != nil {
		return nil, err
	}
	if !await(ctx, func(context.Context) bool { return !s.Maps.Map().ReplicaSet(group).GetUnconfirmed() }) {
		return nil, fmt.Errorf("its replica on %s has not begun to lead; see that node's log", survivor.node.Name)
	}
	response := &varvepb.RecoverNamespaceResponse{Survivor: survivor.node.Name, Notes: s.awaitGrowth(ctx, group)}
	if survivor.Disputed {
		response.Notes = append(response.Notes, "the survivor's rows differed from another replica's, and no majority had said which were right; run `varve audit`")
	}
	if response.Recovery, err = s.lastRecovery(ctx, group); err != nil {
		response.Notes = append(response.Notes, fmt.Sprintf("it cannot say yet what was lost (%v); `varve ns show` and `varve lost` will", err))
	} else if !await(ctx, func(ctx context.Context) bool { return s.storesChecked(ctx, group) }) {
		response.Notes = append(response.Notes, "the stores are still being checked for its shards, so `varve lost` may list more files later")
	}
	return response, nil
}

// chooseSurvivor fences the nodes. Their replicas have stopped by then, so none has more than it says.
func (s *Salvage) chooseSurvivor(ctx context.Context, group uint64, nodes []*clusterpb.Node) (finding, error) {
	m := s.Maps.Map()
	if !m.BetweenEras(group) {
		return finding{}, errors.New("another recovery has overtaken this one, or the root no longer answers")
	}
	ns := m.NamespaceByID(group)
	for _, node := range m.Members() {
		if !node.Down && !slices.ContainsFunc(nodes, func(other *clusterpb.Node) bool { return other.Id == node.Id }) {
			nodes = append(nodes, node) // It has come back since the survey.
		}
	}
	fenced := s.survey(ctx, nodes, &fleetpb.Survey{Group: group, Era: ns.Era}, m)
	if err := checkFenced(fenced); err != nil {
		return finding{}, err
	}
	if len(fenced.where(survives)) == 0 {
		return finding{}, errors.New("its last replica has gone")
	}
	survivor := fenced.where(survives).newest()
	choice := &clusterpb.ChooseSurvivor{Group: group, Replica: uint64(cluster.Replica(survivor.node, ns.ReplicaSet.EraGeneration))}
	_, err := s.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_ChooseSurvivor{ChooseSurvivor: choice}})
	return survivor, err
}

// lastRecovery first makes an entry, ahead of which the log is told of the stores that are up.
func (s *Salvage) lastRecovery(ctx context.Context, group uint64) (*varvepb.Recovery, error) {
	ns := s.Maps.Map().NamespaceByID(group)
	if _, err := s.Meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, new(route.Doubt)); err != nil {
		return nil, err
	}
	answer, _, err := s.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	recoveries := answer.GetDescription().GetRecoveries()
	if len(recoveries) == 0 {
		return nil, cmp.Or(err, errors.New("it knows of no recovery"))
	}
	return recoveries[len(recoveries)-1], nil
}

func (s *Salvage) storesChecked(ctx context.Context, group uint64) bool {
	m := s.Maps.Map()
	nodes := slices.DeleteFunc(m.Members(), func(node *clusterpb.Node) bool {
		return node.Down || !holdsOneOf(node, m.Leaders(group))
	})
	return slices.ContainsFunc(s.survey(ctx, nodes, &fleetpb.Survey{Group: group}, nil), finding.GetChecked)
}
