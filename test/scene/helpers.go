package scene

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// Each of these flags holds one kind of healing back, for a test that would else have to outrun it.
const (
	// KeepReplicas is for all that choose their victims by where a namespace was put. Package healing lets it move.
	KeepReplicas = "--replace-after=1h"
	// KeepCopies leaves small files as they were written. Fewer than six stores have no stripe to re-code them to.
	KeepCopies = "--recode-after=1h"
	// NoRepair keeps the damage that a test does, so that it can be seen, and losses add up.
	NoRepair = "--repair-budget=1"
)

const (
	// FullBlock is the default block size.
	FullBlock = 64 << 20
	// FullShard is a little less than the file of one of a full block's nine shards.
	FullShard = FullBlock / 6
)

func Start(t *testing.T, nodes int, serveArgs ...string) *harness.Cluster {
	t.Helper()
	t.Parallel()
	return harness.Start(t, harness.Options{Nodes: nodes, ServeArgs: append([]string{KeepReplicas}, serveArgs...)})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func Seeded(seed string) *rand.ChaCha8 { return rand.NewChaCha8(sha256.Sum256([]byte(seed))) }

// Content is incompressible, differs from seed to seed, and can be made again.
func Content(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = Seeded(seed).Read(data)
	return data
}

// WriteLocal writes content without holding it in memory.
func WriteLocal(t *testing.T, path, seed string, size int64) string {
	t.Helper()
	must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.Create(path)
	must(t, err)
	_, err = io.CopyN(file, Seeded(seed), size)
	must(t, err)
	must(t, file.Close())
	return path
}

func LocalFile(t *testing.T, seed string, size int64) string {
	t.Helper()
	return WriteLocal(t, filepath.Join(t.TempDir(), "file"), seed, size)
}

func Address(t *testing.T, text string) client.Address {
	t.Helper()
	parsed, err := client.ParseAddress(client.Scheme + text)
	must(t, err)
	return parsed
}

func Create(t *testing.T, c *client.Client, name string, options client.CreateOptions) client.Namespace {
	t.Helper()
	_, err := c.CreateNamespace(t.Context(), name, options)
	must(t, err)
	return Describe(t, c, name)
}

// CreateWhere makes namespaces until one lies where the test needs it.
func CreateWhere(t *testing.T, c *client.Client, prefix string, suits func(replicas []string) bool) client.Namespace {
	t.Helper()
	for i := range 100 {
		if ns := Create(t, c, fmt.Sprint(prefix, i), client.CreateOptions{}); suits(ns.Replicas) {
			return ns
		}
	}
	t.Fatal("none of 100 namespaces has its replicas where the test needs them")
	return client.Namespace{}
}

func Describe(t *testing.T, c *client.Client, name string) client.Namespace {
	t.Helper()
	ns, err := c.GetNamespace(t.Context(), name)
	must(t, err)
	if !slices.Contains(ns.Replicas, ns.Leader) {
		t.Fatalf("the leader of %s, %q, is not among its replicas %v", name, ns.Leader, ns.Replicas)
	}
	return ns
}

func Status(t *testing.T, c *client.Client) client.Status {
	t.Helper()
	s, err := c.Status(t.Context())
	must(t, err)
	return s
}

func Publish(t *testing.T, c *client.Client, namespace string, changes ...client.Change) uint64 {
	t.Helper()
	outcome, err := c.Publish(t.Context(), namespace, changes, client.PublishOptions{})
	must(t, err)
	return outcome.Version
}

// Put publishes one file at an address such as "tiles/a.tif".
func Put(t *testing.T, c *client.Client, file string, data []byte) uint64 {
	t.Helper()
	to := Address(t, file)
	return Publish(t, c, to.Namespace, client.Put(to.Path, client.Bytes(data)))
}

func Snapshot(t *testing.T, c *client.Client, namespace, name string) {
	t.Helper()
	_, err := c.CreateSnapshot(t.Context(), namespace, "", name)
	must(t, err)
}

// OnlyBlock returns the block of a file that has one, and checks that it lies on distinct nodes.
func OnlyBlock(t *testing.T, c *client.Client, file, protection string, shards int) client.Block {
	t.Helper()
	stat, err := c.Stat(t.Context(), Address(t, file))
	must(t, err)
	if len(stat.Blocks) != 1 || stat.Blocks[0].Protection != protection || len(stat.Blocks[0].Nodes) != shards ||
		len(slices.Compact(slices.Sorted(slices.Values(stat.Blocks[0].Nodes)))) != shards {
		t.Fatalf("want one %s block on %d distinct nodes, but %s has %+v", protection, shards, file, stat.Blocks)
	}
	return stat.Blocks[0]
}

// WantFile takes the gateway's word for the bytes, so that no check in the client can hide a wrong answer.
func WantFile(t *testing.T, c *client.Client, file string, want []byte) {
	t.Helper()
	got, _, err := c.Read(t.Context(), Address(t, file), client.ReadOptions{})
	if err != nil {
		t.Fatalf("read %s: %v", file, err)
	}
	if !bytes.Equal(got, want) {
		t.Fatalf("%s has the wrong bytes: %d that start %.16x, not %d that start %.16x", file, len(got), got, len(want), want)
	}
}

func WantRange(t *testing.T, c *client.Client, file string, whole []byte, offset, length int) {
	t.Helper()
	got, _, err := c.Read(t.Context(), Address(t, file), client.ReadOptions{Offset: int64(offset), Length: int64(length)})
	if err != nil || !bytes.Equal(got, whole[offset:offset+length]) {
		t.Fatalf("the %d bytes from %d of %s are wrong or missing: %v", length, offset, file, err)
	}
}

func WantCode(t *testing.T, what string, err error, codes ...string) {
	t.Helper()
	if !slices.Contains(codes, client.Code(err)) {
		t.Errorf("%s: want %v, got %v", what, codes, err)
	}
}

func Paths(t *testing.T, c *client.Client, prefix string) []string {
	t.Helper()
	var all []string
	for file, err := range c.Files(t.Context(), Address(t, prefix), client.ListOptions{Recursive: true}) {
		must(t, err)
		all = append(all, file.Path)
	}
	return all
}

// WantTree checks a namespace's newest version, and all the paths in it.
func WantTree(t *testing.T, c *client.Client, namespace string, head uint64, want ...string) {
	t.Helper()
	if got := Describe(t, c, namespace).Head; got != head {
		t.Fatalf("%s is at version %d, not %d", namespace, got, head)
	}
	if got := Paths(t, c, namespace); !slices.Equal(got, want) {
		t.Fatalf("%s holds %q, not %q", namespace, got, want)
	}
}

// AwaitServing waits out a recovery whose length is not promised. Until it ends, the only answer is unavailable.
func AwaitServing(t *testing.T, c *client.Client, namespace string) {
	t.Helper()
	harness.Eventually(t, namespace+" to serve", func() error {
		_, err := c.GetNamespace(t.Context(), namespace)
		if err != nil && client.Code(err) != client.Unavailable {
			t.Fatalf("while %s recovers: %v", namespace, err)
		}
		return err
	})
}

// Revive restarts nodes, and returns once their replicas count again.
func Revive(t *testing.T, cluster *harness.Cluster, names ...string) {
	t.Helper()
	cluster.Restart(names...)
	cluster.AwaitRecovery()
}

func Without(names []string, gone ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(gone, name) })
}

// Subsets yields every choice of n of the names.
func Subsets(names []string, n int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		if n == 0 {
			yield(nil)
			return
		}
		for i, first := range names {
			for rest := range Subsets(names[i+1:], n-1) {
				if !yield(append([]string{first}, rest...)) {
					return
				}
			}
		}
	}
}

// Expendable picks n of the candidates without which each group still has a running majority, so that a test of
// lost shards does not turn into one of lost metadata.
func Expendable(t *testing.T, cluster *harness.Cluster, candidates []string, n int, groups ...[]string) []string {
	t.Helper()
	dead := cluster.Names(cluster.Running()...)
	for chosen := range Subsets(candidates, n) {
		stops := func(group []string) bool { return 2*len(Without(Without(group, dead...), chosen...)) <= len(group) }
		if !slices.ContainsFunc(groups, stops) {
			return chosen
		}
	}
	t.Fatalf("no %d of %v can be lost beside %v while %v keep their majorities", n, candidates, dead, groups)
	return nil
}

// StoreFiles returns the files in a folder of a node's store: "large" has a file for each large shard, "segments"
// has the small ones, and "temp" has those on their way in.
func StoreFiles(cluster *harness.Cluster, node, folder string) []string {
	files, _ := filepath.Glob(filepath.Join(cluster.Node(node).Dir, "store", folder, "*"))
	return files
}
