package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

const (
	timeout = 30 * time.Second
	small   = 40_000
	large   = 1<<20 + 12_345
)

// rig is a store on one node and a client on another.
type rig struct {
	t      testing.TB
	config Config
	store  *Store
	net    *transport.Net // the client's
	client *Client
	to     transport.Peer
}

func newRig(t testing.TB, fs vfs.FS) *rig {
	return openRig(t, Config{FS: fs, Dir: "/node/store"})
}

func openRig(t testing.TB, c Config) *rig {
	t.Helper()
	c.Log = slog.New(slog.DiscardHandler)
	c.TidyEvery = cmp.Or(c.TidyEvery, time.Hour) // records stay where they are, unless a test asks
	s, err := Open(c)
	must(t, err)
	mesh := transporttest.New(t, 2)
	s.Serve(mesh.Net(1))
	t.Cleanup(func() { _ = s.Close() })
	return &rig{t: t, config: c, store: s, net: mesh.Net(2), client: NewClient(mesh.Net(2)), to: mesh.Net(1).Self()}
}

func (r *rig) restart() *rig {
	r.t.Helper()
	must(r.t, r.store.Close())
	return openRig(r.t, r.config)
}

// restartCold leaves nothing of the index in memory, although a start reads all of it to add up the shards.
func (r *rig) restartCold() *rig {
	r.t.Helper()
	r = r.restart()
	eventually(r.t, "the shards are added up", r.store.disk.holdings.counted.Load)
	release := r.store.index.cache.Reserve(indexCacheBytes)
	release()
	return r
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantCode(t testing.TB, err error, code string) {
	t.Helper()
	if !errs.Is(err, code) {
		t.Fatalf("got %v (code %q), want %s", err, errs.Code(err), code)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func nameOf(serial int) block.ShardName {
	return block.ShardName{Namespace: uint64(serial%200) * 0x9e3779b97f4a7c15, Lease: 3, Writer: 5, Serial: uint64(serial)}
}

func content(serial, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(serial))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

func (r *rig) start(serial int, data []byte) <-chan error {
	done := make(chan error, 1)
	r.client.Start(context.Background(), r.to, nameOf(serial), data, timeout, func(err error) { done <- err })
	return done
}

func (r *rig) put(serial, size int) error { return <-r.start(serial, content(serial, size)) }

// get fails the test if it is given wrong bytes.
func (r *rig) get(serial int, whole []byte, offset, length int) error {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	got := make([]byte, length)
	err := r.client.Get(ctx, r.to, nameOf(serial), int64(offset), got)
	if err == nil && (offset+length > len(whole) || !bytes.Equal(got, whole[offset:offset+length])) {
		r.t.Errorf("shard %d gave wrong bytes for %d at %d", serial, length, offset)
	}
	return err
}

func (r *rig) read(serial, size int) error {
	r.t.Helper()
	return r.get(serial, content(serial, size), 0, size)
}

func (r *rig) list(dir string) []string {
	names, err := r.config.FS.List(r.store.disk.path(dir))
	must(r.t, err)
	return names
}

// locate returns the file that holds a shard, and where in it the record and the shard's bytes begin.
func (r *rig) locate(serial int) (path string, record, data int) {
	r.t.Helper()
	p, found, err := r.store.lookUp(nameOf(serial))
	if err != nil || !found {
		r.t.Fatalf("shard %d is not in the index: %v", serial, err)
	}
	path, record = r.store.disk.segmentPath(p.at.segment), int(p.at.offset)
	if p.kind == kindFile {
		path, record = r.store.disk.largePath(nameOf(serial)), 0
	}
	return path, record, record + headerBytes + sumsBytes(p.size)
}

// edit replaces a file by what change makes of its bytes.
func (r *rig) edit(path string, change func([]byte) []byte) {
	r.t.Helper()
	data := change(r.bytesOf(path))
	file, err := r.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	must(r.t, err)
	_, err = file.Write(data)
	must(r.t, err)
	must(r.t, file.Close())
}

func (r *rig) bytesOf(path string) []byte {
	r.t.Helper()
	file, err := r.config.FS.Open(path)
	must(r.t, err)
	var data bytes.Buffer
	_, err = data.ReadFrom(file)
	must(r.t, err)
	must(r.t, file.Close())
	return data.Bytes()
}

func (r *rig) flip(path string, offset int) {
	r.t.Helper()
	r.edit(path, func(b []byte) []byte {
		b[offset] ^= 0x10
		return b
	})
}

// hold stops matching operations until release is called. reached is closed when the first has come.
func hold(t testing.TB, fs *faultFS, verb, inPath string) (reached <-chan struct{}, release func()) {
	came, gate := make(chan struct{}), make(chan struct{})
	arrive := sync.OnceFunc(func() { close(came) })
	release = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(release)
	fs.before(func(o op) error {
		if o.is(verb, inPath) {
			arrive()
			<-gate
		}
		return nil
	})
	return came, release
}

func failing(verb, inPath string, err error) func(op) error {
	return func(o op) error {
		if o.is(verb, inPath) {
			return err
		}
		return nil
	}
}

func bothSizes(t *testing.T, test func(t *testing.T, size int)) {
	t.Run("small", func(t *testing.T) { test(t, small) })
	t.Run("large", func(t *testing.T) { test(t, large) })
}

func (r *rig) lacks(name block.ShardName) (bool, error) {
	q := r.store.verifier()
	defer q.close()
	return r.store.lacks(q, name)
}

// flushAndForget leaves the index's rows in Pebble's files alone.
func (x *index) flushAndForget() error {
	x.editing.Lock()
	err := x.saveLocked(nil)
	x.recent.trim(0)
	x.editing.Unlock()
	return errors.Join(err, x.db.Flush())
}

// startCopy gives the appender a copy of a record, as the tidier would.
func (r *rig) startCopy(serial int, p place) chan error {
	done, body, e := make(chan error, 1), content(serial, p.size), p.entry(nameOf(serial))
	e.from = p.at
	records := endedRecord(e.header, seedOf(e.name).sums(body), body)
	r.store.appender.add(&parcel{entries: []entry{e}, records: records, life: Enduring, done: func(err error) { done <- err }})
	return done
}

func endedRecord(h header, sums, data []byte) []byte {
	return slices.Concat(h.append(nil, position{}), sums, data, make([]byte, endBytes))
}
