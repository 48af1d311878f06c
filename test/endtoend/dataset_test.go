package endtoend

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// tree has the size of each file, by a path that is also the seed of its content.
type tree map[string]int64

// dataset has 2,000 files, with a size on each side of every edge at which bytes take another way.
func dataset() tree {
	files := tree{"empty": 0, "also/empty": 0, "with space/ünï ☃ %41+#?.tif": 1, ".hidden/@v1": 2, "largest": 200 * mib}
	for _, edge := range []int64{16 * kib, 256 * kib, mib, 6 * 256 * kib, 64 * mib} {
		for size := edge - 1; size <= edge+1; size++ {
			files[fmt.Sprint("edges/", size)] = size
		}
	}
	random := rand.New(scene.Seeded("sizes"))
	for i := 0; len(files) < 2000; i++ {
		files[fmt.Sprintf("%d/%02d/tile-%d.tif", 2020+i%7, i%12, i)] = int64(math.Exp2(random.Float64() * 19))
	}
	return files
}

func (files tree) write(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	for path, size := range files {
		scene.WriteLocal(t, filepath.Join(dir, path), path, size)
	}
	return dir
}

// wantIn checks that a folder holds these files and no others.
func (files tree) wantIn(t *testing.T, dir string) {
	t.Helper()
	found := 0
	must(t, filepath.WalkDir(dir, func(local string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		path := local[len(dir)+1:]
		if size, ok := files[path]; !ok {
			t.Errorf("%q was never published", path)
		} else if hashOfFile(t, local) != hashOf(t, io.LimitReader(scene.Seeded(path), size)) {
			t.Errorf("%q came back with other bytes", path)
		}
		found++
		return nil
	}))
	if found != len(files) {
		t.Errorf("%d files came back, not %d", found, len(files))
	}
}

// wantAt checks that `get -r` brings these files back.
func (files tree) wantAt(t *testing.T, cluster *harness.Cluster, folder string) {
	t.Helper()
	dir := t.TempDir()
	cluster.Varve("get", "-r", folder, dir).OK(t)
	files.wantIn(t, dir)
	must(t, os.RemoveAll(dir))
}

func hashOf(t *testing.T, r io.Reader) string {
	t.Helper()
	sum := sha256.New()
	_, err := io.Copy(sum, r)
	must(t, err)
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func hashOfFile(t *testing.T, path string) string {
	t.Helper()
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	return hashOf(t, file)
}

func TestATreeOf2000FilesIsOneVersionAndOutlivesKillingEveryNode(t *testing.T) {
	cluster := scene.Start(t, 12)
	c, files := cluster.Client(), dataset()
	cluster.Varve("ns", "create", "tiles").OK(t)
	source := files.write(t)
	wantCommit(t, cluster.Varve("put", "-r", source, "varve://tiles/set/"), 1, false)
	must(t, os.RemoveAll(source))

	var listed []client.File
	cluster.Varve("ls", "-r", "varve://tiles/set/").JSON(t, &listed)
	for _, file := range listed {
		if size, ok := files[file.Path[len("set/"):]]; !ok || file.Size != size || file.Version != 1 {
			t.Errorf("the listing has %+v", file)
		}
	}
	if ns := scene.Describe(t, c, "tiles"); len(listed) != 2000 || ns.Head != 1 || ns.Files != 2000 {
		t.Fatalf("%d files are listed, and the namespace is %+v", len(listed), ns)
	}
	files.wantAt(t, cluster, "varve://tiles/set/")

	// The last commit is killed as soon as it is acknowledged.
	scene.Put(t, c, "tiles/last", scene.Content("last", 3*mib))
	cluster.Kill(cluster.Names()...)
	cluster.Restart(cluster.Names()...)
	scene.AwaitServing(t, c, "tiles")
	files.wantAt(t, cluster, "varve://tiles/set/")
	scene.WantFile(t, c, "tiles/last", scene.Content("last", 3*mib))
	cluster.Varve("verify", "varve://tiles@v1").OK(t)
	if version := scene.Put(t, c, "tiles/after", scene.Content("after", 3*mib)); version != 3 {
		t.Errorf("the first commit after the crash made version %d, not 3", version)
	}
}

// It runs alone, since it takes 6 GiB of disk.
func TestA2GiBFilePassesThroughWithNoProcessOver1GiB(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	wantModest := func(who string, peak int64) {
		t.Helper()
		t.Logf("%s peaked at %d MiB", who, peak/mib)
		// The race detector's own memory is several times the program's.
		if peak <= 0 || peak >= gib && !harness.Race() {
			t.Errorf("%s peaked at %d MiB", who, peak/mib)
		}
	}
	// One gateway takes it all, which is the worst case for its memory.
	gateway := "--endpoint=" + cluster.Node("n1").Endpoint
	cluster.Varve("ns", "create", "models").OK(t)
	local := scene.LocalFile(t, "checkpoint", 2*gib)
	want := hashOfFile(t, local)
	wantModest("put", cluster.Varve(gateway, "put", local, "varve://models/checkpoint").OK(t).PeakBytes)
	must(t, os.Remove(local))

	wantModest("get", cluster.Varve(gateway, "get", "varve://models/checkpoint", local).OK(t).PeakBytes)
	if hashOfFile(t, local) != want {
		t.Error("get gave other bytes")
	}
	must(t, os.Remove(local))

	sum := sha256.New()
	wantModest("cat", cluster.Run(harness.Command{Args: []string{gateway, "cat", "varve://models/checkpoint"}, Stdout: sum}).OK(t).PeakBytes)
	if fmt.Sprintf("%x", sum.Sum(nil)) != want {
		t.Error("cat gave other bytes")
	}

	// From a pipe, nobody knows the size in advance.
	piped := harness.Command{Args: []string{gateway, "put", "-", "varve://models/piped"}, Stdin: io.LimitReader(scene.Seeded("piped"), 2*gib)}
	wantModest("put from a pipe", cluster.Run(piped).OK(t).PeakBytes)
	var verified struct{ Bytes int64 }
	result := cluster.Varve(gateway, "verify", "varve://models/piped")
	if result.JSON(t, &verified); verified.Bytes != 2*gib {
		t.Errorf("the piped file has %d bytes", verified.Bytes)
	}
	wantModest("verify", result.PeakBytes)
	for _, name := range cluster.Names() {
		wantModest("node "+name, cluster.PeakBytes(name))
	}
}
