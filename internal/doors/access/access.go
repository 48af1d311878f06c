// Package access owns the question that every door asks: who is calling, and may they do this there?
//
// It promises to answer a caller who may from memory, never to refuse a key because this node has not yet heard of it
// or of its rights, and to refuse a revoked key within seconds if this node can reach the root group, and within TrustFor if it cannot.
package access

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Right is what a key may do in one namespace. Each includes those before it.
type Right = varvepb.Right

const (
	// Read is for files, listings and history.
	Read = varvepb.Right_READ
	// Write is for commits, transactions and new snapshots.
	Write = varvepb.Right_WRITE
	// Admin is for creating, configuring and deleting the namespace, and for deleting its snapshots.
	Admin = varvepb.Right_ADMIN
)

// RootGroup is the root group, as route.Client reaches it.
type RootGroup interface {
	Root(context.Context, *clusterpb.Command) (*clusterpb.Result, error)
	Refresh(context.Context) (leader uint32, err error)
}

// Gateways is how a guard reaches the other gateways, and its own next process. Without them it takes itself for the only one.
type Gateways struct {
	// Ask is membership.AskAround.
	Ask func(context.Context) membership.Hearsay
	// SavedWord is the last time that an earlier process gave to SaveWord, or zero.
	SavedWord time.Time
	SaveWord  func(time.Time)
	// Tell has this node's map outlast the root's loss, brings it to every gateway, and names those that have not taken it.
	Tell func(context.Context) (unheard []string, err error)
}

// Guard stands behind all the doors of one gateway.
type Guard struct {
	// ring is nil in a guard that is open.
	ring     *trust.Ring
	dial     trust.Dial
	url      string
	pace     pace
	maps     *cluster.Cache
	root     RootGroup
	news     news
	gateways Gateways
	clocks   Clocks
	names    knownNames
	sighted  atomic.Pointer[sighting]
	// secrets has those of the map's keys that have been used, by Proof.
	secrets sync.Map
	// proved has a provedHeader for each Authorization header that has shown the secret of a key in the map. That is all that is
	// remembered: whether the key and the secret still hold is looked up for each request. It goes by the header's SHA-256, so that the time
	// which a look takes says nothing of a secret.
	proved sync.Map
	// traffic has the *trafficCounts of each namespace.
	traffic sync.Map
	logs    bool
	// keyless stands for the header of a request that has none, and nobody is every caller of a guard that is open.
	keyless provedHeader
	nobody  holder
}

// New returns a guard. Without an authority it is open.
func New(authority *trust.Authority, maps *cluster.Cache, root RootGroup) *Guard {
	g := &Guard{maps: maps, root: root, news: news{root: root, started: time.Now()}}
	if authority != nil {
		g.ring = trust.NewRing(authority)
	}
	return g
}

// Among must come before the first request.
func (g *Guard) Among(gateways Gateways) { g.gateways = gateways }

// Open reports whether the node runs without a token. There are then no secrets to check, and everyone may do anything.
func (g *Guard) Open() bool { return g.ring == nil }

// keyIn returns the key that a caller means, even a revoked one, or nil.
func keyIn(m *cluster.Map, accessKey string) *clusterpb.Key {
	if accessKey != trust.FirstAccessKey && strings.HasPrefix(accessKey, trust.FirstKeyPrefix) && accessKey == trust.FirstKeyOf(m.ClusterID()) {
		accessKey = trust.FirstAccessKey
	}
	return m.Key(accessKey)
}

// Caller returns the holder of an access key whose secret has been proved, or an anonymous caller for the zero Proof.
func (g *Guard) Caller(ctx context.Context, proof Proof) (Caller, error) {
	accessKey := proof.accessKey
	if g.Open() {
		return counted(ctx, Caller{g, &g.nobody})
	}
	g.news.keepUp(ctx)
	m := g.maps.Map()
	key := keyIn(m, accessKey)
	if key != nil && !key.Revoked && accessKey != cluster.Anonymous && g.news.lapsed() && !g.mendsRoot(key) {
		if err := g.checkWord(ctx, key.AccessKey); err != nil {
			return Caller{}, err
		}
		key = keyIn(g.maps.Map(), accessKey)
	}
	if key == nil {
		heard := g.news.catchUp(ctx)
		if key = keyIn(g.maps.Map(), accessKey); key == nil && !heard {
			return Caller{}, errs.New(errs.Unavailable, "this node has not heard of the key yet, and cannot reach the root group")
		}
	}
	if key == nil || cluster.IsPublication(key) {
		return Caller{}, errs.New(errs.Denied, "the access key is not of this cluster")
	}
	caller := Caller{g, &holder{accessKey: key.AccessKey, name: key.Name, secret: proof.secret}}
	if key.ExpiresUnix != 0 {
		if _, err := g.awaitNow(ctx); err != nil {
			return Caller{}, err
		}
	}
	if err := caller.checkLive(key); err != nil {
		return Caller{}, err
	}
	if key.ExpiresUnix == 0 && key.PreviousUntilUnix == 0 {
		caller.checkedIn, caller.checked = m, key
	}
	if key.AccessKey != cluster.Anonymous {
		trust.ConnOf(ctx).Vouch()
	}
	return counted(ctx, caller)
}

// mendsRoot reports whether a key can always ask how the nodes are, since that is how a root is mended: the first, or once that is
// revoked any admin's. May holds it back from the namespaces.
func (g *Guard) mendsRoot(key *clusterpb.Key) bool {
	return key.AccessKey == trust.FirstAccessKey || key.Admin && g.maps.Map().Key(trust.FirstAccessKey).GetRevoked()
}

func counted(ctx context.Context, caller Caller) (Caller, error) {
	caller.Note(ctx, "", "")
	if count, given := ctx.Value(countKey{}).(func(string) error); given {
		if err := count(caller.accessKey); err != nil {
			return Caller{}, err
		}
	}
	return caller, nil
}

type countKey struct{}

// WithCount has `count` told the access key of each request under the context, as soon as that is known and perhaps again. It may refuse the request.
func WithCount(ctx context.Context, count func(accessKey string) error) context.Context {
	return context.WithValue(ctx, countKey{}, count)
}

func errRevoked() error { return errs.New(errs.Denied, "the access key has been revoked") }

// Caller is whoever made a request. Its rights are those of the moment at which they are asked for.
type Caller struct {
	guard *Guard
	*holder
}

// holder never changes, so the requests of one key can share it.
type holder struct {
	accessKey, name string
	secret          secretID
	// checked is the key's record, if it holds for as long as the map is checkedIn and the token stays. That spares the usual
	// request a search for each question.
	checkedIn *cluster.Map
	checked   *clusterpb.Key
}

// Name is that of the caller's key, and empty if the guard is open.
func (c Caller) Name() string {
	if c.holder == nil {
		return ""
	}
	return c.name
}

// Anonymous reports whether the caller has shown no key where keys count.
func (c Caller) Anonymous() bool { return !c.guard.Open() && c.accessKey == cluster.Anonymous }

// Context returns the context to give to the gateway, which records who commits.
func (c Caller) Context(ctx context.Context) context.Context {
	return admit.WithKey(ctx, c.name, c)
}

// Administers implements admit.Rights.
func (c Caller) Administers(namespace string) bool { return c.Has(Admin, namespace) }

// Mark implements admit.Rights. A key's name can be given again, but its access key cannot.
func (c Caller) Mark(namespace string) uint64 {
	if len(c.Parts(namespace)) == 0 {
		return 0
	}
	sum := sha256.Sum256([]byte(c.accessKey))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// While returns the context for an order that the root must be asked about. It is obeyed only if `allowed` still passes then.
func While(ctx context.Context, allowed func() error) context.Context {
	return route.WithPermit(ctx, allowed)
}

// MayOperate returns nil if the caller is an admin of the whole cluster: of its nodes and its keys.
func (c Caller) MayOperate() error {
	if c.guard.Open() || c.key().GetAdmin() {
		return nil
	}
	return c.refusal("the rights of the cluster's admin")
}

// HasKey returns nil unless the caller is anonymous, or its key has ended.
func (c Caller) HasKey() error {
	if c.Anonymous() || !c.guard.Open() && c.key() == nil {
		return c.refusal("a key")
	}
	return nil
}

func (c Caller) refusal(needed string, args ...any) error {
	if c.Anonymous() {
		return errs.New(errs.Denied, "no access key was given, and this needs "+needed, args...)
	}
	if err := c.checkLive(c.guard.maps.Map().Key(c.accessKey)); err != nil {
		return err
	}
	return errs.New(errs.Denied, "key %s lacks "+needed, append([]any{c.name}, args...)...)
}

// key returns the caller's record as it is now, or nil once that opens nothing any more.
func (c Caller) key() *clusterpb.Key {
	if c.unchanged() {
		return c.checked
	}
	key := c.guard.maps.Map().Key(c.accessKey)
	if c.checkLive(key) != nil {
		return nil
	}
	return key
}

func (c Caller) unchanged() bool {
	return c.guard.maps.Map() == c.checkedIn && (c.secret.authority == c.guard.ring.Oldest() || c.accessKey == cluster.Anonymous)
}

// checkLive looks at the clock only for a key that has an end.
func (c Caller) checkLive(key *clusterpb.Key) error {
	switch {
	case key == nil || key.Revoked:
		return errRevoked()
	case key.ExpiresUnix != 0 && cluster.Expired(key, c.guard.now().Unix()):
		return errs.New(errs.Denied, "the access key expired at %s", time.Unix(key.ExpiresUnix, 0).UTC().Format(time.RFC3339))
	case c.accessKey != cluster.Anonymous && !c.guard.holds(key, c.secret):
		return errs.New(errs.Denied, "the access key has been given a new secret, and this one no longer works")
	}
	return nil
}
