package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func TestAGatewayThatIsCutOffTakesAKeyOnlyForAsLongAsItTrustsItsMap(t *testing.T) {
	l := newLocked(t)
	config := blank("n4", "a", "n1:1")
	config.Roles, config.Token, config.SmallCluster, config.TrustFor = []string{"gateway"}, l.nodes[0].Token, l.nodes[0].SmallCluster, 5*time.Second
	gateway, key := l.start(config), l.newKey("operator", client.KeyOptions{Admin: true})
	l.await("the gateway knows the key", func() bool { return l.send(key, gateway, "GET /tiles", nil).status == http.StatusOK })

	l.partition(func(from, to string) bool {
		return from != to && (from == gateway.Advertise || to == gateway.Advertise)
	})
	time.Sleep(config.TrustFor)
	for _, line := range []string{"GET /tiles", "POST /v1/Status"} {
		if got := l.send(key, gateway, line, nil); got.status != http.StatusServiceUnavailable || !strings.Contains(got.body, "no word from the root") {
			t.Errorf("%s gave %d %s", line, got.status, got.body)
		}
	}
	if _, err := l.clientWith(l.first, gateway).Status(t.Context()); err != nil {
		t.Errorf("the holder of the token is told %v", err)
	}
	l.heal()
	l.await("the gateway takes the key again", func() bool { return l.send(key, gateway, "GET /tiles", nil).status == http.StatusOK })
}
