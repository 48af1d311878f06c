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
// but the word that it goes by is then from before there was one. So the first key ends for certain only once all such word has lapsed.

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

// CheckEnded fails while a revoked key, of which every gateway has heard, could still work at one that comes back on an old disk.
func (g *Guard) CheckEnded(revoked *varvepb.Key) error {
	if keyIn(g.maps.Map(), revoked.AccessKey).GetAccessKey() != trust.FirstAccessKey {
		return nil
	}
	left := g.news.trustFor
	if seen := g.sightOtherAdmin(); seen != nil {
		left -= time.Since(seen.since)
	}
	if left <= 0 {
		return nil
	}
	err := errs.New(errs.Unknown, "pending: key %q is revoked, and every gateway refuses it. But one that is cut off, and restarts on a disk from "+
		"before there was another admin key, may take it for %v more; repeat this then, to be sure", revoked.Name, left.Truncate(time.Second)+time.Second)
	err.Settled = true
	return err
}
