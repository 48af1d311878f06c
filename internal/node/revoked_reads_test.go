package node_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// The requests pass by what the gateway knows, and wait for the root. The answer that tells of the namespace tells of the revocation too.
func TestAGatewayThatWasCutOffShowsARevokedKeyNothingThatCameLater(t *testing.T) {
	const rootTimeout = 2 * time.Second
	l := newLocked(t)
	config := blank("n4", "a", "n1:1")
	config.Roles, config.Token, config.SmallCluster = []string{"gateway"}, l.nodes[0].Token, l.nodes[0].SmallCluster
	gateway := l.start(config)
	thief := l.newKey("stolen", client.KeyOptions{Admin: true})
	l.await("the gateway knows the key", func() bool { return l.send(thief, gateway, "GET /tiles", nil).status == http.StatusOK })

	l.partition(func(from, to string) bool { return from == gateway.Advertise || to == gateway.Advertise })
	l.awaitPending(gateway, func(c *client.Client) error { return c.RevokeKey(t.Context(), "stolen") })
	_, err := l.admin.CreateNamespace(t.Context(), "later", client.CreateOptions{})
	must(t, err)
	_, err = l.admin.Publish(t.Context(), "later", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)

	var requests sync.WaitGroup
	for line, body := range map[string]string{
		"GET /later/a": "", "GET /later": "", "DELETE /later/a": "", "PUT /later/b": "b", "PUT /loot": "", "GET /": "",
		"GET /v1/files/later/a": "", "HEAD /v1/files/later/a": "", "HEAD /later/a": "", "PUT /v1/files/later/b": "b",
		"POST /v1/List": `{"namespace": "later"}`, "POST /v1/ListNamespaces": "{}",
		"POST /v1/Status": "{}", "POST /v1/ListNodes": "{}", "POST /v1/RemoveNode": `{"name": "n4", "force": true}`,
	} {
		requests.Go(func() {
			a := answer{status: http.StatusServiceUnavailable}
			for began := time.Now(); a.status == http.StatusServiceUnavailable && time.Since(began) < timeout; {
				sent := time.Now()
				a = l.send(thief, gateway, line, strings.NewReader(body))
				// An operator's question waits only so long for the root, and is then answered from what the gateway knew.
				fleet := line == "POST /v1/Status" || strings.Contains(line, "Node")
				acted := line == "POST /v1/RemoveNode" && (a.status == http.StatusOK || a.status == http.StatusGatewayTimeout)
				if fleet && !acted && time.Since(sent) >= rootTimeout && a.status != http.StatusForbidden && !strings.Contains(a.body, "later") {
					a.status = http.StatusServiceUnavailable
				}
			}
			if a.status != http.StatusForbidden {
				t.Errorf("%s gives %d %.200s", line, a.status, a.body)
			}
		})
	}
	time.Sleep(500 * time.Millisecond) // A request that has not arrived by then is refused at the door, which is as good.
	l.heal()
	requests.Wait()
}
