package salvage

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// finding is one node's answer to a survey. It has remains or an error.
type finding struct {
	node *clusterpb.Node
	*fleetpb.Remains
	err error
}

type findings []finding

func (all findings) where(test func(finding) bool) findings {
	return slices.DeleteFunc(slices.Clone(all), func(f finding) bool { return !test(f) })
}

func answered(f finding) bool { return f.err == nil }
func silent(f finding) bool   { return f.err != nil }
func survives(f finding) bool { return f.GetReplica() != 0 }

func (all findings) nodes() (nodes []*clusterpb.Node) {
	for _, f := range all {
		nodes = append(nodes, f.node)
	}
	return nodes
}

func (all findings) names() (names []string) {
	for _, f := range all {
		names = append(names, f.node.GetName())
	}
	return names
}

func (all findings) String() string { return strings.Join(all.names(), ", ") }

// majority returns the voters that run, if they are most of them. A lone one on damaged tables may never gain a second, and does not count.
func (all findings) majority(voters []uint64) findings {
	running := all.where(func(f finding) bool { return slices.Contains(voters, f.GetReplica()) && !f.Stopped })
	if !quorum.IsMajority(len(running), len(voters)) || len(voters) == 1 && running[0].NoHost {
		return nil
	}
	return running
}

// fullest returns the one whose heir would keep the most. Of equals, or if one is of a build that does not say, it is the one
// whose log Raft would prefer.
func (all findings) fullest() finding {
	if !slices.ContainsFunc(all, func(f finding) bool { return survives(f) && f.Keeps == 0 }) {
		most := slices.MaxFunc(all, func(a, b finding) int { return cmp.Compare(a.Keeps, b.Keeps) }).Keeps
		all = all.where(func(f finding) bool { return f.Keeps == most })
		all = all.preferring(func(f finding) bool { return !f.Disputed }).preferring(finding.GetKeepsAll)
	}
	return slices.MaxFunc(all, func(a, b finding) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
}

// preferring returns those that pass a test, or all if none does.
func (all findings) preferring(test func(finding) bool) findings {
	if passed := all.where(test); len(passed) > 0 {
		return passed
	}
	return all
}

// survey asks some nodes at once. Unless `tell` is nil, each is first brought up to that map.
func (s *Salvage) survey(ctx context.Context, nodes []*clusterpb.Node, request *fleetpb.Survey, tell *cluster.Map) findings {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	all := make(findings, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			remains, err := s.ask(ctx, node, request, tell)
			all[i] = finding{node, remains, err}
		})
	}
	calls.Wait()
	return all
}

func (s *Salvage) ask(ctx context.Context, node *clusterpb.Node, request *fleetpb.Survey, tell *cluster.Map) (*fleetpb.Remains, error) {
	if tell != nil && !membership.TellNode(ctx, s.Net, tell, cluster.Peer(node)) {
		return nil, errs.New(errs.Unavailable, "it does not answer")
	}
	response, err := s.Net.Call(ctx, cluster.Peer(node), transport.Calls, kindSurvey, request)
	for try := 1; err != nil && !errs.Is(err, errs.Conflict) && try < callTries && ctx.Err() == nil; try++ {
		background.Sleep(ctx, pollEvery)
		response, err = s.Net.Call(ctx, cluster.Peer(node), transport.Calls, kindSurvey, request)
	}
	remains := &fleetpb.Remains{}
	err = cmp.Or(err, remains.UnmarshalVT(response))
	if err != nil {
		return nil, err
	}
	return remains, nil
}

func (s *Salvage) answerSurvey(ctx context.Context, survey *fleetpb.Survey) (_ *fleetpb.Remains, err error) {
	if survey.Era != 0 {
		if err := s.fence(ctx, survey.Group, survey.Era); err != nil {
			return nil, err
		}
	}
	remains := s.remainsOf(survey.Group, survey.Backup)
	remains.Meta = s.Server != nil
	if survey.Weigh && remains.Replica != 0 {
		s.weigh(ctx, survey.Group, remains)
	}
	if remains.HoldsBackup {
		remains.Keeps = max(remains.Keeps, survey.Backup.GetIndex())
	}
	if survey.Group != cluster.RootGroup {
		return remains, nil
	}
	if survey.Era == 0 {
		_, rootErr := s.Meta.Refresh(ctx)
		remains.RootAnswers = rootErr == nil
		if !remains.RootAnswers && s.Server != nil {
			s.Server.ReleaseMapForRecovery()
		}
	}
	m := s.Maps.Map()
	remains.Era = s.Maps.Era()
	if m.Epoch() > survey.Epoch {
		remains.Delta, err = m.CheckedSince(survey.Epoch)
	}
	return remains, err
}

func (s *Salvage) weigh(ctx context.Context, group uint64, remains *fleetpb.Remains) {
	reading, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	var read sync.WaitGroup
	read.Go(func() { remains.Rotten = s.Server.Host().Rotten(reading, group) })
	keeps, loss := s.Server.Weigh(ctx, group)
	remains.Keeps, remains.KeepsAll = max(remains.Keeps, keeps), loss.None
	read.Wait()
}

func (s *Salvage) remainsOf(group uint64, backup *clusterpb.BackupEnd) *fleetpb.Remains {
	if s.Server == nil {
		return &fleetpb.Remains{}
	}
	if s.Server.Restoring(group) {
		return &fleetpb.Remains{Restoring: true, NoHost: true}
	}
	left, found := s.Server.Host().Remains(group)
	disk := s.Server.Host().Soundness()
	noHost := disk.Failure != nil || disk.Damage != nil || disk.Blank
	if !found {
		return &fleetpb.Remains{NoHost: noHost}
	}
	status, _ := s.Server.Host().Status(group)
	return &fleetpb.Remains{
		NoHost: noHost, Notaries: quorum.Notaries(status.Notaries).ToWire(),
		Replica: uint64(left.Replica), LastTerm: left.LastTerm, LastIndex: left.LastIndex, Keeps: left.Committed, Stopped: left.Stopped, Disputed: left.Disputed,
		HoldsBackup: s.Server.Host().Holds(group, consensus.Position{Index: backup.GetIndex(), Term: backup.GetTerm()}),
		Checked:     slices.ContainsFunc(s.Server.Led(), func(led host.Led) bool { return led.Group == group && led.CrashIndex == 0 }),
	}
}

// fence returns once this node does nothing more for a group's earlier eras, as a replica, a store or a notary, also after a restart.
func (s *Salvage) fence(ctx context.Context, group uint64, next uint32) error {
	current := s.Maps.Map().NamespaceByID(group).GetEra() == next
	if group == cluster.RootGroup {
		current = s.Maps.Promise(next)
	}
	if !current {
		return errs.New(errs.Conflict, "another recovery has overtaken this one")
	}
	s.Log.Warn("an operator is recovering a group, so this node does no more for its old replicas", "group", group, "era", next)
	if s.Server != nil {
		s.Server.RetireIfDue(group)
	}
	if group == cluster.RootGroup {
		if err := s.KeepRoles(); err != nil {
			return err
		}
	}
	if err := s.Member.Fence(); err != nil {
		return err
	}
	_, err := notary.Fence(ctx, s.Net, s.Net.Self(), group, next)
	return err
}

// checkFenced fails if any of the nodes is not.
func checkFenced(nodes findings) error {
	if failed := nodes.where(silent); len(failed) > 0 {
		return errs.New(errs.Unavailable, "%v could not be fenced (%s); mend or stop such a node", failed, errs.From(failed[0].err, errs.Unavailable).Message)
	}
	return nil
}
