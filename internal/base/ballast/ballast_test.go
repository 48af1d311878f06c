package ballast_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/ballast"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

const mib = 1 << 20

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantHeld(t *testing.T, b *ballast.Ballast, bytes uint64) {
	t.Helper()
	if b.Bytes() != bytes {
		t.Fatalf("%d bytes are held, and not %d", b.Bytes(), bytes)
	}
}

// tornFS writes half of what it is given before it says that it is full.
type tornFS struct{ vfs.FS }

type tornFile struct{ vfs.File }

func (f tornFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return tornFile{file}, err
}

func (f tornFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if err != nil {
		n, _ = f.File.Write(p[:len(p)/2])
	}
	return n, err
}

func TestAWriteOnAFullDiskTakesOnlyThePiecesThatItNeedsEvenAfterARestart(t *testing.T) {
	disk := disktest.Bound(vfs.NewMem(), 64*mib)
	must(t, ballast.New(disk, "ballast").Grow(8*mib, 64*mib))
	disk.Leave(0)
	b := ballast.New(disk, "ballast")
	file, err := b.Behind(tornFS{disk}).Create("rows", vfs.WriteCategoryUnspecified)
	must(t, err)
	rows := make([]byte, 3*mib)
	rand.Read(rows)
	n, err := file.Write(bytes.Clone(rows))
	must(t, err)
	wantHeld(t, b, 5*mib)
	reader, err := disk.Open("rows")
	must(t, err)
	if got, _ := io.ReadAll(reader); n != len(rows) || !bytes.Equal(got, rows) {
		t.Fatalf("it says that %d bytes are written, and the file has %d, or others", n, len(got))
	}
	if _, err := file.WriteAt(make([]byte, 6*mib), 3*mib); !errs.NoRoom(err) {
		t.Fatalf("a write of more than is held gives %v", err)
	}
}

func TestASyncThatFindsNoRoomIsNotRepeated(t *testing.T) {
	hooked, syncs := disktest.New(), 0
	disk := disktest.Bound(hooked, 64*mib)
	b := ballast.New(disk, "ballast")
	must(t, b.Grow(8*mib, 64*mib))
	file, err := b.Behind(disk).Create("log", vfs.WriteCategoryUnspecified)
	must(t, err)
	hooked.SetHook(func(op disktest.Op, _ string) error {
		if op != disktest.Sync {
			return nil
		}
		syncs++
		return syscall.ENOSPC
	})
	if err := file.SyncData(); !errs.NoRoom(err) || syncs != 1 {
		t.Fatalf("%d syncs gave %v", syncs, err)
	}
	wantHeld(t, b, 7*mib)
}

func TestBallastTakesOnlySpareRoomAndFollowsWhatIsWanted(t *testing.T) {
	disk := disktest.Bound(vfs.NewMem(), 64*mib)
	b := ballast.New(disk, "ballast")
	must(t, b.Grow(8*mib, 3*mib))
	wantHeld(t, b, 3*mib)
	must(t, b.Grow(8*mib, 64*mib))
	b.Shrink(5*mib + 1)
	wantHeld(t, b, 6*mib)
	if usage, _ := disk.GetDiskUsage(""); usage.UsedBytes != 6*mib {
		t.Fatalf("the disk has %d bytes in use", usage.UsedBytes)
	}
	must(t, disk.RemoveAll("ballast"))
	must(t, b.Grow(8*mib, 0))
	wantHeld(t, b, 0)
}

func TestRoomThatIsNotReallyAllocatedIsNotCounted(t *testing.T) {
	files := vfs.NewMem()
	must(t, ballast.New(disktest.Bound(files, 64*mib), "ballast").Grow(8*mib, 64*mib))
	copied := ballast.New(files, "ballast")
	if err := copied.Grow(8*mib, 64*mib); !errors.Is(err, ballast.ErrUnsupported) {
		t.Fatal(err)
	}
	wantHeld(t, copied, 0)
	if names, _ := files.List("ballast"); len(names) > 0 {
		t.Fatalf("%q are left", names)
	}
}

func TestARealDiskHoldsThePieces(t *testing.T) {
	dir := t.TempDir()
	err := ballast.New(vfs.Default, dir).Grow(2*mib, 64*mib)
	if errors.Is(err, ballast.ErrUnsupported) {
		t.Skip(err)
	}
	must(t, err)
	again := ballast.New(vfs.Default, dir)
	must(t, again.Grow(0, 0))
	if again.Bytes() < 2*mib {
		t.Fatalf("%d bytes are found", again.Bytes())
	}
}
