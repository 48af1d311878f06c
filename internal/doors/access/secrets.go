package access

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// An Authorization header of up to usualHeaderBytes is hashed without an allocation.
const usualHeaderBytes = 128

// Proof says which secret of which access key a caller has shown. The zero Proof is an anonymous caller's.
type Proof struct {
	accessKey string
	secret    secretID
}

// AccessKey is as the caller gave it.
func (p Proof) AccessKey() string { return p.accessKey }

// secretID tells a secret from the others that its key has had.
type secretID struct {
	authority  *trust.Authority
	generation uint64
}

func (g *Guard) idOf(secret *clusterpb.Secret) secretID {
	return secretID{g.ring.Find(secret.GetTokenId()), secret.GetGeneration()}
}

// holds reports whether a secret opens a key now.
func (g *Guard) holds(key *clusterpb.Key, secret secretID) bool {
	return secret == g.idOf(key.Secret) || key.PreviousUntilUnix != 0 && secret == g.idOf(key.PreviousSecret) && g.now().Unix() < key.PreviousUntilUnix
}

// firstSecret is that of a key which is made now. A late copy of the request that made a key could make it again once it has been
// revoked and forgotten. It then has another secret, which nobody is told.
func (g *Guard) firstSecret(m *cluster.Map) *clusterpb.Secret {
	secret := &clusterpb.Secret{Generation: m.KeysForgottenEpoch(), TokenId: newestToken(m)}
	if secret.TokenId != "" {
		// A node that has joined with an old file lacks that token, and the record must name the one that the secret follows from.
		secret.TokenId = g.ring.Find(secret.TokenId).ID()
	}
	if secret.SizeVT() == 0 {
		return nil
	}
	return secret
}

// newestToken is the ID of the one that new secrets are to follow from. It is empty until the token first changes.
func newestToken(m *cluster.Map) string { return m.Key(cluster.Anonymous).GetSecret().GetTokenId() }

// Unproved returns the refusal for a secret that has not been proved, unless this node lacks the token by which to check it.
func (g *Guard) Unproved(accessKey string, refusal error) error {
	m := g.maps.Map()
	id := keyIn(m, accessKey).GetSecret().GetTokenId()
	if g.Open() || id == "" || id != newestToken(m) || g.ring.Find(id).ID() == id {
		return refusal
	}
	return errs.New(errs.Unavailable, "this node's token file lacks the cluster's next token, which the key's secret follows from")
}

// proofsOf returns those that an access key can be shown by, the newest first. It says nothing of whether there is such a key.
func (g *Guard) proofsOf(accessKey string) []Proof {
	m := g.maps.Map()
	key := keyIn(m, accessKey)
	if key == nil {
		return []Proof{{accessKey, g.idOf(g.firstSecret(m))}}
	}
	proofs := []Proof{{accessKey, g.idOf(key.Secret)}}
	if key.PreviousUntilUnix != 0 {
		proofs = append(proofs, Proof{accessKey, g.idOf(key.PreviousSecret)})
	}
	return proofs
}

// SecretOf returns what a proof has shown.
func (g *Guard) SecretOf(proof Proof) string {
	if g.Open() {
		return ""
	}
	if secret, found := g.secrets.Load(proof); found {
		return secret.(string)
	}
	secret := proof.secret.authority.SecretAt(proof.accessKey, proof.secret.generation)
	if keyIn(g.maps.Map(), proof.accessKey) != nil {
		g.secrets.Store(Proof{strings.Clone(proof.accessKey), proof.secret}, secret)
	}
	return secret
}

// Secret returns the newest of an access key.
func (g *Guard) Secret(accessKey string) string {
	if g.Open() {
		return ""
	}
	return g.SecretOf(g.proofsOf(accessKey)[0])
}

// Prove finds the secret of an access key that a request `shows`. It asks the root before it gives up, since the secret may be
// only moments old.
func (g *Guard) Prove(ctx context.Context, accessKey string, shows func(secret string) bool) (_ Proof, proved bool) {
	if g.Open() {
		return Proof{accessKey: accessKey}, shows("")
	}
	for asked := false; accessKey != cluster.Anonymous; asked = true {
		for _, proof := range g.proofsOf(accessKey) {
			if shows(g.SecretOf(proof)) {
				return proof, true
			}
		}
		if asked || g.maps.Map().ClusterLevel() < level.Three {
			break
		}
		g.news.catchUp(ctx)
	}
	return Proof{}, false
}

// provedHeader is an Authorization header that has shown a secret, and the caller that it last stood for.
type provedHeader struct {
	proof Proof
	last  atomic.Pointer[holder]
}

// callerAgain is Caller, which it spares all its work while the map has not changed.
func (g *Guard) callerAgain(ctx context.Context, header *provedHeader) (Caller, error) {
	g.news.keepUp(ctx)
	caller := Caller{g, header.last.Load()}
	if caller.holder != nil && caller.unchanged() && !g.news.lapsed() {
		if caller.accessKey != cluster.Anonymous {
			trust.ConnOf(ctx).Vouch()
		}
		return counted(ctx, caller)
	}
	caller, err := g.Caller(ctx, header.proof)
	header.last.Store(caller.holder)
	return caller, err
}

// Basic returns the caller that a request names by HTTP Basic authentication.
func (g *Guard) Basic(r *http.Request) (Caller, error) {
	if g.Open() {
		return g.Caller(r.Context(), Proof{})
	}
	headers := r.Header["Authorization"]
	if len(headers) == 0 {
		return g.callerAgain(r.Context(), &g.keyless)
	}
	header := headers[0]
	sum := sha256.Sum256(append(make([]byte, 0, usualHeaderBytes), header...))
	if known, found := g.proved.Load(sum); found {
		return g.callerAgain(r.Context(), known.(*provedHeader))
	}
	accessKey, secret, _ := r.BasicAuth() // A malformed header has no access key.
	proof, err := g.ProveSecret(r.Context(), accessKey, secret)
	if err != nil {
		return Caller{}, err
	}
	// Only the usual spelling is kept, so that there is one for each secret.
	if key := keyIn(g.maps.Map(), accessKey); key != nil && header == "Basic "+base64.StdEncoding.EncodeToString([]byte(accessKey+":"+secret)) {
		g.proved.Store(sum, &provedHeader{proof: Proof{key.AccessKey, proof.secret}})
	}
	return g.Caller(r.Context(), proof)
}

// AskSecret is for an operator who has the token, and no key yet. It asks the nodes for the key's record, and if none answers takes
// the secret for one that has never changed.
func AskSecret(ctx context.Context, ring *trust.Ring, addresses []string, clusterID, accessKey string) string {
	g := &Guard{ring: ring, maps: cluster.NewCache()}
	for _, standing := range membership.NewGreeter(ring.Identity().Dial(nil)).GreetAll(ctx, addresses, &membershippb.Greeting{ClusterId: clusterID}) {
		if standing.GetDelta() != nil {
			g.maps.Merge(standing.Delta)
		}
	}
	return g.Secret(accessKey)
}

// ProveSecret is Prove for a caller who gives the secret itself.
func (g *Guard) ProveSecret(ctx context.Context, accessKey, given string) (Proof, error) {
	proof, proved := g.Prove(ctx, accessKey, func(secret string) bool {
		return g.Open() || subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 1
	})
	if !proved {
		return Proof{}, g.Unproved(accessKey, errs.New(errs.Denied, "the access key and its secret are not of this cluster, or do not go together"))
	}
	return proof, nil
}
