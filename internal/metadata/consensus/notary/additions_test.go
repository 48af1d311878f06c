package notary

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/twin"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// countedDisk adds up the bytes that are written.
type countedDisk struct {
	vfs.FS
	bytes atomic.Int64
}

type countedFile struct {
	vfs.File
	disk *countedDisk
}

func (d *countedDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(path, category, options...)
	return countedFile{f, d}, err
}

func (f countedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.bytes.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (n quietNotary) noteGroups(t testing.TB, count uint64) {
	notes := &consensuspb.Notes{}
	for group := range count {
		notes.Notes = append(notes.Notes, &consensuspb.Note{Group: 100 + group, Term: 1, LastTerm: 1, LastIndex: 1 << 20, Sets: make([]byte, 100)})
	}
	if _, err := n.take(notes, func(transport.Message, error) {}); err != nil {
		t.Fatal(err)
	}
	n.work()
}

func TestANoteCostsAsLittleBesideTenThousandIdleGroupsAsAlone(t *testing.T) {
	const notes = 3000
	bytesBeside := func(idle uint64) int64 {
		disk := &countedDisk{FS: vfs.NewMem()}
		n := startQuietNotary(disk, false)
		n.noteGroups(t, idle)
		for index := range uint64(2 * notes) {
			if index == notes {
				disk.bytes.Store(0)
			}
			_, err := n.tell(1 + index)
			must(t, err)
		}
		restarted := startQuietNotary(disk.FS, true)
		if has, _ := restarted.tell(0); has.LastIndex != 2*notes || len(restarted.noted) != int(idle)+1 {
			t.Errorf("after a restart it has %v, and %d notes", has, len(restarted.noted))
		}
		return disk.bytes.Load() / notes
	}
	if alone, beside := bytesBeside(0), bytesBeside(10_000); alone > 2*4096 || beside > alone*11/10 {
		t.Errorf("a note writes %d bytes alone, and %d beside idle groups", alone, beside)
	}
}

func TestANoteWaitsForOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = time.Millisecond
		disk := disktest.New()
		n := startQuietNotary(disk, false)
		disk.SetHook(func(op disktest.Op, _ string) error {
			if op == disktest.Sync {
				time.Sleep(sync)
			}
			return nil
		})
		began := time.Now()
		if _, err := n.tell(5); err != nil || time.Since(began) != sync {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
		for file := range 2 {
			image := disk.PowerLoss(0, 0)
			must(t, image.Remove(fmt.Sprint("/notes-", file)))
			if has, err := startQuietNotary(image, true).tell(0); err != nil || has.LastIndex != 5 {
				t.Errorf("without file %d it has %v: %v", file, has, err)
			}
		}
	})
}

// A build of level 2 reads the files as twin.Files does.
func TestBelowLevel3EachFilesRecordHasAllThatWasConfirmed(t *testing.T) {
	disk := vfs.NewMem()
	n := startQuietNotaryAt(2, disk, false)
	for index := range uint64(5) {
		_, err := n.tell(1 + index)
		must(t, err)
	}
	files := twin.Files{FS: disk, Stem: "/notes"}
	for _, path := range files.Paths() {
		saved := &consensuspb.Notes{}
		body, err := files.Read(path)
		if errors.Join(err, saved.UnmarshalVT(body)) != nil || len(saved.Notes) != 1 || saved.Notes[0].LastIndex != 5 {
			t.Errorf("%s has %v: %v", path, saved, err)
		}
	}
}

func TestANotaryThatHasLostAnAdditionDoesNotAnswerFromAnEarlierNote(t *testing.T) {
	disk := vfs.NewMem()
	n := startQuietNotary(disk, false)
	_, err := n.tell(5)
	must(t, err)
	n = startQuietNotary(disk, true)
	_, err = n.tell(6)
	must(t, err)
	n.file.Seal()
	for file := range 2 {
		f, err := disk.OpenReadWrite(fmt.Sprint("/notes-", file), vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.WriteAt([]byte("rot"), 4096+20)
		must(t, errors.Join(err, f.Close()))
	}
	// The first start writes only one file.
	Open(n.config).save()
	for range 2 {
		if has, err := startQuietNotary(disk, true).tell(0); err != nil || has.LastTerm != CannotTell {
			t.Errorf("it had confirmed entry 6, and answers %v: %v", has, err)
		}
	}
}

func BenchmarkANoteBesideIdleGroups(b *testing.B) {
	for _, level := range []uint32{2, 3} {
		for _, idle := range []uint64{200, 10_000} {
			b.Run(fmt.Sprint("level=", level, "/idle=", idle), func(b *testing.B) {
				disk := &countedDisk{FS: vfs.Default}
				n := quietNotary{Open(quietConfig(level, disk, b.TempDir(), false))}
				defer n.file.Close()
				n.noteGroups(b, idle)
				disk.bytes.Store(0)
				for index := uint64(1); b.Loop(); index++ {
					if _, err := n.tell(index); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(disk.bytes.Load())/float64(b.N), "written-B/op")
			})
		}
	}
}
