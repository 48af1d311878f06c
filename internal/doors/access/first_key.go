package access

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A gateway that restarts without the root takes the first key if its map shows no other admin (trustsHearsay). Its disk may be old,
// and it may have heard only a gateway that was not told of the revocation, since it had been removed or replaced. But the word that
// they go by is then from before there was another admin. So in such a cluster the first key ends only once all that word has lapsed.

// sighting says that an admin key other than the first has held at least since some time.
type sighting struct {
	accessKey string
	since     time.Time
}

// otherAdmin returns nil if the first key is the only one.
func otherAdmin(m *cluster.Map) *clusterpb.Key {
	keys := m.Keys()
	if i := slices.IndexFunc(keys, func(key *clusterpb.Key) bool { return key.Admin && key.AccessKey != trust.FirstAccessKey }); i >= 0 {
		return keys[i]
	}
	return nil
}

// sightOtherAdmin returns nil if there is none now.
func (g *Guard) sightOtherAdmin() *sighting {
	m := g.maps.Map()
	if seen := g.sighted.Load(); seen != nil && m.Key(seen.accessKey).GetAdmin() {
		return seen
	}
	var seen *sighting
	if key := otherAdmin(m); key != nil {
		seen = &sighting{key.AccessKey, time.Now()}
	}
	g.sighted.Store(seen)
	return seen
}

// IsFirstKey reports whether a key is the one that the cluster was founded with.
func (g *Guard) IsFirstKey(key *varvepb.Key) bool {
	return keyIn(g.maps.Map(), key.AccessKey).GetAccessKey() == trust.FirstAccessKey
}

// CheckEnded fails while a revoked key, of which every gateway has heard, could still work at one that comes back on an old disk.
func (g *Guard) CheckEnded(revoked *varvepb.Key) error {
	// A node that is removed has lost its roles, and its name may come back with others.
	m, mayRunUntold := g.maps.Map(), func(node *clusterpb.Node) bool { return node.Removed || node.Incarnation > 1 }
	if !g.IsFirstKey(revoked) || !slices.ContainsFunc(m.Nodes(), mayRunUntold) {
		return nil
	}
	left := g.news.trustFor
	if seen := g.sightOtherAdmin(); seen != nil {
		left -= time.Since(seen.since)
	}
	if left <= 0 {
		return nil
	}
	err := errs.New(errs.Unknown, "pending: key %q is revoked, and every gateway refuses it. But a machine that was removed or replaced has not heard, "+
		"and could let it in for %v more at a gateway on an old disk; repeat this then, to be sure", revoked.Name, left.Truncate(time.Second)+time.Second)
	err.Settled = true
	return err
}
