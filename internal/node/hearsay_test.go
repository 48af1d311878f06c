package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// revokeFirstKey waits until every gateway has heard. It reports whether the revocation has then succeeded, or is pending for the hour.
func (l locked) revokeFirstKey(successor *client.Client) (succeeded bool) {
	l.await("every gateway has heard", func() bool {
		err := successor.RevokeKey(l.t.Context(), "admin")
		succeeded = err == nil
		return succeeded || client.Code(err) == client.Unknown && strings.Contains(err.Error(), "every gateway refuses it")
	})
	return succeeded
}

// revokeBesideARemovedGateway has a gateway that heard of the first key's revocation return on an old disk, behind a cut with one
// that did not and was removed. It reports whether the revocation had succeeded, and whether the key then works there.
func revokeBesideARemovedGateway(t *testing.T, successorKnown bool) (succeeded, works bool) {
	l := newLocked(t)
	config, disk := l.newcomer("gateway", "gateway"), disktest.New()
	config.FS = disk
	var key client.Key
	if successorKnown {
		key = l.newKey("successor", client.KeyOptions{Admin: true})
	}
	far, gateway := l.startBareGateway(l.first), l.start(config)
	const request = "GET /tiles?location"
	l.await("the gateway takes the key", func() bool { return l.send(l.first, gateway, request, nil).status == http.StatusOK })
	l.await("the other knows of it", func() bool { nodes, _ := l.clientWith(l.first, far).ListNodes(t.Context()); return len(nodes) == 5 })
	l.await("it has saved its map", func() bool { return len(membership.LoadMap(disk, config.Dir, l.id, gateway.Log).Map().Members()) == 5 })
	l.cutOffTogether(far.Advertise)
	config.FS = disk.PowerLoss(0, 1)
	must(t, config.FS.RemoveAll("/node/ledger")) // Now no watcher can tell that it is old.
	if !successorKnown {
		key = l.newKey("successor", client.KeyOptions{Admin: true})
	}
	successor := l.clientWith(key, l.nodes[0])
	l.await("the other is removed", func() bool {
		_, err := successor.RemoveNode(t.Context(), far.Name, client.RemoveOptions{})
		return err == nil
	})
	succeeded = l.revokeFirstKey(successor)
	must(t, gateway.stop())

	l.cutOffTogether(far.Advertise, gateway.Advertise)
	gateway = l.start(config)
	l.await("it serves", func() bool {
		return l.send(l.first, gateway, "POST /v1/Status", strings.NewReader("{}")).status == http.StatusOK
	})
	// The namespace lies beyond the cut, so a request that the guard lets pass fails too, in other words.
	for began := time.Now(); !works && time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
		works = !strings.Contains(l.send(l.first, gateway, request, nil).body, "has restarted")
	}
	for _, listing := range []string{"POST /v1/ListNamespaces", "POST /v1/ListKeys"} {
		if a := l.send(l.first, gateway, listing, strings.NewReader("{}")); a.status != http.StatusServiceUnavailable {
			t.Errorf("%s gives %d %s", listing, a.status, a.body)
		}
	}
	return succeeded, works
}

func TestAGatewayOnAnOldDiskTakesNoRevokedFirstKeyOnTheWordOfARemovedGateway(t *testing.T) {
	if _, works := revokeBesideARemovedGateway(t, true); works {
		t.Error("the revoked key works")
	}
}

func TestAGatewayOnADiskFromBeforeThereWasASecondAdminTakesTheFirstKeyOnlyWhileItsRevocationIsPending(t *testing.T) {
	if succeeded, works := revokeBesideARemovedGateway(t, false); succeeded && works {
		t.Error("the key works, though its revocation has succeeded")
	}
}

func TestTwoGatewaysOnDisksFromBeforeThereWasASecondAdminTakeNoRevokedFirstKey(t *testing.T) {
	l := newLocked(t)
	configs, gateways := []node.Config{l.newcomer("g1", "gateway"), l.newcomer("g2", "gateway")}, make([]*process, 2)
	const request = "GET /tiles?location"
	for i := range configs {
		configs[i].FS = disktest.New()
		gateways[i] = l.start(configs[i])
	}
	for i, config := range configs {
		l.await("it has saved its map and its word", func() bool {
			return len(membership.LoadMap(config.FS, config.Dir, l.id, gateways[i].Log).Map().Members()) == 5 &&
				!membership.LoadWord(membership.Config{FS: config.FS, Dir: config.Dir}).IsZero()
		})
		configs[i].FS = config.FS.(*disktest.FS).PowerLoss(0, 1)
		must(t, configs[i].FS.RemoveAll("/node/ledger")) // Now no watcher can tell that it is old.
	}
	successor := l.clientWith(l.newKey("successor", client.KeyOptions{Admin: true}), l.nodes[0])
	l.await("every gateway has heard", func() bool { return successor.RevokeKey(t.Context(), "admin") == nil })
	for _, gateway := range gateways {
		must(t, gateway.stop())
	}
	l.cutOffTogether(gateways[0].Advertise, gateways[1].Advertise)
	l.start(configs[1])
	gateway, works := l.start(configs[0]), false
	l.await("it serves", func() bool {
		return l.send(l.first, gateway, "POST /v1/Status", strings.NewReader("{}")).status == http.StatusOK
	})
	for began := time.Now(); !works && time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
		works = !strings.Contains(l.send(l.first, gateway, request, nil).body, "has restarted")
	}
	if works {
		t.Error("each takes the revoked key on the other's word")
	}
}

// A large cluster deposits a change on a few nodes only, and a gateway saves its map when it likes.
func TestTheFirstKeysRevocationIsPendingUntilEveryGatewayHasSavedIt(t *testing.T) {
	l := newLocked(t)
	config := l.newcomer("gateway", "gateway")
	var failing atomic.Bool
	config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && strings.HasPrefix(op.Path, "/node/map") {
			return syscall.EIO
		}
		return nil
	}))
	gateway := l.start(config)
	l.await("it takes the key", func() bool { return l.send(l.first, gateway, "GET /tiles?location", nil).status == http.StatusOK })
	failing.Store(true)
	successor := l.clientWith(l.newKey("successor", client.KeyOptions{Admin: true}), l.nodes[0])
	l.await("the revocation is pending for it", func() bool {
		err := successor.RevokeKey(t.Context(), "admin")
		if err == nil {
			t.Fatal("the revocation has succeeded, and a restart would make the gateway forget it")
		}
		return slices.Equal(client.UnheardBy(err), []string{"gateway"})
	})
	failing.Store(false)
	l.await("it succeeds", func() bool { return successor.RevokeKey(t.Context(), "admin") == nil })
}

func TestThreeGatewaysThatRestartWithoutTheRootTakeTheOnlyAdminKey(t *testing.T) {
	l := newLocked(t)
	var gateways []*process
	var addresses []string
	for i := range 3 {
		gateways = append(gateways, l.start(l.newcomer(fmt.Sprint("g", i), "gateway")))
		addresses = append(addresses, gateways[i].Advertise)
	}
	for _, p := range gateways {
		l.await("it has saved its map and its word", func() bool {
			return len(membership.LoadMap(p.FS, p.Dir, l.id, p.Log).Map().Members()) == 6 && !membership.LoadWord(membership.Config{FS: p.FS, Dir: p.Dir}).IsZero()
		})
	}
	for _, p := range gateways {
		must(t, p.stop())
	}
	l.cutOffTogether(addresses...)
	for i, p := range gateways {
		gateways[i] = l.start(p.Config)
	}
	l.await("it serves", func() bool {
		return l.send(l.first, gateways[0], "POST /v1/Status", strings.NewReader("{}")).status == http.StatusOK
	})
	l.await("the guard lets the key pass", func() bool {
		return !strings.Contains(l.send(l.first, gateways[0], "GET /tiles?location", nil).body, "has restarted")
	})
}

func TestAGatewayThatRestartsWhileTheRootIsDownTakesTheKeysThatTheOtherNodesVouchFor(t *testing.T) {
	l := newLocked(t)
	for i := range 6 {
		l.start(l.newcomer(fmt.Sprint("s", i), "store"))
	}
	_, err := l.admin.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes(nil))}, client.PublishOptions{})
	must(t, err)
	_, err = l.admin.CreateSnapshot(t.Context(), "tiles", "", "paper")
	must(t, err)
	rights := client.KeyOptions{Rights: map[string]client.Right{"tiles": client.ReadRight}}
	lab, former := l.newKey("lab", rights), l.newKey("former", rights)
	config, disk := l.newcomer("gateway", "gateway"), disktest.New()
	config.FS = disk
	gateway := l.start(config)
	l.await("the gateway knows the key", func() bool { return l.send(former, gateway, "GET /tiles", nil).status == http.StatusOK })
	l.await("all have joined", func() bool {
		nodes, _ := l.clientWith(l.first, gateway).ListNodes(t.Context())
		return len(nodes) == 10
	})
	l.awaitNamings(l.nodes) // The namespace began on three machines, and no snapshot reads without a majority until it has notaries.
	must(t, gateway.stop())
	old := config
	old.FS = disk.PowerLoss(0, 1)
	must(t, old.FS.RemoveAll("/node/ledger")) // Now no watcher can tell that it is old.
	gateway = l.start(config)
	l.await("every gateway has heard", func() bool { return l.admin.RevokeKey(t.Context(), "former") == nil })
	for _, p := range []*process{gateway, l.nodes[1], l.nodes[2]} {
		must(t, p.stop())
	}

	gateway = l.start(old)
	read := func(key client.Key) error {
		_, err := l.clientWith(key, gateway).Stat(t.Context(), client.Address{Namespace: "tiles", Ref: "paper", Path: "a"})
		return err
	}
	must(t, read(lab))
	if err := read(former); client.Code(err) != client.Denied {
		t.Errorf("the revoked key gives %v", err)
	}
}
