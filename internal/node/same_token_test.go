package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// A key that was created is of one cluster. The first admin key is the same in all that have the token.
func TestOnlyTheFirstKeyTakesASecondClusterWithTheSameTokenForItsOwn(t *testing.T) {
	l, token := locked{site: newSite(t)}, trust.NewToken()
	l.lock(token, l.found("a"))
	created := l.newKey("lab", client.KeyOptions{Admin: true})
	l.await("the put", func() bool {
		return l.send(created, l.nodes[0], "PUT /tiles/a", strings.NewReader("a")).status == http.StatusOK
	})
	must(t, l.nodes[0].stop())
	l.lock(token, l.found("a"))

	get := func(key client.Key) (a answer) {
		l.await("an answer", func() bool { a = l.send(key, l.nodes[0], "GET /tiles/a", nil); return a.status/100 != 5 })
		return a
	}
	stat := func(key client.Key) error {
		_, err := l.clientWith(key, l.nodes[0]).Stat(t.Context(), client.Address{Namespace: "tiles", Path: "a"})
		return err
	}
	if a, err := get(created), stat(created); a.status != http.StatusForbidden || !errs.Is(err, errs.Denied) {
		t.Errorf("the other cluster answers a created key with %d %s, and with %v", a.status, a.body, err)
	}
	knownbug.Expect(t, "27, without a cluster's ID", strings.Contains(get(l.first).body, "NoSuchKey") && errs.Is(stat(l.first), errs.NotFound),
		"with the first admin key, S3 and a config without cluster_id are told by the other cluster that an acknowledged file is not there")
}
