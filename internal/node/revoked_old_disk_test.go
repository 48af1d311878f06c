package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAGatewayOnAnOldDiskBehindACutTakesNoKeyWhoseRevocationItHadConfirmed(t *testing.T) {
	l := newLocked(t)
	key := l.newKey("lab", client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}})
	config := blank("n4", "a", "n1:1")
	disk := disktest.New()
	config.FS, config.Roles, config.Token, config.SmallCluster = disk, []string{"gateway"}, l.nodes[0].Token, l.nodes[0].SmallCluster
	gateway := l.start(config)
	l.await("the gateway takes the key", func() bool { return l.send(key, gateway, "GET /tiles", nil).status == http.StatusOK })
	must(t, gateway.stop())
	old := config
	old.FS = disk.PowerLoss(0, 1)
	gateway = l.start(config)
	l.await("every gateway has heard", func() bool { return l.admin.RevokeKey(t.Context(), "lab") == nil })
	must(t, gateway.stop())

	l.partition(func(from, to string) bool {
		return from != tester && (from == config.Advertise || to == config.Advertise)
	})
	gateway = l.start(old)
	for _, line := range []string{"GET /", "GET /tiles?location"} {
		var a answer
		l.await("the gateway answers", func() bool {
			a = l.send(key, gateway, line, nil)
			return a.status == http.StatusOK || strings.Contains(a.body, "has restarted")
		})
		if a.status != http.StatusServiceUnavailable {
			t.Errorf("%s gives %d %s", line, a.status, a.body)
		}
	}
	l.heal()
	l.await("the key is denied", func() bool { return l.send(key, gateway, "GET /tiles", nil).status == http.StatusForbidden })
}
