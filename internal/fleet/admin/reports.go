package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// nodeReport is a node's answer, which is nil if it gave none.
type nodeReport struct {
	node *clusterpb.Node
	*fleetpb.Report
}

type nodeReports []nodeReport

// TellGateways sends this node's map to every gateway, even one that is marked down, and names those that have not taken it.
func (f *Fleet) TellGateways(ctx context.Context) (unheard []string) {
	return f.tellGateways(ctx, answerTimeout, membership.TellNode)
}

// SaveAtGateways is TellGateways, but each must sync the map too, unless it has no room.
func (f *Fleet) SaveAtGateways(ctx context.Context) (unsaved []string) {
	return f.tellGateways(ctx, syncTimeout, membership.Offer)
}

func (f *Fleet) tellGateways(ctx context.Context, timeout time.Duration, tell func(context.Context, *transport.Net, *cluster.Map, transport.Peer) bool) (unheard []string) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	m := f.maps.Map()
	gateways := filter(m.Members(), (*clusterpb.Node).GetGateway)
	unheard = make([]string, len(gateways))
	var calls sync.WaitGroup
	for i, node := range gateways {
		calls.Go(func() {
			if !tell(ctx, f.net, m, cluster.Peer(node)) {
				unheard[i] = node.Name
			}
		})
	}
	calls.Wait()
	return filter(unheard, func(name string) bool { return name != "" })
}

func (reports nodeReports) silent() map[uint32]bool {
	silent := map[uint32]bool{}
	for _, said := range reports {
		silent[said.node.Id] = said.Report == nil
	}
	return silent
}

// leaders goes by the terms, since one that is idle and cut off never learns of its successor.
func (reports nodeReports) leaders() map[uint64]*fleetpb.Replica {
	leaders := map[uint64]*fleetpb.Replica{}
	for _, said := range reports {
		for _, replica := range said.GetLeading() {
			if replica.Term > leaders[replica.Group].GetTerm() {
				leaders[replica.Group] = replica
			}
		}
	}
	return leaders
}

func (reports nodeReports) lackingNotaries() map[uint64]bool {
	lacking := map[uint64]bool{}
	for _, said := range reports {
		for _, group := range said.GetLackingNotaries() {
			lacking[group] = true
		}
	}
	return lacking
}

// lackingRoom returns the namespaces that add no files, since their leader's disk is full, or voters that they cannot do without are short of room.
func (reports nodeReports) lackingRoom(m *cluster.Map) map[uint64]bool {
	full, short, roomy, lacking := map[transport.Peer]bool{}, map[transport.Peer]bool{}, map[transport.Peer]bool{}, map[uint64]bool{}
	for _, said := range reports {
		// One that is slow to report is not down yet.
		is := said.GetMetaLow() || said.GetMetaFull()
		peer := cluster.Peer(said.node)
		full[peer], short[peer], roomy[peer] = said.GetMetaFull(), is, !is
	}
	leaders := reports.leaders()
	for _, ns := range liveNamespaces(m) {
		count := func(such map[transport.Peer]bool) int {
			return countFunc(ns.Replicas, func(replica uint64) bool { return such[peerOf(replica)] })
		}
		lacking[ns.Id] = full[peerOf(leaders[ns.Id].GetId())] || count(short) > 0 && !quorum.IsMajority(count(roomy), len(ns.Replicas))
	}
	return lacking
}

// Unmarked returns the nodes that the status takes as down, since they are silent or their stores have failed, and there is no root to mark them.
// That takes seconds, but no finding can be kept for a listing's later pages: its first may have gone to another gateway.
func (f *Fleet) Unmarked(ctx context.Context) (nodes []uint32) {
	if m, _, rootErr := f.refresh(ctx); rootErr != nil {
		if ctx.Err() != nil {
			return nil
		}
		for _, said := range filter(f.askReports(m), func(said nodeReport) bool { return said.Report == nil || said.StoreDead }) {
			nodes = append(nodes, said.node.Id)
		}
	}
	return nodes
}

// silences are what one status leaves for the next. A node that only its watchers reach is never marked down.
type silences struct {
	tooLong time.Duration

	mu    sync.Mutex
	since map[transport.Peer]time.Time
}

// note returns the nodes that have answered no status for too long. One missed answer says little: the node may be busy.
func (s *silences) note(reports nodeReports, now time.Time) (lasting []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := map[transport.Peer]time.Time{}
	for _, said := range reports {
		if peer := cluster.Peer(said.node); said.Report == nil {
			since[peer] = cmp.Or(s.since[peer], now)
			lasting = appendIf(now.Sub(since[peer]) > s.tooLong, lasting, said.node.Name)
		}
	}
	s.since = since
	return lasting
}

func withSoundness(report *fleetpb.Report, host *consensus.Host) *fleetpb.Report {
	if host == nil {
		return report
	}
	disk := host.Soundness()
	// A blank host has set its damaged replicas aside, and has none until it has told the root.
	report.MetaFailed = disk.Failure != nil || disk.Blank
	report.MetaDamaged = disk.Damage != nil || disk.Blank && disk.Failure == nil
	report.MetaFull = host.DiskFull()
	for _, group := range host.Groups() {
		status, _ := host.Status(group)
		if status.Disputed && status.Stopped == nil {
			report.Disputed = append(report.Disputed, group)
		}
		if status.Leader != 0 && status.Leader == status.Self {
			report.Leading = append(report.Leading, leading(group, status))
		}
	}
	return report
}

func (r report) addReports(reports nodeReports) {
	var damaged, failed, full, low, differing, unbacked []string
	r.Builds = map[string]uint32{}
	for _, said := range reports {
		name := said.node.Name
		if said.Report == nil {
			r.NodesSilent = appendIf(!r.m.Node(said.node.Id).GetDown(), r.NodesSilent, name)
			continue
		}
		r.Builds[said.Build]++
		damaged, full = appendIf(said.MetaDamaged, damaged, name), appendIf(said.MetaFull, full, name)
		// Replicas that damage or lack of room has stopped need no restart.
		failed = appendIf(said.MetaFailed && !said.MetaDamaged && !said.MetaFull, failed, name)
		low = appendIf(said.MetaLow && !said.MetaFull, low, name)
		for _, group := range said.BackupsBehind {
			unbacked = append(unbacked, r.groupName(group))
		}
		for _, group := range said.Disputed {
			differing = append(differing, r.groupName(group)+" on "+name)
		}
	}
	slices.Sort(r.NodesSilent)
	r.addIfAny(healthError, "REPLICAS_DIFFER", "replicas hold different rows, and no majority says which are right, so none is stopped or copied", differing)
	slices.Sort(unbacked)
	r.addIfAny(healthWarn, "BACKUP_BEHIND", "namespaces' backups are over 30 s behind, so the loss of all their replicas would cost more", slices.Compact(unbacked))
	r.addIfAny(healthWarn, "META_DAMAGED", "nodes' logs or tables are damaged, and are rebuilt once their groups and the root can do without them", damaged)
	r.addIfAny(healthWarn, "META_DISK_FAILED", "nodes' disks have failed, so they run no replica until they are restarted", failed)
	r.addIfAny(healthWarn, "META_DISK_FULL", "the disks under nodes' logs and tables are full, so their replicas take no commits", full)
	r.addIfAny(healthWarn, "META_DISK_LOW", "the disks under nodes' logs and tables have only the room that deleting needs, so a namespace that depends on them adds no files", low)
}

func (r report) groupName(group uint64) string {
	if group == cluster.RootGroup {
		return rootName
	}
	return r.m.NamespaceByID(group).GetName()
}
