package admin

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/backup"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// backupTimeout lets a backup that is current have its next turns.
	backupTimeout = 4 * backup.DefaultEvery
	backupsBehind = "no other store has a current backup of these namespaces, so a recovery could still need it"
)

// backupsNeeding names the namespaces whose backups may still need some nodes, although their rows did not when they were counted.
// It leaves out those that could not count.
func (f *Fleet) backupsNeeding(ctx context.Context, m *cluster.Map, nodes leavers, counts []finding[*pb.Counted]) (names []string) {
	var counted []*clusterpb.Namespace
	applied, until := map[uint64]uint64{}, time.Now().Add(backupTimeout)
	for _, c := range counts {
		counted, applied[c.ns.Id] = appendIf(c.err == nil, counted, c.ns), c.answer.Applied
	}
	for _, found := range askAll(ctx, orderTimeout, m, counted, func(ctx context.Context, ns *clusterpb.Namespace) (needs bool, _ error) {
		for ; ; background.Sleep(ctx, applyPoll) {
			asking, cancel := context.WithTimeout(ctx, syncTimeout)
			needs = !backup.CanDoWithout(asking, f.net, f.maps.Map(), ns.Id, applied[ns.Id], nodes.has)
			cancel()
			if !needs || ctx.Err() != nil || time.Now().After(until) {
				return needs, nil
			}
		}
	}) {
		names = appendIf(found.answer && f.maps.Map().NamespaceByID(found.ns.Id).GetReplicaSet() != nil, names, found.ns.Name)
	}
	return names
}
