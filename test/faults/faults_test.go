// Package faults runs `make faults` in small, and shows that such a run can fail.
package faults

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/faults"
	"github.com/tidewater-imaging/varve/lab/processes"
	"github.com/tidewater-imaging/varve/lab/rig"
	"github.com/tidewater-imaging/varve/test/harness"
)

// TestOnRealProcesses shares one build.
func TestOnRealProcesses(t *testing.T) {
	binary, err := processes.Build(t.TempDir(), harness.Race(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]func(*testing.T, string){
		"a bounded run keeps every promise":      boundedRun,
		"slow syncs break no promise":            slowSyncs,
		"a node that ends unasked fails the run": unaskedEnd,
		"a wait that does not end fails the run": endlessWait,
		"lost majorities are recovered":          lostMajorities,
		"two operators recover at once":          rivalRecoveries,
		"lost replicas return from the backup":   lostReplicas,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, binary)
		})
	}
}

// load is light, since the other tests have most of the machine.
func load() check.Load {
	load := check.Tiny()
	for i := range load.Namespaces {
		load.Namespaces[i].Rest = 100 * time.Millisecond
	}
	return load
}

func boundedRun(t *testing.T, binary string) {
	mustPass(t, binary, faults.Config{For: 40 * time.Second, Load: load(), MustRepair: true})
}

// slowSyncs makes up for the other packages' clusters, whose data may lie in memory, where a sync takes no time.
func slowSyncs(t *testing.T, binary string) {
	mustPass(t, binary, faults.Config{For: 30 * time.Second, Load: load(), Only: []string{"slow-disk"}})
}

func mustPass(t *testing.T, binary string, config faults.Config) {
	runs := processes.Runs{
		Binary: binary, Nodes: 8, Keep: cmp.Or(os.Getenv("VARVE_TEST_LOGS"), filepath.Join(os.TempDir(), "varve-failures")), Each: config,
	}
	result, kept := runs.One(t.Context(), 1)
	if t.Log(result.Summary()); result.Err() != nil {
		t.Fatalf("%v\n%s\nThe evidence is in %s", result.Err(), result.ScheduleText(), kept)
	}
}

func open(t *testing.T, binary string) *processes.Site {
	site, err := processes.Open(t.Context(), binary, t.TempDir(), 5, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(site.Close)
	return site
}

// atLoadsEnd is a log that spares a run which has failed its long wait for the read-back.
type atLoadsEnd func()

func (end atLoadsEnd) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the load has stopped") {
		end()
	}
	return len(line), nil
}

func mustFail(t *testing.T, site faults.Site, config faults.Config, with string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.Load, config.Log = load(), slog.New(slog.NewTextHandler(atLoadsEnd(cancel), nil))
	if result := faults.Run(ctx, site, config); result.Err() == nil || !regexp.MustCompile(with).MatchString(result.Err().Error()) {
		t.Fatalf("the run ended with %v, not %q:\n%s", result.Err(), with, result.ScheduleText())
	}
}

// unmounted takes away a node's store at each start, and the node then refuses to run.
type unmounted struct{ *processes.Site }

func (s unmounted) Start(node string) error {
	files, dir := s.Files(node)
	if err := files.RemoveAll(files.PathJoin(dir, "store")); err != nil {
		return err
	}
	return s.Site.Start(node)
}

func (s unmounted) Traits() faults.Traits { return impatient(s.Site) }

func impatient(site faults.Site) faults.Traits {
	traits := site.Traits()
	traits.Timeout = 30 * time.Second
	return traits
}

func unaskedEnd(t *testing.T, binary string) {
	mustFail(t, unmounted{open(t, binary)}, faults.Config{For: time.Second, Only: []string{"restart-one"}}, "ended unasked")
}

// unhealing never mends a link.
type unhealing struct{ *processes.Site }

func (s unhealing) Traits() faults.Traits { return impatient(s.Site) }

func (s unhealing) SetLink(from, to string, link rig.Link) error {
	if link == (rig.Link{}) {
		return nil
	}
	return s.Site.SetLink(from, to, link)
}

func endlessWait(t *testing.T, binary string) {
	mustFail(t, unhealing{open(t, binary)}, faults.Config{For: time.Second, Only: []string{"isolate"}}, "waited 30s for every node to serve|not whole")
}

func TestTheShippedBinaryHasNoPartOfTheLab(t *testing.T) {
	parts, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../cmd/varve").Output()
	if err != nil || !strings.Contains(string(parts), "varve/internal/node") || strings.Contains(string(parts), "varve/lab/") {
		t.Fatalf("%v: it has\n%s", err, parts)
	}
}
