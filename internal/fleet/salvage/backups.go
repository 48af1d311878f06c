package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// backups is what the stores have of a namespace.
type backups struct {
	// keeper has the newest, which reaches `end`. Both are nil if there is none.
	keeper *clusterpb.Node
	end    *clusterpb.BackupEnd
	// The unheard may have a newer one, and the emptied may have had.
	unheard, emptied findings
	// lone is the only store that can keep it, if that has restarted since it was last known to have all.
	lone findings
	// replicas are the namespace's own.
	replicas []uint64
	// record is the root's, and listed are the nodes that it names.
	record *clusterpb.Keepers
	listed findings
}

// findBackups asks those of some nodes that are stores.
func (s *Salvage) findBackups(ctx context.Context, m *cluster.Map, group uint64, nodes []*clusterpb.Node) (found backups) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	heard := map[transport.Peer]*backuppb.Holding{}
	for _, node := range nodes {
		if !node.Store {
			continue
		}
		calls.Go(func() {
			holding, _ := backup.Ask(ctx, s.Net, cluster.Peer(node), group) // A store that fails is not heard.
			mu.Lock()
			defer mu.Unlock()
			heard[cluster.Peer(node)] = holding
			if holding.GetIndex() > found.end.GetIndex() {
				found.keeper, found.end = node, &clusterpb.BackupEnd{Index: holding.Index, Term: holding.Term}
			}
		})
	}
	calls.Wait()
	found.account(m, group, heard)
	// An earlier attempt has settled how far the backup must reach. The map no longer says where the replicas were.
	if heir := m.Replica(group, m.Heir(group)); heir.GetBackup() != nil && heir.Backup.Index <= found.end.GetIndex() {
		return backups{keeper: found.keeper, end: found.end}
	}
	return found
}

// account goes through the disks that the root lists. It adds the candidates, since a root that was lost may have listed those.
func (b *backups) account(m *cluster.Map, group uint64, heard map[transport.Peer]*backuppb.Holding) {
	b.record, b.replicas = m.KeepersOf(group), m.Leaders(group)
	disks := slices.Concat(b.record.GetCurrent(), b.record.GetFormer())
	for _, node := range m.KeeperCandidates(group) {
		disks = append(disks, cluster.DiskNumber(cluster.Peer(node)))
	}
	slices.Sort(disks)
	for _, disk := range slices.Compact(disks) {
		peer := cluster.DiskOf(disk)
		store := finding{node: m.Node(peer.Node)}
		if len(b.record.GetCurrent()) == 1 && b.record.Current[0] == disk && heard[peer].GetMayBeOld() {
			b.lone = append(b.lone, store)
		}
		b.listed = append(b.listed, store)
		switch {
		case m.Current(peer) == nil || heard[peer].GetHad() > b.end.GetIndex():
			b.emptied = append(b.emptied, store)
		case heard[peer] == nil:
			b.unheard = append(b.unheard, store)
		}
	}
}

// doubt says why more may have been acknowledged than any store has, or is empty. Where every store has a replica, a survivor is
// all that there ever was, and no store could be waited for.
func (b backups) doubt(survivor bool) string {
	switch {
	case survivor && b.record.GetLack() == clusterpb.Lack_LACK_OF_STORES:
	case len(b.emptied) > 0:
		return fmt.Sprintf("its newest backup may have been on %v, and is gone from there", b.emptied)
	case b.record.GetReachedAlone() > b.end.GetIndex():
		return fmt.Sprintf("one of %v had a newer backup, and is on an old disk", b.listed)
	case b.record.GetIncomplete():
		return "it may have gone on without a backup, and none has caught up since on " + cmp.Or(b.listed.String(), "any store")
	case len(b.lone) > 0:
		return fmt.Sprintf("only %v can keep its backup, and has restarted since, perhaps on an old disk", b.lone)
	}
	return ""
}

// besideASurvivor leaves out the keepers that have since been given replicas, where that left no store for a backup.
// The record goes on naming them, but they have no more than their replicas had.
func (b backups) besideASurvivor() backups {
	if b.record.GetLack() == clusterpb.Lack_LACK_OF_STORES {
		b.unheard = b.unheard.where(func(f finding) bool { return !holdsOneOf(f.node, b.replicas) })
	}
	return b
}

// check refuses to go on if there is neither a survivor nor a backup, or if a newer backup may be out of reach.
func (b backups) check(name string, survivors findings, force bool) error {
	if len(survivors) > 0 {
		b = b.besideASurvivor()
	}
	switch {
	case len(b.unheard) > 0 && len(survivors) > 0 && !force:
		return errs.New(errs.Conflict, "a replica of %s survives, but there is no answer from %v, which may have a newer backup; "+
			"start them, or give --force if they are gone for good too", name, b.unheard)
	case len(survivors) == 0 && b.keeper == nil:
		var silent string
		if len(b.unheard) > 0 {
			silent = fmt.Sprintf(" (%v may have a backup)", b.unheard)
		}
		return errs.New(errs.Damaged, "no node that answers has a replica of %[1]s, or its backup; bring one back, with its disk%[2]s. "+
			"If its node says that the disk is old, recover the other namespaces first, and give --force. If all are gone for good, "+
			"remove their nodes with `varve node rm --force`, and then the namespace with `varve ns rm %[1]s --yes`", name, silent)
	case len(b.unheard) > 0 && !force:
		return errs.New(errs.Conflict, "%s has a backup of %s, but there is no answer from %v, which may have a newer one; "+
			"start them, or give --force if they are gone for good too", b.keeper.Name, name, b.unheard)
	case b.doubt(len(survivors) > 0) != "" && !force:
		return errs.New(errs.Conflict, "%s may have had snapshots that a recovery would lose: %s; "+
			"bring a majority of its replicas back, or give --force if they are gone for good", name, b.doubt(len(survivors) > 0))
	}
	return nil
}

// CheckNothingLeft fails unless a namespace has neither a replica nor a backup that it could be recovered from.
// Without its log nobody can say whether it has snapshots, so only then may it be deleted unasked.
func (s *Salvage) CheckNothingLeft(ctx context.Context, ns *clusterpb.Namespace) error {
	m := s.Maps.Map()
	found := s.survey(ctx, m.Members(), &fleetpb.Survey{Group: ns.Id}, nil)
	kept := s.findBackups(ctx, m, ns.Id, found.where(answered).nodes())
	holders := found.where(func(f finding) bool { return survives(f) || f.GetRestoring() || f.node == kept.keeper })
	switch {
	case ctx.Err() != nil:
		return errs.From(ctx.Err(), errs.Unavailable)
	case len(holders) > 0:
		return errs.New(errs.Conflict, "%[1]s has lost its replicas, and may have snapshots, but can be recovered from %[2]v; "+
			"have the cluster's admin run `varve ns recover %[1]s` first", ns.Name, holders)
	case len(kept.unheard) > 0:
		return errs.New(errs.Conflict, "%s has lost its replicas, but there is no answer from %v, which may have its backup; "+
			"start them, or remove them with `varve node rm --force` if they are gone for good too", ns.Name, kept.unheard)
	}
	return nil
}

// choice is where a namespace goes on, and from what.
type choice struct {
	heir finding
	backups
	// fromBackup says that no survivor has all that the backup has.
	fromBackup bool
}

// choose takes the newest of what the fenced nodes have.
func (s *Salvage) choose(ctx context.Context, m *cluster.Map, group uint64, fenced findings, force bool) (choice, error) {
	c := choice{backups: s.findBackups(ctx, m, group, fenced.nodes())}
	survivors := fenced.where(survives)
	if err := c.check(m.NamespaceByID(group).Name, survivors, force); err != nil {
		return c, err
	}
	if len(survivors) > 0 {
		weighed := s.survey(ctx, survivors.nodes(), &fleetpb.Survey{Group: group, Backup: c.end, Weigh: len(survivors) > 1 || c.keeper != nil}, nil)
		if failed := weighed.where(func(f finding) bool { return !survives(f) }); len(failed) > 0 {
			return c, fmt.Errorf("its replica on %v no longer answers", failed)
		}
		sound := func(f finding) bool { return !f.Rotten }
		c.heir = weighed.preferring(sound).preferring(finding.GetHoldsBackup).fullest()
		if sound(c.heir) && c.heir.HoldsBackup || c.keeper == nil {
			c.backups = c.besideASurvivor()
			return c, nil
		}
		if err := c.check(m.NamespaceByID(group).Name, weighed.where(sound), force); err != nil {
			return c, err
		}
	}
	hosts := fenced.where(func(f finding) bool { return f.node.Meta })
	if len(hosts) == 0 {
		return c, errors.New("no node with the meta role answers")
	}
	c.heir, c.fromBackup, c.end.Keeper = bestHost(hosts), true, uint64(cluster.Replica(c.keeper, 0))
	return c, nil
}

// bestHost draws a sound node with no survivor, which would have to make way. So many namespaces spread, and a second attempt goes elsewhere.
func bestHost(hosts findings) finding {
	flaws := func(f finding) (count int) {
		for _, flaw := range []bool{f.NoHost, f.node.MetaFull, f.node.Down, survives(f), f.node.Draining} {
			count *= 2
			if flaw {
				count++
			}
		}
		return count
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return slices.MinFunc(hosts, func(a, b finding) int { return cmp.Compare(flaws(a), flaws(b)) })
}
