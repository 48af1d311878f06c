package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// manyFiles are just more than the command line sends in one request.
const manyFiles = 50_050

func TestMoreFilesThanOneRequestTakesAreStillOneConditionalCommitThatAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 1, ServeArgs: []string{"--txn-ttl", "5m"}})
	c, dir := cluster.Client(), plant(t, t.TempDir(), "a-b", "a/b", "a0*", "link -> a-b")
	scene.Create(t, c, "many", client.CreateOptions{})
	for i := range manyFiles - 4 {
		must(t, os.Link(filepath.Join(dir, "a-b"), filepath.Join(dir, fmt.Sprint("f", i))))
	}
	type result struct {
		Version                             uint64
		Replayed                            bool
		Added, Modified, Deleted, Unchanged int
	}
	want := func(want result, args ...string) {
		t.Helper()
		var got result
		cluster.Varve(append(args, "--json")...).OK(t).JSON(t, &got)
		if got != want {
			t.Fatalf("%q gave %+v, and not %+v", args, got, want)
		}
	}
	scene.Put(t, c, "many/f49999", []byte("earlier"))
	cluster.Varve("put", "-r", "--if-absent", dir, "varve://many/").Fails(t, client.Conflict)
	want(result{Version: 2}, "put", "-r", "--key", "job", dir, "varve://many/")
	scene.WantFile(t, c, "many/f49999", []byte("a-b"))
	scene.Put(t, c, "many/a/b", []byte("later"))
	scene.Put(t, c, "many/a.", []byte("later"))
	want(result{Version: 2, Replayed: true}, "put", "-r", "--key", "job", dir, "varve://many/")
	want(result{Version: 5, Modified: 1, Deleted: 1, Unchanged: manyFiles - 1}, "sync", "--delete", "--key", "sync", dir, "varve://many/")

	open, err := c.ListTransactions(t.Context(), "many")
	if err != nil || len(open) > 0 {
		t.Errorf("the commands have left %v open (%v)", open, err)
	}
	cluster.Varve("branch", "create", "varve://many", "try").OK(t)
	cluster.Varve("put", "-r", "--label", "job=7", dir, "varve://many@try/").Fails(t, client.Invalid)
	want(result{Added: manyFiles}, "sync", dir, "varve://many@try/again/")
	if got := len(scene.Paths(t, c, "many@try/again/")); got != manyFiles {
		t.Errorf("the branch has %d files", got)
	}
}

func TestARepeatOfManyFilesTakesOverTheBytesAndTheRoomOfTheRunThatWasKilled(t *testing.T) {
	const largeFiles, total = 60, 60 * mib
	s := scene.New(t, 1, client.Settings{}, "--txn-ttl", "1h")
	s.Varve("ns", "set", "tiles", "--max-staged", "16MiB", "--hard-cap=false").OK(t)
	w, dir := newWire(t, s), plant(t, t.TempDir(), "z")
	for i := range largeFiles {
		scene.WriteLocal(t, filepath.Join(dir, fmt.Sprintf("a%02d", i)), fmt.Sprint(i), mib)
		for j := range 200 {
			must(t, os.Link(filepath.Join(dir, "z"), filepath.Join(dir, fmt.Sprintf("a%02d-%d", i, j))))
		}
	}
	for i := range manyFiles - 200*largeFiles {
		must(t, os.Link(filepath.Join(dir, "z"), filepath.Join(dir, fmt.Sprint("z", i))))
	}
	w.cutOff(os.Kill, total*2/3, "put", "-r", dir, "varve://tiles/")
	w.moves(total, "put", "-r", dir, "varve://tiles/")
	for _, left := range s.Transactions() {
		if left.StagedBytes > 0 {
			t.Errorf("%+v is left", left)
		}
	}
	if got := len(scene.Paths(t, s.Client(), "tiles/")); got != manyFiles+largeFiles+1 || s.Show().Head != 1 {
		t.Errorf("version %d has %d files", s.Show().Head, got)
	}
}
