package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/block"
	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/witness"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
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
}

// Status says what this node can find out about the cluster's health. It does not need the root.
func (f *Fleet) Status(ctx context.Context, _ *varvepb.StatusRequest) (*varvepb.StatusResponse, error) {
	m, leader, rootErr := f.refresh(ctx)
	r := report{&varvepb.StatusResponse{ClusterId: m.ClusterID(), Health: healthOK, Namespaces: uint32(len(liveNamespaces(m)))}, m}
	for _, replica := range m.Root() {
		r.RootReplicas = append(r.RootReplicas, nodeName(m, peerOf(replica).Node))
	}
	if rootErr != nil {
		r.add(healthError, "ROOT_UNAVAILABLE", "the root group does not answer: namespaces cannot be created, and what is said here of nodes may be old")
	} else {
		r.RootLeader = nodeName(m, leader)
	}
	waits := make(chan []witness.Wait, 1)
	go func() { waits <- f.askWaits(ctx, m, rootErr == nil) }()
	soundness := make(chan []*metapb.Soundness, 1)
	go func() { soundness <- f.askSoundness(ctx, m) }()
	counts := f.countAll(ctx, statusPatience, m, census{suspects: suspects(m, nil)})
	r.addNodes()
	r.addGroups()
	r.addWaits(<-waits)
	r.addSoundness(<-soundness)
	r.addZones()
	r.addPacks(counts)
	return r.StatusResponse, nil
}

func nodeName(m *cluster.Map, id uint32) string {
	if node := m.Node(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node %d", id)
}

// askWaits asks nobody while the root answers, every node is up and no replica is lost, since nobody can then be missed.
func (f *Fleet) askWaits(ctx context.Context, m *cluster.Map, rootAnswers bool) []witness.Wait {
	members, lost := m.Members(), false
	for group, seating := range m.Seatings {
		lost = lost || slices.ContainsFunc(seating.Seats, func(seat *clusterpb.Seat) bool { return m.Lost(group, consensus.ReplicaID(seat.Replica)) })
	}
	if rootAnswers && !lost && !slices.ContainsFunc(members, (*clusterpb.Node).GetDown) {
		return nil
	}
	return witness.AskWaits(ctx, f.net, members)
}

func (r report) add(severity, code, message string) {
	r.Problems = append(r.Problems, &varvepb.Problem{Code: code, Severity: severity, Message: message})
	if r.Health != healthError {
		r.Health = severity
	}
}

func (r report) addIfAny(severity, code, message string, culprits []string) {
	if len(culprits) > 0 {
		r.add(severity, code, naming(message, culprits))
	}
}

func appendIf(condition bool, list []string, name string) []string {
	if condition {
		return append(list, name)
	}
	return list
}

func (r report) addNodes() {
	var down, draining, dead, full []string
	members := r.m.Members()
	for _, node := range members {
		down = appendIf(node.Down, down, node.Name)
		draining = appendIf(node.Draining, draining, node.Name)
		dead = appendIf(node.StoreDead, dead, node.Name)
		full = appendIf(!node.Down && cluster.InService(node) && node.FreeBytes < block.MaxBytes, full, node.Name)
	}
	r.Nodes, r.NodesDown, r.NodesUp = describe(r.m, members), uint32(len(down)), uint32(len(members)-len(down))
	r.addIfAny(healthWarn, "NODE_DOWN", "nodes are down", down)
	r.addIfAny(healthWarn, "NODE_DRAINING", "nodes are draining, or are drained and wait for `varve node rm`", draining)
	r.addIfAny(healthWarn, "STORE_DISK_FAILED", "stores' disks have failed, so their shards are rebuilt elsewhere", dead)
	r.addIfAny(healthWarn, "STORE_FULL", "stores have no room for a full block", full)
}

func (r report) addGroups() {
	var short, stopped []string
	hosts := countFunc(r.m.Nodes(), func(node *clusterpb.Node) bool { return node.Meta && !node.Down && !node.Draining })
	for _, g := range groups(r.m) {
		present := countFunc(g.replicas, func(replica uint64) bool {
			node := r.m.Current(peerOf(replica))
			return node != nil && !node.Down && !r.m.Lost(g.id, consensus.ReplicaID(replica))
		})
		// A dismissal is carried out even if the voter has come back.
		leaving := countFunc(g.replicas, func(replica uint64) bool {
			return r.m.Seat(g.id, consensus.ReplicaID(replica)).GetStage() == cluster.Leaving
		})
		if 2*present <= len(g.replicas) {
			stopped = append(stopped, g.name)
		} else if size := int(r.m.Seating(g.id).GetSize()); present < len(g.replicas) || present-leaving < size && size <= hosts {
			short = append(short, g.name)
		}
	}
	r.addIfAny(healthWarn, "GROUP_DEGRADED", "groups are short of a replica", short)
	r.addIfAny(healthError, "GROUP_NO_MAJORITY", "groups have lost their majority, and refuse writes and fresh reads", stopped)
}

// addWaits names who is waited for under rule 8, which is the one wait that may need an operator.
func (r report) addWaits(waits []witness.Wait) {
	var culprits, commands []string
	why := "a disk may be older than it looks, and too few other nodes have run ever since a clean stop to show that it is not"
	for _, wait := range waits {
		if !wait.Clean {
			why = "after a crash a disk may be older than it looks"
		}
		waiter := "node " + nodeName(r.m, wait.Node)
		if wait.Group == cluster.RootGroup {
			waiter = rootName
		} else if ns := r.m.NamespaceByID(wait.Group); ns != nil {
			waiter = ns.Name
		}
		var missing []string
		for _, peer := range wait.For {
			missing = append(missing, nodeName(r.m, peer.Node))
			commands = append(commands, "`varve node rm "+nodeName(r.m, peer.Node)+"`")
		}
		culprits = appendIf(len(missing) > 0, culprits, waiter+" for "+strings.Join(missing, " and "))
	}
	slices.Sort(culprits)
	slices.Sort(commands)
	if len(culprits) > 0 {
		r.add(healthError, "GROUP_WAITING", reasons{
			naming(why+", so these wait until a node returns with its own", slices.Compact(culprits)),
			naming("if that disk or its replicas are gone for good, say so (a node that runs again will stay)", slices.Compact(commands)),
		}.String())
	}
}

// addZones goes by the schemes that namespaces were created with, which is what the map has.
func (r report) addZones() {
	zones, machines := r.m.StoresByZone(), total(r.m.StoresByZone())
	var crowded, unplaceable []string
	for _, ns := range liveNamespaces(r.m) {
		crowded = appendIf(slices.ContainsFunc(schemesInUse(ns.FirstSettings),
			func(s *block.Scheme) bool { return block.ZoneLimit(s, zones) > max(1, int(s.GetParity())) }), crowded, ns.Name)
		unplaceable = appendIf(slices.ContainsFunc(schemesInUse(ns.FirstSettings),
			func(s *block.Scheme) bool { return block.Width(s) > machines }), unplaceable, ns.Name)
	}
	r.addIfAny(healthWarn, "TOO_FEW_ZONES", "there are too few zones for these namespaces to survive the loss of one", crowded)
	r.addIfAny(healthWarn, "TOO_FEW_STORES", "too few stores are in service to write or repair these namespaces as they were created", unplaceable)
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
