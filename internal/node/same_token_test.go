package node_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// Every key that is handed out is of one cluster, the first admin key too. A caller who has none shows nothing to tell by.
func TestNoKeyTakesASecondClusterWithTheSameTokenForItsOwn(t *testing.T) {
	l, token := locked{site: newSite(t)}, trust.NewToken()
	authority, err := trust.NewAuthority(token)
	must(t, err)
	found := func() (first client.Key) {
		l.lock(token, l.found("a"))
		must(t, l.admin.SetPublic(t.Context(), "tiles", true))
		keys, err := l.admin.ListKeys(t.Context())
		must(t, err)
		return client.Key{AccessKey: keys[0].AccessKey, SecretKey: authority.Secret(keys[0].AccessKey)}
	}
	get := func(key client.Key) (a answer) {
		l.await("an answer", func() bool { a = l.send(key, l.nodes[0], "GET /tiles/a", nil); return a.status/100 != 5 })
		return a
	}
	first := found()
	keys := map[string]client.Key{"the first key": first, "a created key": l.newKey("lab", client.KeyOptions{Admin: true})}
	l.await("the put", func() bool {
		return l.send(first, l.nodes[0], "PUT /tiles/a", strings.NewReader("a")).status == http.StatusOK
	})
	must(t, l.clientWith(keys["a created key"], l.nodes[0]).RevokeKey(t.Context(), "admin"))
	if a := get(first); a.status != http.StatusForbidden {
		t.Errorf("the first key gets %d %s once it is revoked", a.status, a.body)
	}
	reader, file := l.clientWith(client.Key{}, l.nodes[0]), client.Address{Namespace: "tiles", Path: "a"}
	_, err = reader.Stat(t.Context(), file)
	must(t, err)
	must(t, l.nodes[0].stop())
	found()

	for name, key := range keys {
		_, err := l.clientWith(key, l.nodes[0]).Stat(t.Context(), file)
		if a := get(key); a.status != http.StatusForbidden || !errs.Is(err, errs.Denied) {
			t.Errorf("the other cluster answers %s with %d %s, and with %v", name, a.status, a.body, err)
		}
	}
	if a := get(olderFirstKey(token)); a.status != http.StatusForbidden {
		t.Errorf("the other cluster answers the first key of an older config with %d %s", a.status, a.body)
	}
	// The second cluster must answer its own public readers, whose requests are the same bytes.
	if a := get(client.Key{}); !strings.Contains(a.body, "NoSuchKey") {
		t.Errorf("the other cluster answers a caller with no access key with %d %s", a.status, a.body)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := reader.Stat(ctx, file); err == nil || !strings.Contains(err.Error(), "cluster") || errs.Is(err, errs.NotFound) {
		t.Errorf("a client with no access key that the first cluster has answered gets %v", err)
	}
}
