package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"net/http"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// An Authorization header of up to usualHeaderBytes is hashed without an allocation.
const usualHeaderBytes = 128

// secretOf names one secret of one key.
type secretOf struct {
	accessKey  string
	generation uint64
}

// firstSecret is that of a key which is made now. A late copy of the request that made a key could make it again once it has been
// revoked and forgotten. It then has another secret, which nobody is told.
func firstSecret(m *cluster.Map) *clusterpb.Secret {
	if m.KeysForgottenEpoch() == 0 {
		return nil
	}
	return &clusterpb.Secret{Generation: m.KeysForgottenEpoch()}
}

// Secret returns what the holder of an access key must prove that it knows. It says nothing of whether there is such a key.
func (g *Guard) Secret(accessKey string) string {
	if g.Open() {
		return ""
	}
	key := keyIn(g.maps.Map(), accessKey)
	which := secretOf{accessKey, key.GetSecret().GetGeneration()}
	if secret, found := g.secrets.Load(which); found {
		return secret.(string)
	}
	secret := g.authority.SecretAt(accessKey, which.generation)
	if key != nil {
		g.secrets.Store(secretOf{strings.Clone(accessKey), which.generation}, secret)
	}
	return secret
}

// Basic returns the caller that a request names by HTTP Basic authentication.
func (g *Guard) Basic(r *http.Request) (Caller, error) {
	if g.Open() || len(r.Header["Authorization"]) == 0 {
		return g.Caller(r.Context(), cluster.Anonymous)
	}
	header := r.Header["Authorization"][0]
	sum := sha256.Sum256(append(make([]byte, 0, usualHeaderBytes), header...))
	if accessKey, found := g.proved.Load(sum); found {
		return g.Caller(r.Context(), accessKey.(string))
	}
	accessKey, secret, ok := r.BasicAuth()
	if !ok || accessKey == cluster.Anonymous || subtle.ConstantTimeCompare([]byte(secret), []byte(g.Secret(accessKey))) != 1 {
		return Caller{}, errs.New(errs.Denied, "the access key and its secret are not of this cluster, or do not go together")
	}
	// Only the usual spelling is kept, so that there is one for each key.
	if key := keyIn(g.maps.Map(), accessKey); key != nil && header == "Basic "+base64.StdEncoding.EncodeToString([]byte(accessKey+":"+secret)) {
		g.proved.Store(sum, key.AccessKey)
	}
	return g.Caller(r.Context(), accessKey)
}
