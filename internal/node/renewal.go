package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A directory that is rolled back joins as a blank one does. Nothing in it changes until the root has admitted it, so
// one that is refused can still be put right by hand. Its replicas are then set aside, and its shards stay.

const (
	// formerMeta begins the name of a folder with the replicas of an earlier incarnation.
	formerMeta = metaFolder + ".former-"
	// keptMeta is for those of a disk that came back after it had been replaced. Its groups may have gone on without
	// what only it had, so no such folder is ever deleted.
	keptMeta = metaFolder + ".kept-"
	// maxSponsors bounds the members from its saved map that a rolled-back node asks to take it in.
	maxSponsors = 16
)

// successor returns the identity under which the directory asks to join again. `former` is empty if it is unreadable.
func (n *node) successor(former *membershippb.Identity, address string) (*membershippb.Identity, error) {
	saved := membership.LoadMap(n.FS, n.Dir, former.ClusterId, n.Log).Map()
	n.Join = slices.Clone(n.Join)
	if sponsor := n.rolledBack.Sponsor; sponsor != "" && !slices.Contains(n.Join, sponsor) {
		n.Join = append(n.Join, sponsor)
	}
	for _, member := range saved.Nodes() {
		if member.Address == address && former.DiskId == "" && !member.Removed && (n.Name == "" || n.Name == member.Name) {
			former = &membershippb.Identity{ClusterId: saved.ClusterID(), Node: member}
		}
		if !member.Down && len(n.Join) < maxSponsors && !slices.Contains(n.Join, member.Address) {
			n.Join = append(n.Join, member.Address)
		}
	}
	if !slices.ContainsFunc(n.Join, func(other string) bool { return other != address }) {
		return nil, errs.New(errs.Damaged, "%v; the node would join anew, but knows of no other member to join through", n.rolledBack)
	}
	n.Log.Warn("this directory cannot go on as it was, so the node joins as a new incarnation", "because", n.rolledBack.Reason)
	identity := membership.NewIdentity()
	identity.Former, former.Former = former, nil
	n.newborn = true
	return identity, nil
}

// setAside clears the way for a new incarnation. A start that follows a crash may call it again.
func (n *node) setAside(identity *membershippb.Identity) error {
	last := identity.Node.Incarnation - 1
	aside := n.FS.PathJoin(n.Dir, fmt.Sprint(formerMeta, last))
	if former := identity.Former.GetNode(); former != nil && former.Incarnation < last {
		aside = n.FS.PathJoin(n.Dir, fmt.Sprint(keptMeta, last))
		n.Log.Warn("the replicas of this disk, which had been replaced, are kept until someone deletes them", "folder", aside)
	}
	if err := n.FS.Rename(n.FS.PathJoin(n.Dir, metaFolder), aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(rollback.Forget(n.FS, n.Dir), syncDirectory(n.FS, n.Dir)); err != nil {
		return err
	}
	identity.Former = nil
	return membership.SaveIdentity(n.FS, n.Dir, identity)
}

// discardFormer deletes what was set aside, once every group has replaced the replica that it had there.
func (n *node) discardFormer(ctx context.Context, root *route.Client, maps *cluster.Cache, self transport.Peer) {
	names, _ := n.FS.List(n.Dir) // What is missed now is found at the next start.
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, formerMeta) })
	for changed := maps.Changed(); len(names) > 0 && listsFormer(maps.Map(), self); changed = maps.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
	replaced := func(m *cluster.Map) bool { return !listsFormer(m, self) }
	for len(names) > 0 && !root.RootSeconds(ctx, 0, replaced) {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
	for _, name := range names {
		if err := n.FS.RemoveAll(n.FS.PathJoin(n.Dir, name)); err != nil {
			n.Log.Warn("cannot delete the replicas of an earlier incarnation", "folder", name, "error", err)
		}
	}
}

// listsFormer reports whether a group may still list a replica on an earlier incarnation of this node.
func listsFormer(m *cluster.Map, self transport.Peer) bool {
	for _, replicaSet := range m.ReplicaSets {
		for _, replica := range replicaSet.Replicas {
			if peer := consensus.ReplicaID(replica.Id).Peer(); peer.Node == self.Node && peer != self {
				return true
			}
		}
	}
	return m.Current(self) == nil
}

// openWitness comes before the roles serve, since it refuses a disk that is known to be old.
func (n *node) openWitness(parts membership.Parts) (err error) {
	n.witness, err = rollback.Open(rollback.Config{
		FS: n.ownFS, Dir: n.Dir, Syncs: n.syncs, Newborn: n.newborn, HasRun: parts.Identity.HasRun, SingleVoter: n.SingleVoter,
		Net: parts.Net, Maps: parts.Maps, Addresses: parts.Addresses, Meta: parts.Meta, Dial: n.Dial, Log: n.Log,
	})
	return err
}

func witnessMetrics(current func() *running) []prometheus.Collector {
	gauge := func(name, help string, read func(*rollback.Witness) uint64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if r := current(); r != nil {
				return float64(read(r.witness))
			}
			return 0
		})
	}
	return []prometheus.Collector{
		gauge("varve_disk_counter", "The counter by which an old image of this disk would be known.", (*rollback.Witness).Count),
		gauge("varve_disk_counter_witnessed", "The highest value of it that half of this node's watchers have.", (*rollback.Witness).Witnessed),
		gauge("varve_namings_due", "Groups with a voter on this node that have yet to name the notaries which suit the cluster now.",
			func(w *rollback.Witness) uint64 { return uint64(len(w.LackingNotaries())) }),
	}
}
