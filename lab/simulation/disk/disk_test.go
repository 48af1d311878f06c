package disk_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/lab/simulation/disk"
)

const losses = 300

func instant(disk.Op, string, int64, []byte) {}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func do(err error) { must(0, err) }

func syncFolder(d *disk.Disk, path string) { do(must(d.OpenDir(path)).Sync()) }

// saved returns a file whose bytes and name are both synced.
func saved(d *disk.Disk, path string, data []byte) vfs.File {
	f := must(d.Create(path, ""))
	must(f.Write(data))
	do(f.Sync())
	syncFolder(d, d.PathDir(path))
	return f
}

func read(d *disk.Disk, path string) []byte { return must(io.ReadAll(must(d.Open(path)))) }

func names(d *disk.Disk, folder string) string {
	return strings.Join(slices.Sorted(slices.Values(must(d.List(folder)))), " ")
}

// outcomes returns all that `look` sees after many losses of power, each after `before` has run on a new disk.
func outcomes(before func(*disk.Disk), look func(*disk.Disk) string) []string {
	var seen []string
	for seed := range uint64(losses) {
		d := disk.New(instant)
		before(d)
		d.LosePower(rand.New(rand.NewPCG(seed, 0)))
		seen = append(seen, look(d))
	}
	slices.Sort(seen)
	return slices.Compact(seen)
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("the outcomes were %q, want %q", got, want)
	}
}

func TestAFileReadsBackWhatWasWrittenWhereverItWas(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 0)), disk.New(instant)
	f := saved(d, "/f", nil)
	var want []byte
	for range 500 {
		offset, data := random.IntN(len(want)+5000), bytes.Repeat([]byte{byte(random.IntN(3))}, 1+random.IntN(9000))
		want = append(want, make([]byte, max(0, offset+len(data)-len(want)))...)
		copy(want[offset:], data)
		must(f.WriteAt(data, int64(offset)))
		if random.IntN(10) == 0 {
			do(f.Sync())
			d.LosePower(random)
		}
		if !bytes.Equal(read(d, "/f"), want) {
			t.Fatalf("the file differs after %d bytes at %d", len(data), offset)
		}
	}
}

func TestALossOfPowerKeepsSyncedBytesAndDropsOrTearsTheRest(t *testing.T) {
	old, fresh := bytes.Repeat([]byte("o"), 5000), bytes.Repeat([]byte("n"), 6000)
	expect(t, outcomes(func(d *disk.Disk) { must(saved(d, "/f", old).Write(fresh)) }, func(d *disk.Disk) string {
		switch rest, kept := bytes.CutPrefix(read(d, "/f"), old); {
		case !kept:
			return "synced bytes are lost"
		case len(rest) == 0:
			return "dropped"
		case bytes.HasPrefix(fresh, rest):
			return "cut short"
		}
		return "holes"
	}), "cut short", "dropped", "holes")
}

func TestAnOverwriteIsUndoneOrTorn(t *testing.T) {
	expect(t, outcomes(func(d *disk.Disk) { must(saved(d, "/f", []byte("ooo")).WriteAt([]byte("nn"), 1)) },
		func(d *disk.Disk) string { return string(read(d, "/f")) }), "onn", "ono", "ooo")
}

func TestSyncingAFileDoesNotSaveItsName(t *testing.T) {
	expect(t, outcomes(func(d *disk.Disk) { do(must(d.Create("/f", "")).Sync()) }, func(d *disk.Disk) string { return names(d, "/") }), "", "f")
}

func TestAFoldersChangesAreKeptInOrderAndARenameWhole(t *testing.T) {
	expect(t, outcomes(func(d *disk.Disk) {
		do(d.MkdirAll("/to", 0o700))
		saved(d, "/a", nil)
		do(d.Rename("/a", "/to/b"))
		must(d.Create("/to/c", ""))
	}, func(d *disk.Disk) string { return names(d, "/") + "|" + names(d, "/to") }), "a to|", "to|b", "to|b c")
}

func TestASyncDoesNotCoverWhatIsWrittenWhileItAnswers(t *testing.T) {
	var f vfs.File
	d := disk.New(func(op disk.Op, _ string, _ int64, _ []byte) {
		if op == disk.Synced && f != nil {
			must(f.Write([]byte("late")))
		}
	})
	f = saved(d, "/f", nil)
	do(f.Sync())
	if d.LosePower(rand.New(rand.NewPCG(1, 0))) != 1 {
		t.Error("the late write counted as synced")
	}
}

func TestAnImageAndItsDiskGoSeparateWays(t *testing.T) {
	d := disk.New(instant)
	f := saved(d, "/f", bytes.Repeat([]byte("a"), 8192))
	must(f.WriteAt([]byte("b"), 0))
	image := d.Image()
	must(f.WriteAt(bytes.Repeat([]byte("c"), 8192), 0))
	image.LosePower(rand.New(rand.NewPCG(1, 0)))
	if got := string(read(image, "/f")); got != "b"+strings.Repeat("a", 8191) {
		t.Errorf("the image begins with %q and ends with %q", got[:2], got[len(got)-1:])
	}
}
