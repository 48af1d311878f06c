package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

// interruptedAt returns what a command says if Ctrl-C comes as it first asks for a route.
func (s shell) interruptedAt(route string, args ...string) string {
	ctx, interrupt := context.WithCancel(s.t.Context())
	defer interrupt()
	var said strings.Builder
	ended := make(chan struct{})
	defer close(ended)
	status := s.meddled(func(asked string) {
		if asked == route {
			interrupt()
			<-ended
		}
	}).start(ctx, nil, &said, &said, args...)()
	if status <= 0 || !strings.HasPrefix(said.String(), "varve: interrupted\n") {
		s.t.Fatalf("%q exited with %d, and said %q", args, status, said.String())
	}
	return said.String()
}

func TestCtrlCDoesNotDenyADrainThatGoesOn(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 4})
	s := shell{t, cluster.Endpoints()[0], cluster.ConfigFile(), cluster.Client()}
	said := s.interruptedAt("GetDrain", "node", "drain", "n4")
	if listed := s.want(0, "node", "ls"); !strings.Contains(listed, "drain") {
		t.Fatalf("no node drains: %s", listed)
	}
	if strings.Contains(said, "Nothing was applied") || !strings.Contains(said, "goes on") {
		t.Errorf("it said %q", said)
	}
}

func TestCtrlCDoesNotDenyWhatASyncDownwardsHasChanged(t *testing.T) {
	s, dir := newShell(t), folderOf(t, map[string]string{"unwanted": "x"})
	s.put("made/a", "a")
	said := s.interruptedAt("ReadFiles", "sync", "--delete", "varve://tiles/", dir)
	if _, err := os.Stat(filepath.Join(dir, "made")); err != nil {
		t.Fatal("nothing was changed")
	}
	wantContents(t, dir, "unwanted=x")
	if strings.Contains(said, "Nothing was applied") {
		t.Errorf("it said %q", said)
	}
}
