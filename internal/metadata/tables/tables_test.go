package tables

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, o Options) *DB {
	t.Helper()
	if o.Dir == "" {
		o.Dir = "tables"
	}
	db, err := Open(o)
	must(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func row(value string) *consensuspb.Entry { return &consensuspb.Entry{Data: []byte(value)} }

// put takes pairs such as "a=1".
func put(t testing.TB, db *DB, group uint64, pairs ...string) {
	t.Helper()
	b := db.Batch(group)
	defer b.Close()
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=")
		b.Put([]byte(key), row(value))
	}
	must(t, b.Commit())
}

func replace(t *testing.T, db *DB, group uint64, pairs ...string) {
	t.Helper()
	im := db.Import(group)
	defer im.Close()
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=")
		must(t, im.Put([]byte(key), row(value)))
	}
	must(t, im.Commit(t.Context()))
}

func list(r *Reader) string {
	var pairs []string
	c := r.Scan(nil, []byte{endOfKeys})
	defer c.Close()
	for ; c.Valid(); c.Next() {
		var e consensuspb.Entry
		c.Read(&e)
		pairs = append(pairs, fmt.Sprintf("%s=%s", c.Key(), e.Data))
	}
	return strings.Join(pairs, " ")
}

func wantRows(t *testing.T, db *DB, group uint64, want string) {
	t.Helper()
	r := db.View(group)
	defer r.Close()
	if got := list(r); got != want || r.Err() != nil {
		t.Fatalf("group %d has %q, want %q (%v)", group, got, want, r.Err())
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestGroupsAreKeptApart(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	for _, group := range []uint64{1, 2, 3, 1<<64 - 1} {
		put(t, db, group, fmt.Sprint("a=", group), "\xfe=z")
	}
	must(t, db.Erase(2))
	wantRows(t, db, 1, "a=1 \xfe=z")
	wantRows(t, db, 2, "")
	wantRows(t, db, 3, "a=3 \xfe=z")
	if groups, err := db.Groups(); err != nil || !slices.Equal(groups, []uint64{1, 3, 1<<64 - 1}) {
		t.Fatal(groups, err)
	}
}

func TestBatchReadsItsOwnWritesAndViewIgnoresLaterOnes(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	put(t, db, 1, "a=1", "b=1", "c=1", "d=1")
	view, b := db.View(1), db.Batch(1)
	defer view.Close()
	defer b.Close()
	get := func(r *Reader, key string) string {
		var e consensuspb.Entry
		r.Get([]byte(key), &e)
		return string(e.Data)
	}
	before := get(&b.Reader, "a")
	b.Put([]byte("a"), row("2"))
	b.Delete([]byte("b"))
	b.DeleteRange([]byte("c"), []byte("d"))
	if got := before + get(&b.Reader, "a") + get(&b.Reader, "b") + get(&b.Reader, "c") + get(&b.Reader, "d"); got != "121" {
		t.Fatalf("the batch read %q", got)
	}
	must(t, b.Commit())
	wantRows(t, db, 1, "a=2 d=1")
	if got := list(view); got != "a=1 b=1 c=1 d=1" || get(view, "b") != "1" {
		t.Fatalf("the view read %q", got)
	}
}

func TestFailedBatchCommitsNothing(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	b := db.Batch(1)
	defer b.Close()
	b.Put([]byte("a"), row("1"))
	b.Fail(syscall.EIO)
	if b.Commit() == nil {
		t.Fatal("it committed")
	}
	wantRows(t, db, 1, "")
}

func TestWritesOfAnAbandonedBatchCanBeReplayed(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	first, second := db.Batch(1), db.Batch(1)
	defer second.Close()
	first.Put([]byte("a"), row("1"))
	writes := first.Writes()
	first.Close()
	wantRows(t, db, 1, "")
	second.Replay(writes)
	must(t, second.Commit())
	wantRows(t, db, 1, "a=1")
}

func TestPowerLossKeepsWhatWasFlushed(t *testing.T) {
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	put(t, db, 1, "a=1")
	must(t, db.Flush(t.Context()))
	put(t, db, 1, "b=2")
	wantRows(t, open(t, Options{FS: fs.PowerLoss(0, 0)}), 1, "a=1")
}

func TestImportOverUnflushedRowsSurvivesPowerLoss(t *testing.T) {
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	put(t, db, 1, "flushed=old")
	put(t, db, 2, "neighbour=kept")
	must(t, db.Flush(t.Context()))
	put(t, db, 1, "a=old", "z=old")
	// With flushes held up, an ingest that merely joined the queue of memtables would be lost.
	fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && !strings.Contains(path, "import") {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	replace(t, db, 1, "a=new", "b=new")
	after := open(t, Options{FS: fs.PowerLoss(0, 0)})
	wantRows(t, after, 1, "a=new b=new")
	wantRows(t, after, 2, "neighbour=kept")
}

func TestViewKeepsItsRowsWhenAnImportReplacesThem(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	put(t, db, 1, "a=1", "ab=1")
	must(t, db.Flush(t.Context()))
	put(t, db, 1, "c=1")
	view := db.View(1)
	defer view.Close()
	replace(t, db, 1, "b=2")
	wantRows(t, db, 1, "b=2")
	var found string
	for _, key := range []string{"c", "a", "aa", "b", "ab", "", "a"} {
		if view.Get([]byte(key), row("")) {
			found += key + " "
		}
	}
	if got := list(view); got != "a=1 ab=1 c=1" || found != "c a ab a " || view.Err() != nil {
		t.Fatalf("the view lists %q and finds %q: %v", got, found, view.Err())
	}
}

func TestFlushWaitsOutAFullDisk(t *testing.T) {
	for _, fullFor := range []string{".sst", "MANIFEST"} {
		t.Run(fullFor, func(t *testing.T) {
			t.Parallel()
			fs := disktest.New()
			db := open(t, Options{FS: fs})
			put(t, db, 1, "a=1")
			fs.SetHook(func(op disktest.Op, path string) error {
				if strings.Contains(path, fullFor) {
					return disktest.Full(op, path)
				}
				return nil
			})
			flushed := make(chan error, 1)
			go func() { flushed <- db.Flush(context.Background()) }()
			eventually(t, "the disk is reported full", db.Full)
			wantRows(t, db, 1, "a=1")
			fs.SetHook(nil)
			must(t, <-flushed)
			eventually(t, "the disk is no longer reported full", func() bool { return !db.Full() })
			wantRows(t, open(t, Options{FS: fs.PowerLoss(0, 0)}), 1, "a=1")
		})
	}
}

func TestBallastLetsTheTablesOpenOnAFullDisk(t *testing.T) {
	fs := disktest.New()
	db := open(t, Options{FS: fs})
	put(t, db, 1, "a=1")
	must(t, db.Flush(t.Context()))
	must(t, db.Close())
	fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Remove && strings.HasSuffix(path, "ballast") {
			fs.SetHook(nil)
		}
		return disktest.Full(op, path)
	})
	wantRows(t, open(t, Options{FS: fs}), 1, "a=1")
}

func TestFailedSyncEndsTheTablesButNotTheProcess(t *testing.T) {
	for _, failing := range []string{".sst", "MANIFEST"} {
		t.Run(failing, func(t *testing.T) {
			fs := disktest.New()
			var failures atomic.Int32
			db := open(t, Options{FS: fs, Failed: func(error) { failures.Add(1) }})
			put(t, db, 1, "a=1")
			fs.SetHook(func(op disktest.Op, path string) error {
				if op != disktest.Sync || !strings.Contains(path, failing) {
					return nil
				}
				fs.SetHook(nil) // A second try would seem to succeed.
				return syscall.EIO
			})
			for range 2 {
				if db.Flush(t.Context()) == nil {
					t.Fatal("a flush was believed")
				}
			}
			view := db.View(1)
			defer view.Close()
			eventually(t, "the failure is reported", func() bool { return failures.Load() == 1 })
			if view.Err() == nil {
				t.Fatal("a read was believed")
			}
		})
	}
}

func TestClosedTablesRefuseWithoutPanicking(t *testing.T) {
	db := open(t, Options{FS: disktest.New()})
	must(t, db.Close())
	b := db.Batch(1)
	defer b.Close()
	b.Put([]byte("a"), row("1"))
	if list(&b.Reader) != "" || !errs.Is(b.Commit(), errs.Unavailable) {
		t.Fatal(b.Err())
	}
}

func TestALargeGroupThatIsErasedGivesItsSpaceBackThoughNothingElseIsWritten(t *testing.T) {
	t.Parallel()
	const generationBytes = 64 << 10
	db := open(t, Options{Dir: t.TempDir(), MemoryBytes: generationShare * generationBytes})
	var pairs []string
	for i := range 1000 {
		pairs = append(pairs, fmt.Sprintf("%04d=%s", i, strings.Repeat("x", 1000)))
	}
	replace(t, db, 1, pairs...)
	replace(t, db, 2, "a=1")
	must(t, db.Erase(1))
	for deadline := time.Now().Add(time.Minute); db.pebble.Metrics().Total().TablesSize > generationBytes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the tables still have %d bytes", db.pebble.Metrics().Total().TablesSize)
		}
	}
	wantRows(t, db, 2, "a=1")
}
