package cluster

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// maxNamespaces counts tombstones too, until they are archived.
const maxNamespaces = 15_000

func (m *Machine) createNamespace(batch *tables.Batch, create *clusterpb.CreateNamespace) *errs.Error {
	if err := names.CheckNamespace(create.GetName()); err != nil {
		return errs.From(err, errs.Invalid)
	}
	if create.Id <= RootGroup {
		return errs.New(errs.Invalid, "%d cannot be the ID of a namespace", create.Id)
	}
	if known := m.known(batch, create.Id); known != nil {
		if known.Name != create.Name {
			return errs.New(errs.Conflict, "the ID %x belongs to another namespace", create.Id)
		}
		if known.Tombstone != nil {
			return errs.New(errs.Conflict, "the ID %x was that of a namespace %s that has been deleted, and is never used again", create.Id, known.Name)
		}
		return nil
	}
	if err := m.checkNameFree(batch, create.Name); err != nil {
		return err
	}
	freed := readFreed(batch, create.Name)
	if err := cmp.Or(checkMirroredName(create, freed), checkForgottenName(create, freed, m.state.Era())); err != nil {
		return err
	}
	if freed.RestsUntil > m.state.restClock.GetNow() && !create.Reuse && !mirrorsAgain(create, freed) {
		return errResting(create.Name)
	}
	if len(m.state.idsByName) >= maxNamespaces {
		return m.neverFits("; delete some with `varve ns rm`", "the cluster has %d namespaces, which is the most it can have", maxNamespaces)
	}
	if len(create.Notaries) > quorum.MaxNotaries && m.state.level >= level.Two {
		return errs.New(errs.Invalid, "a group has at most %d notaries", quorum.MaxNotaries)
	}
	home := m.state.chooseHome()
	founders, err := m.state.chooseFounders(home, int(create.Replicas))
	if err != nil {
		return err
	}
	replicaSet := firstReplicaSet(founders, cmp.Or(create.Replicas, usualSize), m.state.epoch+1)
	replicaSet.Home = home.GetId()
	delta := &clusterpb.Delta{}
	if len(m.state.namespaces) >= maxNamespaces {
		if (create.MarkOldSuccessors || m.state.level >= level.One) && m.state.archivedEpoch == 0 {
			delta.Namespaces, delta.SuccessorsMarked = m.state.markOldSuccessors(), true
		}
		delta.ArchivedEpoch = m.archive(batch)
	}
	ns := &clusterpb.Namespace{
		Id: create.Id, Name: create.Name, FirstSettings: create.Settings, Founders: founders, Replicas: founders, ReplicaSet: replicaSet,
		Origin: max(freed.Origin, era.Start(m.state.Era())), RestsUntil: freed.RestsUntil,
	}
	ns.MirrorOf = create.MirrorOf
	if ns.MirrorOf != 0 {
		ns.Origin = create.Origin
	}
	if m.state.level >= level.Two {
		ns.FirstNotaries = create.Notaries
	}
	if m.state.level == level.Zero {
		m.inheritAtZero(batch, create, ns, delta)
	} else {
		ns.Keepers = m.state.firstKeepers(replicaSet)
	}
	delta.Namespaces = append(delta.Namespaces, ns)
	m.change(batch, delta)
	return nil
}

func (m *Machine) checkNameFree(batch *tables.Batch, name string) *errs.Error {
	if m.state.Namespace(name) != nil {
		return errs.New(errs.Conflict, "namespace %s exists already", name)
	}
	retires := func(ns *clusterpb.Namespace) bool { return ns.Tombstone.GetNameRetired() && ns.Name == name }
	if slices.ContainsFunc(m.state.namespaces, retires) || batch.Get(retiredKey(name), &clusterpb.Tombstone{}) {
		return errs.New(errs.Conflict, "an earlier namespace named %s had snapshots that may be cited, so the name is retired", name)
	}
	return nil
}

func (m *Machine) deleteNamespace(batch *tables.Batch, deletion *clusterpb.DeleteNamespace) *errs.Error {
	known := m.known(batch, deletion.GetId())
	switch {
	case known == nil:
		return errs.New(errs.NotFound, "no namespace has the ID %x", deletion.GetId())
	case deletion.Tombstone == nil:
		return errs.New(errs.Invalid, "namespace %s cannot be deleted without its seal", known.Name)
	case known.Tombstone != nil:
		return nil
	case deletion.Tombstone.Abandoned && !m.state.Hopeless(known.Id):
		return errs.New(errs.Conflict, "namespace %s has a replica that may yet serve, and so cannot be deleted without its seal", known.Name)
	}
	deleted := known.CloneVT()
	deleted.Tombstone, deleted.ReplicaSet, deleted.Retried, deleted.Keepers, deleted.FirstNotaries = deletion.Tombstone, nil, nil, nil, nil
	delta := &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{deleted}, Keys: m.state.withoutGrants(known.Name)}
	if m.state.level == level.Zero {
		leaveRetried(batch, known.Name, slices.Concat(deletion.Retried, known.Retried))
	} else {
		delta.RestClock = m.state.beginRest()
		deleted.RestsUntil = delta.RestClock.Until
		free(batch, known.Name, deletion.LastVersion, deleted.RestsUntil)
		freeMirroredName(batch, deleted, deletion.Unfinished && m.state.level >= level.Two)
	}
	m.change(batch, delta)
	return nil
}

// NextFounders returns those that a namespace would have if it were created on this map, or none.
func (m *Map) NextFounders(replicas uint32) (ids []consensus.ReplicaID) {
	founders, _ := m.chooseFounders(m.chooseHome(), int(replicas))
	for _, id := range founders {
		ids = append(ids, consensus.ReplicaID(id))
	}
	return ids
}

// chooseFounders takes the home's nodes, its leader first. Any others come from the machines and zones that the group has least of.
func (m *Map) chooseFounders(home *clusterpb.Home, asked int) ([]uint64, *errs.Error) {
	candidates, members := m.candidates()
	count := asked
	switch {
	case asked == 0 && members == 2 && len(m.root) > 1 && m.level >= level.One:
		count = 2 // The cluster has shrunk. A lone voter would not serve after a restart.
	case asked == 0 && members < 3:
		count = 1
	case asked == 0:
		count = 3
	case asked != 3 && asked != 5:
		return nil, errs.New(errs.Invalid, "a namespace has 3 or 5 replicas, not %d", asked)
	case members < asked:
		return nil, errs.New(errs.Invalid, "%d replicas need as many meta nodes, and the cluster has %d", asked, members)
	}
	if len(candidates) < count {
		return nil, errs.New(errs.Unavailable, "%d replicas need as many meta nodes, and only %d are up", count, len(candidates))
	}
	onMachine, inZone := map[string]int{}, map[string]int{}
	founders := make([]uint64, 0, count)
	for len(founders) < count {
		best := slices.MinFunc(candidates, func(a, b *clusterpb.Node) int {
			return cmp.Or(cmp.Compare(onMachine[a.Machine], onMachine[b.Machine]), cmp.Compare(inZone[a.Zone], inZone[b.Zone]), CompareFor(home, a.Id, b.Id))
		})
		candidates = slices.DeleteFunc(candidates, func(node *clusterpb.Node) bool { return node == best })
		inZone[best.Zone]++
		if best.Machine != "" {
			onMachine[best.Machine]++
		}
		founders = append(founders, uint64(Replica(best, FirstGeneration)))
	}
	return founders, nil
}

// candidates returns the meta nodes that are up and are to stay, and how many are to stay, up or down.
func (m *Map) candidates() (up []*clusterpb.Node, members int) {
	for _, node := range m.nodes {
		if !node.Meta || node.Draining {
			continue
		}
		members++
		if !node.Down {
			up = append(up, node)
		}
	}
	return up, members
}

// Lot puts nodes in an order that looks random, differs for each draw, and is the same wherever it is computed.
// No two nodes get the same lot in one draw. The mixing steps are SplitMix64's.
func Lot(draw uint64, node uint32) uint64 {
	x := draw*0x9e3779b97f4a7c15 + uint64(node)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
