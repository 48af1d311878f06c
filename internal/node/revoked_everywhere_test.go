package node_test

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

func (l locked) newcomer(name string, roles ...string) node.Config {
	config := blank(name, "a", "n1:1")
	config.Roles, config.Token, config.SmallCluster = roles, l.nodes[0].Token, l.nodes[0].SmallCluster
	return config
}

// cutOffTogether leaves some addresses only each other.
func (s *site) cutOffTogether(addresses ...string) {
	s.partition(func(from, to string) bool { return slices.Contains(addresses, from) != slices.Contains(addresses, to) })
}

func TestAGatewayOnAnOldDiskTakesNoRevokedFirstKeyOnTheWordOfAWatcher(t *testing.T) {
	l := newLocked(t)
	config, disk := l.newcomer("gateway", "gateway"), disktest.New()
	config.FS = disk
	store := l.start(l.newcomer("store", "store"))
	l.await("the store has joined", func() bool { nodes, _ := l.admin.ListNodes(t.Context()); return len(nodes) == 4 })
	gateway := l.start(config)
	const request = "GET /tiles?location"
	l.await("the gateway takes the key", func() bool { return l.send(l.first, gateway, request, nil).status == http.StatusOK })
	l.cutOffTogether(store.Advertise)
	old := config
	old.FS = disk.PowerLoss(0, 1)
	successor := l.clientWith(l.newKey("successor", client.KeyOptions{Admin: true}), l.nodes[0])
	l.await("every gateway has heard", func() bool { return successor.RevokeKey(t.Context(), "admin") == nil })
	must(t, gateway.stop())

	l.cutOffTogether(store.Advertise, gateway.Advertise)
	gateway = l.start(old)
	l.await("the gateway refuses", func() bool {
		a := l.send(l.first, gateway, request, nil)
		if a.status == http.StatusOK {
			t.Fatal("the revoked key works")
		}
		return strings.Contains(a.body, "has restarted")
	})
	l.heal()
	l.await("the key is denied", func() bool { return l.send(l.first, gateway, request, nil).status == http.StatusForbidden })
}

func TestARevokedKeyDoesNotHaveAWaitingRootGiveUpAVoter(t *testing.T) {
	l, word := newLocked(t), &phrase{}
	gateway, former := l.start(l.newcomer("n4", "gateway")), l.newKey("former", client.KeyOptions{Admin: true})
	l.await("the gateway knows the key", func() bool { return l.send(former, gateway, "GET /tiles", nil).status == http.StatusOK })
	l.cutOffTogether(gateway.Advertise)
	l.awaitPending(gateway, func(c *client.Client) error { return c.RevokeKey(t.Context(), "former") })
	must(t, l.nodes[2].stop())
	must(t, l.nodes[1].stop())
	word.words.Store(&[]string{"an operator says that a node is gone for good"})
	l.overhear = word
	l.start(l.nodes[1].Config)

	order := func() answer {
		return l.send(former, gateway, "POST /v1/RemoveNode", strings.NewReader(`{"name": "n3", "incarnation": 1, "force": true}`))
	}
	// The cut could end while any word was on its way, so none may be sent.
	if got := order(); !strings.Contains(got.body, "no node can be removed; nothing was applied") {
		t.Errorf("behind the cut the order gives %d %s", got.status, got.body)
	}
	l.heal()
	if l.await("the order is denied", func() bool { return order().status == http.StatusForbidden }); word.heard.Load() {
		t.Error("the root's replica has taken the revoked key's word")
	}
}

func TestSigningOutSaysThatAGatewayHasNotHeardAndGoesByNoClock(t *testing.T) {
	l := newLocked(t)
	gateway, key := l.start(l.newcomer("n4", "gateway")), l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}})
	l.await("the gateway knows the key", func() bool { return l.send(key, gateway, "GET /tiles", nil).status == http.StatusOK })
	_, cookies := l.visitConsole(gateway, nil, "POST sign-in", url.Values{"access_key": {key.AccessKey}, "secret_key": {key.SecretKey}})
	if began := strings.Split(cookies[0].Value, ".")[2]; began != "1" {
		t.Errorf("the first session counts as begun at %s, so a gateway whose clock is behind that could not end it", began)
	}
	l.cutOffTogether(gateway.Advertise)
	if status, _ := l.visitConsole(l.nodes[0], cookies[0], "POST sign-out", nil); status < http.StatusInternalServerError {
		t.Errorf("signing out gives %d, while a gateway still takes the session", status)
	}
}
