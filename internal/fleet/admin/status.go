package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	healthOK    = "ok"
	healthWarn  = "warn"
	healthError = "error"
)

// report is a status in the making.
type report struct {
	*varvepb.StatusResponse
	m *cluster.Map
	// unmarked are the nodes that are taken as down since they are silent, while there is no root to mark them.
	unmarked map[uint32]bool
}

// Status says what this node can find out about the cluster's health. It does not need the root.
func (f *Fleet) Status(ctx context.Context, _ *varvepb.StatusRequest) (*varvepb.StatusResponse, error) {
	reports := inBackground(func() nodeReports { return f.askReports(f.maps.Map()) })
	m, leader, rootErr := f.refresh(ctx)
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	waits := inBackground(func() []rollback.Wait {
		switch {
		case rootErr == nil && anyAway(m):
			return f.askWaits(ctx, m, nil)
		case rootErr != nil || anyLeaderless(m, reports()):
			return f.askWaits(ctx, m, reports().silent())
		}
		return nil
	})
	r := report{StatusResponse: &varvepb.StatusResponse{ClusterId: m.ClusterID(), Health: healthOK, Namespaces: uint32(len(liveNamespaces(m)))}, m: m}
	for _, replica := range m.Root() {
		r.RootReplicas = append(r.RootReplicas, nodeName(m, peerOf(replica).Node))
	}
	if rootErr != nil {
		r.add(healthError, "ROOT_UNAVAILABLE", "the root group does not answer: namespaces cannot be created, and what is said here of nodes may be old")
		r.unmarked = reports().silent()
	} else {
		r.RootLeader = nodeName(m, leader)
	}
	count := func() []finding[*pb.Counted] {
		return f.countAll(ctx, statusTimeout, r.m, census{suspects: suspects(r.m, func(node uint32) bool { return r.unmarked[node] }), reports: reports})
	}
	// The first count does not wait for the reports, since a silent node holds those up for seconds.
	counts := count()
	r.m = reports().failedStores().markIn(m)
	if r.m != m {
		counts = count()
	}
	r.addNodes()
	if lasting := f.silences.note(reports(), time.Now()); rootErr == nil {
		r.addIfAny(healthWarn, "NODE_SILENT", "nodes have long given this gateway no answer, but count as up, since others hear them", lasting)
	}
	r.addGroups(reports())
	r.addHomes()
	r.addWaits(waits(), reports())
	r.addReports(reports())
	r.addSlow(reports())
	r.addProtection(counts, reports().lackingRoom(m))
	r.addPacks(counts)
	r.addBytes(counts)
	r.addMirrors(counts, time.Now())
	r.addTransactions(counts)
	r.addRepair(reports(), counts)
	r.addGrowth(reports())
	r.addLoad(reports())
	r.addWrites(reports())
	r.spareDisks()
	return r.StatusResponse, nil
}

// inBackground begins some work, and returns what waits for its result.
func inBackground[T any](work func() T) func() T {
	done := make(chan T, 1)
	go func() { done <- work() }()
	return sync.OnceValue(func() T { return <-done })
}

func (r report) away(node *clusterpb.Node) bool { return node.Down || r.unmarked[node.Id] }

func nodeName(m *cluster.Map, id uint32) string {
	if node := m.Node(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %d", id)
}

func (r report) addHomes() {
	counts := map[uint32]uint32{}
	for _, replicaSet := range r.m.ReplicaSets {
		counts[replicaSet.Home]++
	}
	names := func(ids []uint32) (names []string) {
		for _, id := range ids {
			names = append(names, nodeName(r.m, id))
		}
		return names
	}
	for _, home := range r.m.Homes() {
		if counts[home.Id] > 0 && len(home.Nodes) > 0 {
			r.Homes = append(r.Homes, &varvepb.Home{Nodes: names(home.Nodes), Gateways: names(home.Gateways), Namespaces: counts[home.Id], Hot: home.Hot, Cells: home.Cells})
		}
	}
}

// anyAway reports whether a node is down or a replica is lost.
func anyAway(m *cluster.Map) bool {
	for group, replicaSet := range m.ReplicaSets {
		if slices.ContainsFunc(replicaSet.Replicas, func(replica *clusterpb.Replica) bool { return m.Lost(group, consensus.ReplicaID(replica.Id)) }) {
			return true
		}
	}
	return slices.ContainsFunc(m.Members(), (*clusterpb.Node).GetDown)
}

func anyLeaderless(m *cluster.Map, reports nodeReports) bool {
	leaders := reports.leaders()
	return slices.ContainsFunc(liveNamespaces(m), func(ns *clusterpb.Namespace) bool { return leaders[ns.Id] == nil })
}

func (f *Fleet) askWaits(ctx context.Context, m *cluster.Map, unmarked map[uint32]bool) []rollback.Wait {
	members := m.Members()
	var away []uint32
	for _, node := range members {
		away = appendIf(node.Down || unmarked[node.Id], away, node.Id)
	}
	return rollback.AskWaits(ctx, f.net, filter(members, func(node *clusterpb.Node) bool { return !unmarked[node.Id] }), away...)
}

func (r report) add(severity, code, message string) {
	r.Problems = append(r.Problems, &varvepb.Problem{Code: code, Severity: severity, Message: message, Remedy: remedyFor(code)})
	if r.Health != healthError {
		r.Health = severity
	}
}

// spareDisks takes back the advice to empty or remove nodes that are down, if their disks may be all that is left of something.
func (r report) spareDisks() {
	atStake := slices.ContainsFunc(r.Problems, func(p *varvepb.Problem) bool {
		return slices.Contains([]string{"ROOT_UNAVAILABLE", "GROUP_NO_MAJORITY", "PACKS_LOST", "PACKS_UNCOUNTED"}, p.Code)
	})
	for _, problem := range r.Problems {
		if atStake && problem.Code == "NODE_DOWN" {
			problem.Remedy = "Start them again on their own disks, which may be needed. If one runs, others cannot reach its address in `varve node ls`."
		}
	}
}

func (r report) addIfAny(severity, code, message string, culprits []string) {
	if len(culprits) > 0 {
		r.add(severity, code, naming(message, culprits))
	}
}

func appendIf[T any](condition bool, list []T, name T) []T {
	if condition {
		return append(list, name)
	}
	return list
}

func (r report) addNodes() {
	var down, unmarked, draining, dead, full []string
	members := r.m.Members()
	for _, node := range members {
		down = appendIf(node.Down, down, node.Name)
		unmarked = appendIf(!node.Down && r.away(node), unmarked, node.Name)
		draining = appendIf(node.Draining, draining, node.Name)
		dead = appendIf(node.StoreDead, dead, node.Name)
		full = appendIf(!node.Down && cluster.InService(node) && node.FreeBytes < block.MaxBytes, full, node.Name)
		if !r.away(node) && cluster.InService(node) {
			r.FreeBytes += node.FreeBytes
		}
	}
	r.Nodes, r.NodesDown, r.NodesUp = describe(r.m, members), uint32(len(down)), uint32(len(members)-len(down))
	r.Zones = r.countZones()
	if b := r.m.Balance(); r.m.ClusterLevel() >= level.Three {
		r.Balance = &varvepb.Balance{LeastFull: b.Least, MostFull: b.Most, BytesToMove: b.ExcessBytes}
	}
	r.addIfAny(healthWarn, "NODE_DOWN", "nodes are down", down)
	r.addIfAny(healthWarn, "NODE_SILENT", "nodes do not answer, and count as down for groups and packs, though there is no root to mark them", unmarked)
	r.addIfAny(healthWarn, "NODE_MAINTENANCE", "nodes are in maintenance, so what they hold is not rebuilt while they are down", namesOf(filter(members, cluster.InMaintenance)))
	r.addIfAny(healthWarn, "NODE_DRAINING", "nodes are draining, or are drained and wait for `varve node rm`", draining)
	r.addIfAny(healthWarn, "STORE_DISK_FAILED", "stores' disks have failed, so their shards are rebuilt elsewhere", dead)
	r.addIfAny(healthWarn, "STORE_FULL", "stores have no room for a full block", full)
}

func (r report) addGroups(reports nodeReports) {
	var short, stopped []string
	lacking, leaders, failed := reports.lackingNotaries(), reports.leaders(), map[uint32]bool{}
	for _, said := range reports {
		failed[said.node.GetId()] = said.GetMetaFailed()
	}
	runs := func(node *clusterpb.Node) bool { return node != nil && !r.away(node) && !failed[node.Id] }
	hosts := countFunc(r.m.Nodes(), func(node *clusterpb.Node) bool { return node.Meta && runs(node) && !node.Draining })
	for _, g := range groups(r.m) {
		recovering := g.id != cluster.RootGroup && (r.m.BetweenEras(g.id) || r.m.Heir(g.id) != 0)
		isPresent := func(replica uint64) bool {
			return runs(r.m.Current(peerOf(replica))) && !r.m.Lost(g.id, consensus.ReplicaID(replica)) && !recovering
		}
		present := countFunc(g.replicas, isPresent)
		voters, keepPace := g.replicas, g.replicas
		if leader := leaders[g.id]; len(leader.GetVoters()) > 0 {
			voters, keepPace = leader.Voters, leader.CaughtUp
		}
		losses, whole := voterMargin(voters, keepPace, isPresent)
		// A dismissal is carried out even if the voter has come back.
		leaving := countFunc(g.replicas, func(replica uint64) bool {
			return r.m.Replica(g.id, consensus.ReplicaID(replica)).GetStage() == cluster.Leaving
		})
		// One on a full disk confirms reads, but takes no commit.
		full := countFunc(g.replicas, func(replica uint64) bool { return r.m.Current(peerOf(replica)).GetMetaFull() })
		r.WeakestGroup = weaker(r.WeakestGroup, int32(losses), g.name)
		size := r.m.WantedVoters(g.id)
		undersized := present-leaving < size && size <= hosts
		switch {
		case recovering:
			stopped = append(stopped, fmt.Sprintf("%[1]s (until `varve ns recover %[1]s` has finished; run it again if it has ended)", g.name))
		case losses < 0:
			stopped = append(stopped, g.name)
		case !whole || full > 0 || lacking[g.id] || undersized:
			short = append(short, g.name)
		}
	}
	r.addIfAny(healthWarn, "GROUP_DEGRADED", "groups are short of a replica or a notary, or have a replica that lags", short)
	r.addIfAny(healthError, "GROUP_NO_MAJORITY", "groups have lost their majority, and refuse writes and fresh reads", stopped)
}

// addWaits names who is waited for under rule 8, which is the one wait that may need an operator.
func (r report) addWaits(waits []rollback.Wait, reports nodeReports) {
	var culprits, commands, lacking []string
	waits = filter(waits, func(wait rollback.Wait) bool { return !wait.Early })
	needed := r.awaitedMajorities(waits, reports)
	for _, wait := range waits {
		waiter := "node " + nodeName(r.m, wait.Node)
		if wait.Group == cluster.RootGroup {
			waiter = rootName
		} else if ns := r.m.NamespaceByID(wait.Group); ns != nil {
			waiter = ns.Name
		}
		var missing []string
		for _, peer := range wait.For {
			missing = append(missing, nodeName(r.m, peer.Node))
			commands = appendIf(!needed[peer], commands, "`varve node rm "+nodeName(r.m, peer.Node)+"`")
		}
		culprits = appendIf(len(missing) > 0, culprits, waiter+" for "+strings.Join(missing, " and "))
		lacking = appendIf(wait.LacksCommits, lacking, waiter)
	}
	r.addIfAny(healthError, "GROUP_WAITING", "the notaries know of commits that no voter has, so disks have gone back or are lost; "+
		"put a newer disk back, or give those commits up with `varve ns recover` or `varve root recover`", slices.Compact(lacking))
	slices.Sort(culprits)
	slices.Sort(commands)
	if len(culprits) > 0 {
		why := reasons{naming("a disk may be older than it looks, and too few of the voters and notaries answer to rule that out, so these wait for one to return", slices.Compact(culprits))}
		why.addIfAny("start the node again, on an empty disk if its own is lost, or say that it is gone for good", slices.Compact(commands))
		r.add(healthError, "GROUP_WAITING", why.String())
	}
}

// awaitedMajorities returns the nodes that are waited for, and leave some group no majority. To wipe or remove one could end its last chance.
// A notary that answers, and only cannot save its notes, is missing from no majority. One whose disk has failed is missing from all.
func (r report) awaitedMajorities(waits []rollback.Wait, reports nodeReports) map[transport.Peer]bool {
	awaited, needed, silent := map[transport.Peer]bool{}, map[transport.Peer]bool{}, reports.silent()
	for _, said := range reports {
		awaited[cluster.Peer(said.node)] = said.GetMetaFailed() || said.GetMetaDamaged()
	}
	for _, wait := range waits {
		for _, peer := range wait.For {
			isSilent, asked := silent[peer.Node]
			votes := slices.ContainsFunc(r.m.Leaders(wait.Group), func(voter uint64) bool { return peerOf(voter) == peer })
			awaited[peer] = awaited[peer] || votes || isSilent || !asked
		}
	}
	for _, g := range groups(r.m) {
		if away := filter(g.replicas, func(voter uint64) bool { return awaited[peerOf(voter)] }); quorum.Blocks(len(away), len(g.replicas)) {
			for _, voter := range away {
				needed[peerOf(voter)] = true
			}
		}
	}
	return needed
}

func total(byZone map[string]int) (sum int) {
	for _, count := range byZone {
		sum += count
	}
	return sum
}

func (r report) addPacks(counts []finding[*pb.Counted]) {
	var degraded, lost, crowded, uncounted []string
	for _, c := range counts {
		r.PacksDegraded, r.PacksLost = r.PacksDegraded+c.answer.Degraded, r.PacksLost+c.answer.Lost
		degraded = appendIf(c.answer.Degraded > 0, degraded, c.ns.Name)
		lost = appendIf(c.answer.Lost > 0, lost, c.ns.Name)
		crowded = appendIf(c.answer.Crowded > 0, crowded, c.ns.Name)
		uncounted = appendIf(c.err != nil, uncounted, c.ns.Name)
	}
	r.addIfAny(healthWarn, "PACKS_DEGRADED", "packs can be read, but are short of shards", degraded)
	r.addIfAny(healthError, "PACKS_LOST", "packs cannot be read unless nodes return or their files are uploaded again; `varve lost NS` lists the files", lost)
	r.addIfAny(healthWarn, "PACKS_CROWDED", "packs have too many shards in one zone, and may not survive its loss until they are moved", crowded)
	r.addIfAny(healthWarn, "PACKS_UNCOUNTED", "namespaces did not finish counting their packs, so the counts are too low", uncounted)
}
