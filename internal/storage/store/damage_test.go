package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestAFlippedBitSpoilsItsPieceAndNoOther(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		must(t, r.put(1, size))
		data := content(1, size)
		path, record, start := r.locate(1)
		for _, inSecondPiece := range []int{start + pieceBytes, start + 2*pieceBytes - 1, record + headerBytes + sumBytes} {
			r.flip(path, inSecondPiece)
			wantCode(t, r.read(1, size), errs.Damaged)
			wantCode(t, r.get(1, data, pieceBytes+100, 1), errs.Damaged)
			must(t, r.get(1, data, 0, pieceBytes))
			must(t, r.get(1, data, 2*pieceBytes, size-2*pieceBytes))
			r.flip(path, inSecondPiece)
		}
		r.flip(path, start+size-1)
		wantCode(t, r.read(1, size), errs.Damaged)
	})
}

func TestACutFileIsDamagedBeyondTheCut(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		must(t, r.put(1, size))
		path, _, start := r.locate(1)
		r.edit(path, func(b []byte) []byte { return b[:start+size-1] })
		wantCode(t, r.read(1, size), errs.Damaged)
		must(t, r.get(1, content(1, size), 0, pieceBytes))
		r.edit(path, func([]byte) []byte { return nil })
		wantCode(t, r.read(1, size), errs.Damaged)
	})
}

func TestBytesInTheWrongPlaceAreCaughtEvenWithTheirSums(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, r.put(1, large))
	must(t, r.put(2, large))
	one, _, start := r.locate(1)
	two, _, _ := r.locate(2)
	r.edit(two, func([]byte) []byte { return r.bytesOf(one) })
	wantCode(t, r.read(2, large), errs.Damaged)
	r.edit(one, func(b []byte) []byte {
		copy(b[headerBytes:][:sumBytes], b[headerBytes+sumBytes:])
		copy(b[start:][:pieceBytes], b[start+pieceBytes:])
		return b
	})
	wantCode(t, r.read(1, large), errs.Damaged)
}

func TestADamagedRecordHidesNoneAfterIt(t *testing.T) {
	t.Parallel()
	for _, offset := range []int{0, 4, 7, 20, headerBytes - 1, headerBytes, headerBytes + 500} {
		r := newRig(t, newFaultFS())
		for serial := range 4 {
			must(t, r.put(serial, small))
		}
		path, record, _ := r.locate(1)
		r.flip(path, record+offset)
		r = r.restart()
		if offset < headerBytes {
			wantCode(t, r.read(1, small), errs.NotFound)
		} else {
			wantCode(t, r.read(1, small), errs.Damaged)
			must(t, r.get(1, content(1, small), pieceBytes, pieceBytes))
		}
		for _, serial := range []int{0, 2, 3} {
			must(t, r.read(serial, small))
		}
	}
}

func TestATornTailIsDroppedAndWritingGoesOn(t *testing.T) {
	t.Parallel()
	for _, keep := range []int{1, headerBytes, headerBytes + small} {
		for _, zeros := range []int{0, 1 << 16} {
			r := newRig(t, newFaultFS())
			must(t, r.put(0, small))
			must(t, r.put(1, small))
			path, record, _ := r.locate(1)
			r.edit(path, func(b []byte) []byte { return slices.Concat(b[:record+keep], make([]byte, zeros)) })
			r = r.restart()
			wantCode(t, r.read(1, small), errs.NotFound)
			must(t, r.put(2, small))
			r = r.restart()
			must(t, r.read(0, small))
			must(t, r.read(2, small))
		}
	}
}

func TestRecordsInsideAShardAreNotTakenForRecords(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, r.put(0, 100))
	path, _, _ := r.locate(0)
	must(t, <-r.start(1, r.bytesOf(path)[:1000]))
	must(t, r.put(2, 100))
	_, record, _ := r.locate(1)
	r.flip(path, 0)
	r.flip(path, record)
	r = r.restart()
	wantCode(t, r.read(0, 100), errs.NotFound)
	must(t, r.read(2, 100))
}

func TestALargeShardOutlivesItsRecordInTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	must(t, r.put(1, large))
	segments, listErr := r.store.disk.listSegments()
	must(t, listErr)
	segment := r.store.disk.segmentPath(segments[0])
	r.flip(segment, 0)
	r = r.restart()
	wantCode(t, <-r.start(1, content(2, large+1)), errs.Conflict)
	wantCode(t, <-r.start(1, content(2, small)), errs.Conflict)
	must(t, r.read(1, large))

	r.edit(segment, func([]byte) []byte { return nil }) // which leaves no sign of damage
	r = r.restart()
	must(t, r.read(1, large))
	wantCode(t, <-r.start(1, content(2, large+1)), errs.Conflict)
	must(t, r.read(1, large))
}

// indexedShards fill several blocks of a table, of which a start reads only the first.
const indexedShards = 500

// flushed returns a store whose shards can be found only through a table of the index, and that table's path.
func flushed(t *testing.T, fs *faultFS) (*rig, string) {
	r := newRig(t, fs)
	var results []<-chan error
	for serial := range indexedShards {
		results = append(results, r.start(serial, content(serial, 100)))
	}
	for _, result := range results {
		must(t, <-result)
	}
	must(t, r.store.index.flushAndForget())
	names := r.list(indexDir)
	table := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	return r, r.store.disk.path(indexDir, names[table])
}

// unavailable returns the indexed shards that cannot be read, and accepts no other reason.
func (r *rig) unavailable() (serials []int) {
	r.t.Helper()
	for serial := range indexedShards {
		if err := r.read(serial, 100); err != nil {
			wantCode(r.t, err, errs.Unavailable)
			serials = append(serials, serial)
		}
	}
	return serials
}

func (r *rig) wantWholeIndex() {
	r.t.Helper()
	if serials := r.unavailable(); len(serials) > 0 {
		r.t.Fatalf("shards %v cannot be read", serials)
	}
	must(r.t, r.put(indexedShards, 100))
}

func TestAnIndexThatCannotBeReadNeverSaysNotFoundOrOverwrites(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r, _ := flushed(t, fs)
	r = r.restartCold()
	fs.before(failing("read", indexDir, syscall.EIO))
	serials := r.unavailable()
	if len(serials) == 0 {
		t.Fatal("no lookup went to the disk")
	}
	wantCode(t, r.put(serials[0], 10), errs.Unavailable)
	fs.before(nil)
	r.wantWholeIndex()
}

func TestADamagedIndexIsRebuiltFromTheLog(t *testing.T) {
	t.Parallel()
	for what, damage := range map[string]func(r *rig, table string){
		"a flipped row":   func(r *rig, table string) { r.flip(table, 700) },
		"a cut table":     func(r *rig, table string) { r.edit(table, func(b []byte) []byte { return b[:100] }) },
		"a missing table": func(r *rig, table string) { must(t, r.config.FS.Remove(table)) },
		"no index":        func(r *rig, _ string) { must(t, r.config.FS.RemoveAll(r.store.disk.path(indexDir))) },
	} {
		t.Run(what, func(t *testing.T) {
			r, table := flushed(t, newFaultFS())
			must(t, r.store.Close())
			damage(r, table)
			r.restart().wantWholeIndex()
		})
	}
}

func TestDamageThatALookupFindsIsMendedAtTheNextStart(t *testing.T) {
	t.Parallel()
	r, table := flushed(t, newFaultFS())
	must(t, r.store.Close())
	r.flip(table, 10_000)
	r = r.restart()
	if len(r.unavailable()) == 0 {
		t.Fatal("no lookup met the damage")
	}
	wantCode(t, r.store.Err(), errs.Unavailable)
	r.restart().wantWholeIndex()
}

// Such a file reads as damaged, and a roll call finds it present. So unless it is listed, nobody has it repaired or erased.
func TestALargeShardThatHasLostItsRecordIsStillListedAndScrubbed(t *testing.T) {
	t.Parallel()
	losses := map[string]func(r *rig, segment string){
		"flipped": func(r *rig, segment string) { r.flip(segment, 20) },
		"emptied": func(r *rig, segment string) { r.edit(segment, func([]byte) []byte { return nil }) },
	}
	damages := map[string]func(r *rig, file string){
		"its header": func(r *rig, file string) { r.flip(file, 20) },
		"its bytes":  func(r *rig, file string) { r.flip(file, large/2) },
		"all of it":  func(r *rig, file string) { r.edit(file, func([]byte) []byte { return nil }) },
	}
	for how, lose := range losses {
		for what, damage := range damages {
			t.Run(how+", "+what, func(t *testing.T) {
				r := newRig(t, newFaultFS())
				must(t, r.put(0, small))
				must(t, r.store.index.flushAndForget())
				r = r.restart()
				must(t, r.put(1, large))
				segments, err := r.store.disk.listSegments()
				must(t, err)
				lose(r, r.store.disk.segmentPath(slices.Max(segments)))
				damage(r, r.store.disk.largePath(nameOf(1)))
				r = r.restart()
				if listed, err := r.store.List(nameOf(1), 1); err != nil || len(listed) != 1 {
					t.Fatalf("the store lists %v and %v", listed, err)
				}
				r.scrubPass()
				r.wantFaults(1)
				if what == "its header" {
					must(t, r.read(1, large))
				}
			})
		}
	}
}

// blindFS cannot tell the length of one file.
type blindFS struct {
	vfs.FS
	path string
}

func (f blindFS) Stat(path string) (vfs.FileInfo, error) {
	if path == f.path {
		return nil, syscall.EIO
	}
	return f.FS.Stat(path)
}

func TestALargeShardThatCannotBeLookedAtDuringAStartIsReportedAndStaysSound(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(1, large))
	segments, err := r.store.disk.listSegments()
	must(t, err)
	r.flip(r.store.disk.segmentPath(segments[0]), 20)
	fs.before(failing("open", nameOf(1).String(), syscall.EIO))
	r.config.FS = blindFS{fs, r.store.disk.largePath(nameOf(1))}
	r = r.restart()
	fs.before(nil)
	r.wantFaults(1)
	must(t, r.read(1, large))
}
