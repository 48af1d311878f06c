package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// RecoverRoot founds the root anew from the newest map that any node has. model/root_era.pml checks it.
func (s *Salvage) RecoverRoot(ctx context.Context, r *varvepb.RecoverRootRequest) (*varvepb.RecoverRootResponse, error) {
	if s.Server != nil && s.Maps.Map().Epoch() == 0 {
		s.Server.ReleaseMapForRecovery()
	}
	// This node's own cache will take no more of the old era's maps.
	newest := cluster.NewCache()
	whole, err := s.Maps.Map().CheckedSince(0)
	newest.Merge(whole)
	if err != nil || whole.Epoch == 0 {
		return nil, errs.New(errs.Unavailable, "this node has no map of the cluster; ask another")
	}
	found := s.surveyRoot(ctx, newest)
	if err := checkRootLost(newest.Map(), found, r.Force); err != nil {
		return nil, err
	}
	refusal := s.checkOldRootWouldStop(ctx, newest.Map(), found, r.Force)
	if err := cmp.Or(ctx.Err(), refusal); err != nil {
		return nil, errs.From(err, errs.Unavailable) // Nodes may have seemed silent only since ctx has ended.
	}
	// The root serves nothing from here on, so a caller that goes away does not end the work.
	response, err := s.beginRootEra(context.WithoutCancel(ctx), newest, found)
	if err != nil {
		return nil, unfinished("the root", err)
	}
	return response, nil
}

// surveyRoot asks every member of the newest map that it comes upon.
func (s *Salvage) surveyRoot(ctx context.Context, newest *cluster.Cache) (found findings) {
	for {
		m := newest.Map()
		found = found.where(func(f finding) bool { return m.Current(cluster.Peer(f.node)) != nil })
		unasked := slices.DeleteFunc(m.Members(), func(node *clusterpb.Node) bool {
			return slices.ContainsFunc(found, func(f finding) bool { return f.node.Id == node.Id })
		})
		if len(unasked) == 0 {
			return found
		}
		for _, f := range s.survey(ctx, unasked, &fleetpb.Survey{Group: cluster.RootGroup, Epoch: m.Epoch()}, nil) {
			found = append(found, f)
			newest.Merge(f.GetDelta())
			s.Maps.Merge(f.GetDelta()) // It has the addresses.
		}
	}
}

func (all findings) promisedEra() (promised uint32) {
	for _, f := range all {
		promised = max(promised, f.GetEra())
	}
	return promised
}

// checkRootLost refuses a recovery that is not needed, or not safe. One that has fenced any node must be finished, whoever answers.
func checkRootLost(m *cluster.Map, found findings, force bool) error {
	voters := m.Leaders(cluster.RootGroup)
	if err := checkRootStopped(voters, found, force); err != nil && found.promisedEra() <= m.Era() {
		return err
	}
	// Two recoveries on two sides of a cut cannot both have most of these.
	outside := found.where(func(f finding) bool { return !holdsOneOf(f.node, voters) })
	switch away := outside.where(silent); {
	case !slices.ContainsFunc(found, canHost):
		return errs.New(errs.Conflict, "no node with the meta role and a sound disk answers, and a new one cannot join without the root; "+
			"restart a member with meta added to its --roles, and run this again")
	case len(outside) == 0 && !force:
		return errs.New(errs.Conflict, "there is no answer from %v, and no node outside the root to show that it is not this one that is cut off; "+
			"make sure that they have stopped, and give --force", found.where(silent))
	case quorum.Blocks(len(away), len(outside)) && !force:
		return errs.New(errs.Conflict, "most of the nodes outside the root must answer, or it may be this node that is cut off, and there is no answer from %v; "+
			"start them, or give --force if they are gone for good too", away)
	case m.NextEra(found.promisedEra()) > era.Last:
		return errs.New(errs.Invalid, "the root has no era left")
	}
	return nil
}

// checkRootStopped fails while a majority runs. But one that has lost a voter and its notaries decides nothing, not even to remove them,
// so that can be given up by force.
func checkRootStopped(voters []uint64, found findings, force bool) error {
	serves := slices.ContainsFunc(found, finding.GetRootAnswers)
	lacksVoter := slices.ContainsFunc(found.where(silent), func(f finding) bool { return holdsOneOf(f.node, voters) })
	const refusal = "a majority of the root's replicas answers, so it needs no recovery; if it does not serve, `varve status` says why"
	switch {
	case serves || found.majority(voters) != nil && !lacksVoter:
		return errs.New(errs.Conflict, refusal)
	case found.majority(voters) != nil && !force:
		return errs.New(errs.Conflict, refusal+". If it waits for %v, and they are gone for good, give --force", found.where(silent))
	}
	return nil
}

func (s *Salvage) beginRootEra(ctx context.Context, newest *cluster.Cache, found findings) (*varvepb.RecoverRootResponse, error) {
	next := newest.Map().NextEra(found.promisedEra())
	fenced := s.survey(ctx, found.where(answered).nodes(), &fleetpb.Survey{Group: cluster.RootGroup, Era: next, Epoch: newest.Map().Epoch()}, nil)
	if err := checkFenced(fenced); err != nil {
		return nil, err
	}
	for _, f := range fenced {
		newest.Merge(f.Delta)
	}
	m, survivor := newest.Map(), fenced.preferring(canHost).preferring(func(f finding) bool { return !f.NoHost }).fullest()
	if m.NextEra(0) > next || m.Current(cluster.Peer(survivor.node)) == nil {
		return nil, errors.New("the old root has changed the map meanwhile")
	}
	begin := &clusterpb.BeginEra{Map: firstMap(m, fenced), Replica: uint64(m.RootHeir(survivor.node, next)), Era: next}
	for _, node := range found.where(silent).nodes() {
		begin.Silent = append(begin.Silent, node.Id)
	}
	founding, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if _, err := s.Net.Call(founding, cluster.Peer(survivor.node), transport.Calls, kindRefoundRoot, begin); err != nil {
		return nil, fmt.Errorf("%s has not founded it anew (%s); mend or stop that node", survivor.node.Name, errs.From(err, errs.Unknown).Message)
	}
	if !await(ctx, func(context.Context) bool { return s.Maps.Map().Era() >= next }) {
		return nil, fmt.Errorf("its new map has not come from %s", survivor.node.Name)
	}
	response := describeRoot(m, found, survivor)
	response.Notes = append(response.Notes, s.awaitGrowth(ctx, cluster.RootGroup)...)
	return response, nil
}

func canHost(f finding) bool {
	return answered(f) && (f.node.Meta || f.Meta) && (survives(f) || !f.NoHost)
}

// firstMap returns what a new root begins with. The members that have been restarted with the meta role have it.
// A backup that the lost root may have given up, unheard by its keepers, is in doubt until its namespace has caught up.
func firstMap(m *cluster.Map, fenced findings) *clusterpb.Delta {
	whole := m.Since(0).CloneVT()
	for _, ns := range whole.Namespaces {
		if ns.Keepers != nil && backup.MayBeGivenUpUnheard(m, ns.Id) {
			ns.Keepers.Incomplete = true
		}
	}
	for _, f := range fenced.where(func(f finding) bool { return f.Meta && !f.node.Meta }) {
		for _, node := range whole.Nodes {
			node.Meta = node.Meta || cluster.Peer(node) == cluster.Peer(f.node)
		}
	}
	return whole
}

func (s *Salvage) refoundRoot(ctx context.Context, begin *clusterpb.BeginEra) (*fleetpb.Remains, error) {
	if s.Server == nil {
		return nil, errs.New(errs.Invalid, "this node lacks the meta role")
	}
	return &fleetpb.Remains{}, s.Server.RefoundRoot(ctx, begin)
}

func describeRoot(m *cluster.Map, found findings, survivor finding) *varvepb.RecoverRootResponse {
	response := &varvepb.RecoverRootResponse{Survivor: survivor.node.Name, Silent: found.where(silent).names()}
	for _, key := range m.Keys() {
		if !key.Revoked && key.AccessKey != cluster.Anonymous && !cluster.IsPublication(key) {
			response.Keys++
		}
	}
	var stopped []string
	for _, ns := range m.Namespaces() {
		if ns.Tombstone != nil {
			continue
		}
		present := found.where(func(f finding) bool { return answered(f) && holdsOneOf(f.node, ns.Replicas) })
		response.Namespaces++
		if !quorum.IsMajority(len(present), len(ns.Replicas)) {
			stopped = append(stopped, ns.Name)
		}
	}
	slices.Sort(stopped)
	if len(stopped) > 0 {
		response.Notes = append(response.Notes, "these namespaces have no majority either, and need `varve ns recover` unless their nodes return: "+strings.Join(stopped, ", "))
	}
	if m.ArchivedEpoch() > 0 && !survives(survivor) {
		response.Notes = append(response.Notes, "no replica of the root survived, so the names of namespaces that were deleted long ago are no longer retired")
	}
	return response
}

func holdsOneOf(node *clusterpb.Node, replicas []uint64) bool {
	return slices.ContainsFunc(replicas, func(id uint64) bool { return consensus.ReplicaID(id).Peer() == cluster.Peer(node) })
}
