package tables

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// jammedFS can refuse the tables that flushes or compactions make, and can cut every table short.
type jammedFS struct {
	*disktest.FS
	noFlush, noCompaction, cut atomic.Bool
}

func (j *jammedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == writeBackCategory && j.noFlush.Load() || category == "pebble-compaction" && j.noCompaction.Load() {
		return nil, syscall.ENOSPC
	}
	return j.FS.Create(name, category)
}

func (j *jammedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := j.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return cutFile{f, j}, nil
}

type cutFile struct {
	vfs.File
	fs *jammedFS
}

func (f cutFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.cut.Load() {
		return 0, io.EOF
	}
	return f.File.ReadAt(p, offset)
}

// waitsIn reports whether a goroutine that this test has started is in the named function.
func waitsIn(function string) bool {
	dump := make([]byte, maxDumpBytes)
	stacks := strings.Split(string(dump[:runtime.Stack(dump, true)]), "\n\n")
	child := " in goroutine " + strings.Fields(stacks[0])[1] + "\n"
	for _, stack := range stacks {
		if strings.Contains(stack, child) && strings.Contains(stack, function) {
			return true
		}
	}
	return false
}

func commitRow(db *DB, group uint64, bytes int) error {
	b := db.Batch(group)
	defer b.Close()
	b.Put([]byte("a"), &consensuspb.Entry{Data: make([]byte, bytes)})
	b.Put([]byte("z"), row(""))
	return b.Commit()
}

func importRow(db *DB) error {
	im := db.Import(1)
	defer im.Close()
	return errors.Join(im.Put([]byte("a"), row("imported")), im.Commit(context.Background()))
}

// A waiter is a call that waits for a write-back, in the named function.
type waiter struct {
	in   string
	call func(*DB) error
}

func waiters() map[string]waiter {
	return map[string]waiter{
		"an import": {"(*writer).flush", importRow},
		"a flush":   {"(*writer).flush", func(db *DB) error { return db.Flush(context.Background()) }},
		"a commit with all memtables full": {"(*writer).awaitRoom", func(db *DB) (err error) {
			for i := 0; err == nil; i++ {
				b := db.Batch(1)
				b.PutValue(name(i), make([]byte, 4<<20))
				err = b.Commit()
				b.Close()
			}
			return err
		}},
	}
}

// wantClosed checks that the waiter fails, that Pebble closes, and that the disk has what was flushed and no more.
func wantClosed(t *testing.T, db *DB, fs *jammedFS, waited <-chan error) {
	t.Helper()
	if err := db.Close(); errors.Is(err, errAbandoned) {
		t.Fatal(err)
	}
	if <-waited == nil {
		t.Fatal("the call was believed")
	}
	for _, disk := range []vfs.FS{fs.PowerLoss(0, 0), fs.MemFS} {
		after := open(t, Options{FS: disk})
		wantRows(t, after, 1, "a=flushed")
		must(t, after.Scrub(func(int64) error { return nil }))
	}
}

func openJammed(t *testing.T) (*DB, *jammedFS) {
	fs := &jammedFS{FS: disktest.New()}
	db := open(t, Options{FS: fs, Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	put(t, db, 1, "a=flushed")
	must(t, db.Flush(t.Context()))
	return db, fs
}

func TestCallsThatWaitForAFlushEndWhenTheTablesFailOrClose(t *testing.T) {
	for name, w := range waiters() {
		for ending, end := range map[string]func(*DB, *jammedFS){
			"they close on a full disk": nil,
			"they are damaged":          func(db *DB, _ *jammedFS) { db.disk.fail(ErrDamaged) },
			"the manifest takes no write": func(_ *DB, fs *jammedFS) {
				fs.SetHook(func(op disktest.Op, path string) error {
					if op == disktest.Write && strings.Contains(path, "MANIFEST") {
						return syscall.EIO
					}
					return nil
				})
				fs.noFlush.Store(false)
			},
		} {
			t.Run(name+" when "+ending, func(t *testing.T) {
				db, fs := openJammed(t)
				fs.noFlush.Store(true)
				put(t, db, 1, "a=unflushed")
				waited := make(chan error, 1)
				go func() { waited <- w.call(db) }()
				eventually(t, "it waits in "+w.in, func() bool { return db.Full() && waitsIn(w.in) })
				if end != nil {
					end(db, fs)
					// A node waits for its handlers before it closes the tables, so the failure alone must do.
					eventually(t, "the call ends", func() bool { return len(waited) > 0 })
				}
				wantClosed(t, db, fs, waited)
			})
		}
	}
}

// An excise waits for no write-back, so a full disk keeps nobody from being rid of a damaged group.
func TestDamagedGroupIsErasedWhileAWriteBackIsStuck(t *testing.T) {
	db, fs := openJammed(t)
	fs.noFlush.Store(true)
	put(t, db, 1, "b=unflushed")
	put(t, db, 2, "a=kept")
	flushed := make(chan error, 1)
	go func() { flushed <- db.Flush(context.Background()) }()
	eventually(t, "the disk is reported full", db.Full)
	db.disk.damagedGroups.Store(uint64(1), time.Now())
	must(t, db.Erase(1))
	fs.noFlush.Store(false)
	must(t, <-flushed)
	for _, tables := range []*DB{db, open(t, Options{FS: fs.PowerLoss(0, 0)})} {
		wantRows(t, tables, 1, "")
		wantRows(t, tables, 2, "a=kept")
	}
}

func TestFlushesWaitForCompactionsButNotOnceTheTablesHaveFailed(t *testing.T) {
	db, fs := openJammed(t)
	fs.noCompaction.Store(true)
	waited := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			err = errors.Join(commitRow(db, 2, 1), db.Flush(context.Background()))
		}
		waited <- err
	}()
	eventually(t, "a flush is held back", func() bool {
		return db.pebble.Metrics().Levels[0].Sublevels >= maxSublevels && waitsIn("(*DB).Flush") && waitsIn("awaitCompactions")
	})
	if depth := db.pebble.Metrics().Levels[0].Sublevels; depth > maxSublevels {
		t.Errorf("level 0 is %d deep", depth)
	}
	db.disk.fail(ErrDamaged)
	wantClosed(t, db, fs, waited)
}

// Each read of a damaged table is made to take a while, so a large entry would hold the tables for minutes.
func TestAReaderThatHasFailedReadsNoMore(t *testing.T) {
	for name, read := range map[string]func(*Reader){
		"Get":  func(r *Reader) { r.Get([]byte("a"), row("")) },
		"Scan": func(r *Reader) { r.ScanPrefix([]byte("a")).Close() },
		"Last": func(r *Reader) { r.Last(nil, []byte("b")).Close() },
		"Seek": func(r *Reader) { c := r.Scan(nil, []byte("b")); c.Seek([]byte("a")); c.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db, fs := openJammed(t)
				db.groupOf(1).forget()
				synctest.Wait()
				fs.cut.Store(true)
				b, view := db.Batch(1), db.View(1)
				go func() {
					defer b.Close()
					defer view.Close()
					for range 200 {
						read(&b.Reader)
						read(view)
					}
					if b.Err() == nil || view.Err() == nil {
						t.Errorf("the batch says %v, and the view %v", b.Err(), view.Err())
					}
				}()
				defer time.Sleep(5 * time.Minute) // Abandoned tables end slowly.
				if err := db.Close(); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestTablesThatAreAbandonedSayWhoIsInside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		db := open(t, Options{FS: vfs.NewMem(), Log: slog.New(slog.NewTextHandler(&log, nil))})
		put(t, db, 1, "a=1")
		must(t, db.Flush(t.Context()))
		leaked, release := db.View(1), make(chan struct{})
		go func() { _ = db.Scrub(func(int64) error { <-release; return context.Canceled }) }()
		synctest.Wait()
		_ = db.Close()
		if said := log.String(); !strings.Contains(said, "views_and_batches=1") || !strings.Contains(said, "(*DB).scrubTable") {
			t.Errorf("the log says %s", said)
		}
		close(release)
		leaked.Close()
		time.Sleep(time.Minute) // The old tables end slowly.
	})
}
