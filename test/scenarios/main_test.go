package scenarios

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

const (
	kib = 1 << 10
	mib = 1 << 20

	// Every test runs a cluster of its own.
	coresPerTest   = 6
	maxTestsAtOnce = 5
)

// The kinds of messages that traps look for.
const (
	kindPutShard = transport.KindStore
	kindGetShard = transport.KindStore + 1
	kindGetMany  = transport.KindStore + 5
	kindLacks    = transport.KindStore + 8
	kindPropose  = transport.KindMeta
	kindRebuild  = transport.KindRepair
)

// keepTrash leaves a shard that was wrongly condemned where a test sees it. Else a second word would soon restore it.
const keepTrash = "--trash-for=1h"

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func tapped(t *testing.T, nodes int, options client.CreateOptions, flags ...string) *scene.Scene {
	t.Helper()
	return scene.Tapped(t, nodes, options, scene.Hasty(flags...)...)
}

func awaitCaught(t *testing.T, trap *harness.Trap, what string) {
	t.Helper()
	harness.Eventually(t, what, func() error { return unless(len(trap.Caught()) > 0, "the trap is empty") })
}

// condemn is Collect for nodes that keep their trash.
func condemn(s *scene.Scene) {
	s.T.Helper()
	_, shards := s.Place("canary", []byte(rand.Text()))
	s.Commit(scene.Deletion("canary"))
	s.AwaitTrashed(shards)
}

func wantCommit(t *testing.T, result harness.Result, version uint64, replayed bool) {
	t.Helper()
	var got map[string]any
	result.JSON(t, &got)
	if got["version"] != float64(version) || got["replayed"] != replayed {
		t.Fatalf("want version %d and replayed %v, but %v", version, replayed, result)
	}
}
