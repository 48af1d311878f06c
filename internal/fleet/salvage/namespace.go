package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// RecoverNamespace has a namespace that has lost its majority go on from the newest replica or backup that is left.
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
	if restoring := found.where(finding.GetRestoring); len(restoring) > 0 && m.Heir(ns.Id).Peer() == cluster.Peer(restoring[0].node) {
		end := m.Replica(ns.Id, m.Heir(ns.Id)).GetBackup()
		keeper := m.Node(consensus.ReplicaID(end.GetKeeper()).Peer().Node)
		return s.awaitEra(ctx, ns, choice{heir: restoring[0], backups: backups{keeper: keeper, end: end}, fromBackup: true})
	}
	if err := cmp.Or(s.checkLost(ctx, m, ns, found, r.Force), route.Permitted(ctx)); err != nil {
		if errs.Is(err, errs.Damaged) && r.Force && s.Member.Recall(ctx, found.recallable(m, ns.Id).nodes()) {
			return nil, errs.New(errs.Unavailable, "only a disk that seems old may have a replica of %s; its node is starting, so ask again", ns.Name)
		}
		return nil, err
	}
	if !m.BetweenEras(ns.Id) {
		end := &clusterpb.EndEra{Group: ns.Id, SeenEpoch: ns.ReplicaSet.Epoch}
		if _, err := s.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_EndEra{EndEra: end}}); err != nil {
			return nil, err
		}
	}
	// The namespace serves nothing from here on, so a caller that goes away does not end the work.
	ctx = context.WithoutCancel(ctx)
	chosen, err := s.chooseHeir(ctx, ns.Id, found.where(answered).nodes(), r.Force)
	if err != nil {
		return nil, unfinished(ns.Name, err)
	}
	return s.awaitEra(ctx, ns, chosen)
}

// checkLost refuses a recovery that is not needed, or cannot be made.
func (s *Salvage) checkLost(ctx context.Context, m *cluster.Map, ns *clusterpb.Namespace, found findings, force bool) error {
	if running := found.majority(m.Leaders(ns.Id)); !m.BetweenEras(ns.Id) && (running != nil || s.Meta.FindsLeader(ctx, ns.Id)) {
		return errs.New(errs.Conflict, "a majority of the replicas of %s answers, so it needs no recovery; if it does not serve, `varve status` says why%s",
			ns.Name, s.retell(ctx, ns))
	}
	if unmarked := found.where(func(f finding) bool { return silent(f) && !f.node.Down }); len(unmarked) > 0 {
		return errs.New(errs.Unavailable, "there is no answer from %v, which other nodes may still hear; a recovery does without only those that are marked down", unmarked)
	}
	if err := s.findBackups(ctx, m, ns.Id, found.where(answered).nodes()).check(ns.Name, found.where(survives), force); err != nil {
		return err
	}
	return s.checkOldEraWouldStop(ctx, m, ns, found, force)
}

// retell is for the repeat of a recovery that ended without its report.
func (s *Salvage) retell(ctx context.Context, ns *clusterpb.Namespace) string {
	if ns.ReplicaSet.GetEraGeneration() == 0 {
		return ""
	}
	answer, _, _ := s.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}}) // Without an answer it assumes a loss.
	last := &varvepb.RecoverNamespaceResponse{}
	report(last, answer.GetDescription().GetRecoveries())
	switch {
	case last.Recovery == nil:
		return ". It has been recovered before, which may have lost commits; `varve ns show` will say"
	case !last.Recovery.Complete:
		last.Notes = slices.Insert(last.Notes, 0, fmt.Sprintf("it has been recovered already, which may have lost what was acknowledged after version %d, "+
			"snapshots too; see `varve ns show` and `varve lost`", last.Recovery.LastVersion))
	case len(last.Notes) == 0:
		return ""
	}
	return ". But " + strings.Join(last.Notes, "; and ")
}

// awaitHeir waits for as long as the heir is being read back from a backup, and then a while more.
func (s *Salvage) awaitHeir(ctx context.Context, group uint64, node *clusterpb.Node) error {
	leads := func(context.Context) bool { return !s.Maps.Map().ReplicaSet(group).GetUnconfirmed() }
	for began := time.Now(); !await(ctx, leads); {
		if !s.survey(ctx, []*clusterpb.Node{node}, &fleetpb.Survey{Group: group}, nil)[0].GetRestoring() && !leads(ctx) {
			return fmt.Errorf("its replica on %s has not begun to lead; see that node's log", node.Name)
		}
		if time.Since(began) > restoreTimeout {
			return fmt.Errorf("%s is still reading it back from its backup, and goes on with that", node.Name)
		}
	}
	return nil
}

// awaitEra follows a namespace whose heir has been chosen to where it serves again.
func (s *Salvage) awaitEra(ctx context.Context, ns *clusterpb.Namespace, chosen choice) (*varvepb.RecoverNamespaceResponse, error) {
	group, survivor := ns.Id, chosen.heir
	if err := s.awaitHeir(ctx, group, survivor.node); err != nil {
		return nil, unfinished(ns.Name, err)
	}
	response := &varvepb.RecoverNamespaceResponse{Survivor: survivor.node.Name, Notes: s.awaitGrowth(ctx, group)}
	if chosen.fromBackup {
		response.Backup = chosen.keeper.GetName()
	}
	if survivor.Disputed && !chosen.fromBackup {
		response.Notes = append(response.Notes, "the survivor's rows differed from another replica's, and no majority had said which were right; run `varve audit`")
	}
	recoveries, err := s.recoveries(ctx, group, chosen.end.GetIndex())
	if err != nil && s.survey(ctx, []*clusterpb.Node{survivor.node}, &fleetpb.Survey{Group: group}, nil)[0].GetNoHost() {
		return nil, unfinished(ns.Name, fmt.Errorf("the disk of %s has turned out to be damaged", survivor.node.Name))
	}
	report(response, recoveries)
	if err != nil {
		response.Notes = append(response.Notes, fmt.Sprintf("it cannot say yet what was lost (%v); `varve ns show` and `varve lost` will", err))
	} else if !await(ctx, func(ctx context.Context) bool { return s.storesChecked(ctx, group) }) {
		response.Notes = append(response.Notes, "the stores are still being checked for its shards, so `varve lost` may list more files later")
	}
	if len(chosen.unheard) > 0 && !response.Recovery.GetComplete() {
		response.Notes = append(response.Notes, fmt.Sprintf("there was no answer from %v, which may have a backup that goes further", chosen.unheard))
	}
	if doubt := chosen.doubt(!chosen.fromBackup); doubt != "" && !response.Recovery.GetComplete() {
		response.Notes = append(response.Notes, "snapshots may be lost: "+doubt)
	}
	return response, nil
}

// chooseHeir fences the nodes. Their replicas and backups stand still from then on, so none has more than it says.
func (s *Salvage) chooseHeir(ctx context.Context, group uint64, nodes []*clusterpb.Node, force bool) (choice, error) {
	m := s.Maps.Map()
	if !m.BetweenEras(group) {
		return choice{}, errors.New("another recovery has overtaken this one, or the root no longer answers")
	}
	ns := m.NamespaceByID(group)
	for _, node := range m.Members() {
		if !node.Down && !slices.ContainsFunc(nodes, func(other *clusterpb.Node) bool { return other.Id == node.Id }) {
			nodes = append(nodes, node) // It has come back since the survey.
		}
	}
	fenced := s.survey(ctx, nodes, &fleetpb.Survey{Group: group, Era: ns.Era}, m)
	if err := checkFenced(fenced); err != nil {
		return choice{}, err
	}
	chosen, err := s.choose(ctx, m, group, fenced, force)
	if err != nil {
		return chosen, err
	}
	heir := &clusterpb.ChooseSurvivor{Group: group, Replica: uint64(cluster.Replica(chosen.heir.node, ns.ReplicaSet.EraGeneration)), Backup: chosen.end}
	_, err = s.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_ChooseSurvivor{ChooseSurvivor: heir}})
	return chosen, err
}

// recoveries first makes entries, ahead of which the log is told of the stores that are up. They also tell it how far the backup
// was found to reach, since its last snapshots would else wait for a backup of the new era, which may have no store left.
func (s *Salvage) recoveries(ctx context.Context, group, backedUp uint64) ([]*varvepb.Recovery, error) {
	ns := s.Maps.Map().NamespaceByID(group)
	for _, command := range []*pb.Command{
		{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, {Op: &pb.Command_NoteBackup{NoteBackup: &pb.NoteBackup{BackedUp: backedUp}}},
	} {
		if _, err := s.Meta.Propose(ctx, ns, command, new(route.Doubt)); err != nil {
			return nil, err
		}
	}
	answer, _, err := s.Meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	recoveries := answer.GetDescription().GetRecoveries()
	if len(recoveries) == 0 {
		return nil, cmp.Or(err, errors.New("it knows of no recovery"))
	}
	return recoveries, nil
}

func (s *Salvage) storesChecked(ctx context.Context, group uint64) bool {
	m := s.Maps.Map()
	nodes := slices.DeleteFunc(m.Members(), func(node *clusterpb.Node) bool {
		return node.Down || !holdsOneOf(node, m.Leaders(group))
	})
	return slices.ContainsFunc(s.survey(ctx, nodes, &fleetpb.Survey{Group: group}, nil), finding.GetChecked)
}
