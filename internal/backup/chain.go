package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/proto/backuppb"
)

// folder is where a keeper's files lie.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) create() error {
	parent := folder{f.fs, f.fs.PathDir(f.dir)}
	if _, err := f.fs.Stat(parent.dir); err != nil {
		return err // The store's volume may be unmounted.
	}
	return cmp.Or(f.fs.MkdirAll(f.dir, 0o700), parent.sync())
}

func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

const (
	fileNameFormat = "%016x-%d"
	// inherited marks a file of an earlier process, until its end has been written again.
	inherited = -1
)

// part is one file of a chain: a base, or a run of entries with no gap. It ends at its first record that is not sound.
type part struct {
	serial uint64
	bytes  int64
	// trusted is how much of the file is known to be synced. More may be there, from a sync that failed.
	trusted int64
	// lastAt is where its last record begins.
	lastAt int64
	// The header is the last record's, but that a run's `after` is the first's.
	header
}

// add reports whether a record carries on from the last, and if so counts it in.
func (p *part) add(h header, length int) bool {
	switch {
	case p.bytes == 0 && (h.kind == someEntries || h.after == 0):
	case p.bytes > 0 && p.kind == someEntries && h.kind == someEntries && h.after <= p.index && p.index < h.index:
		h.after = p.after
	case p.kind == someRows && h.kind != someEntries && h.after == p.after+1 && h.index == p.index:
	default:
		return false
	}
	p.header, p.lastAt, p.bytes = h, p.bytes, p.bytes+int64(length)
	return true
}

// chain is one namespace's backup on one store. Files are only appended to, and only by the process that made them, until a write fails.
// Each record is synced before the next, so nothing ever follows a torn one. They are removed once a whole base covers them.
type chain struct {
	// owed is the goal of the first leader that this process has heard from, or 0. It needs mu.
	owed uint64

	folder
	group uint64
	// largeBytes is the size from which on it is never read whole under the lock, unless it has shown damage (large.go).
	largeBytes int64
	// size is for the metrics, which do not wait for the lock.
	size atomic.Int64

	mu    sync.Mutex
	parts []*part
	// read says that the parts are as their files were found. Until then they have only their serials.
	read bool
	// skimmed says that some large file has been read only at its ends since the start.
	skimmed bool
	// unread is why some could not be read then, which may pass.
	unread     error
	lastSerial uint64
	// had is the most that it has been said to hold, or that the files of an earlier process show signs of.
	had uint64
	// tail takes more entries, and incoming more rows, unless they are nil.
	tail, incoming *part
	attempt        uint64
	touched        time.Time
}

func (c *chain) path(p *part) string {
	return c.fs.PathJoin(c.dir, fmt.Sprintf(fileNameFormat, c.group, p.serial))
}

// verify reads every file anew. After an error the chain has what could be read, so that a new base can mend it.
func (c *chain) verify() (err error) {
	for _, p := range c.parts {
		was := *p
		err = errors.Join(err, c.scan(p))
		if *p != was {
			c.tail, c.incoming = nil, nil
		}
	}
	if !c.read && len(c.parts) > 0 {
		if err := c.sync(); err != nil {
			return err
		}
	}
	c.read, c.unread = true, err
	return err
}

func (c *chain) scan(p *part) error {
	*p = part{serial: p.serial, trusted: p.trusted}
	file, err := c.fs.Open(c.path(p))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if !c.read && p.trusted == inherited && c.skim(p, file) {
		return c.inherit(p, file)
	}
	for room := []byte(nil); p.trusted == inherited || p.bytes < p.trusted; {
		h, record, err := readRecord(file, p.bytes, c.group, room)
		if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
		if err != nil || !p.add(h, len(record)) {
			break
		}
		room = record
	}
	if p.trusted == inherited {
		return c.inherit(p, file)
	}
	return nil
}

// whole returns the newest base, and the runs that carry on from it, of those that are known to be on the disk.
func (c *chain) whole() []*part {
	return c.pathThrough(func(p *part) bool { return p.trusted != inherited })
}

// readable is whole for a recovery, which can use what is only in memory too.
func (c *chain) readable() []*part { return c.pathThrough(func(*part) bool { return true }) }

func (c *chain) pathThrough(counts func(*part) bool) (path []*part) {
	for _, p := range c.parts {
		if counts(p) && p.kind == lastRows && (path == nil || p.index > path[0].index) {
			path = []*part{p}
		}
	}
	slices.SortStableFunc(c.parts, func(a, b *part) int { return cmp.Compare(a.after, b.after) })
	for _, p := range c.parts {
		if path != nil && counts(p) && p.kind == someEntries && p.after <= endOf(path) && endOf(path) < p.index {
			path = append(path, p)
		}
	}
	return path
}

func endOf(path []*part) uint64 {
	if len(path) == 0 {
		return 0
	}
	return path[len(path)-1].index
}

func (c *chain) holding(forRecovery bool) *backuppb.Holding {
	holding, path := &backuppb.Holding{Unreadable: c.unread != nil}, c.whole
	if forRecovery {
		path = c.readable
	}
	for i, p := range path() {
		holding.Index, holding.Term = p.index, p.term
		if i == 0 {
			holding.BaseBytes, holding.BaseIndex = p.bytes, p.index
		} else {
			holding.EntryBytes += p.bytes
		}
		if forRecovery {
			holding.Files = append(holding.Files, p.serial)
		}
	}
	c.had = max(c.had, holding.Index)
	holding.Had = c.had
	c.size.Store(holding.BaseBytes + holding.EntryBytes)
	return holding
}

func (c *chain) newPart() *part {
	c.lastSerial++
	c.parts = append(c.parts, &part{serial: c.lastSerial})
	return c.parts[len(c.parts)-1]
}

// addEntries takes a run even after a gap, since a base that closes the gap may be on its way.
func (c *chain) addEntries(h header, record []byte) error {
	if h.index <= endOf(c.whole()) || c.tail != nil && c.tail.after <= h.after && h.index <= c.tail.index {
		return nil
	}
	if c.tail == nil || h.after < c.tail.after || h.after > c.tail.index {
		c.tail = c.newPart()
	}
	err := c.write(c.tail, h, record)
	if err != nil {
		c.tail = nil
		c.remove(func(p *part) bool { return p.bytes == 0 && p.serial == c.lastSerial })
	}
	return err
}

func (c *chain) addRows(h header, record []byte, attempt uint64) error {
	c.touched = time.Now()
	if h.after == 0 {
		c.abandonBase()
		c.incoming, c.attempt, c.tail = c.newPart(), attempt, nil // The old run ends here, so that this base will cover it.
	}
	base := c.incoming
	if base == nil || attempt != c.attempt {
		return errors.New("the base has been given up")
	}
	if err := c.write(base, h, record); err != nil {
		c.abandonBase()
		return err
	}
	if h.kind == lastRows {
		c.incoming, c.unread = nil, nil
		c.remove(func(p *part) bool { return p != base && (p.index <= base.index || p.kind == someRows) })
	}
	return nil
}

func (c *chain) abandonBase() {
	incoming := c.incoming
	c.remove(func(p *part) bool { return p == incoming })
}

// write syncs before it closes the file, since the kernel may forget the failure of a write to a file that nobody has open.
func (c *chain) write(p *part, h header, record []byte) error {
	next := *p
	if !next.add(h, len(record)) {
		return errors.New("the record does not carry on from the last")
	}
	file, err := c.fs.OpenReadWrite(c.path(p), vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, c.create(), c.verify())
	} else if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() != p.bytes {
		return errors.Join(errors.New("a file of the backup has changed on the disk"), err, c.verify())
	}
	_, err = file.WriteAt(record, p.bytes)
	if err == nil {
		err = file.SyncData()
	}
	if err == nil && p.bytes == 0 {
		err = c.sync()
	}
	if err == nil {
		*p, p.trusted = next, next.bytes
	}
	return err
}

// remove leaves a file that will not go for the next start to find.
func (c *chain) remove(doomed func(*part) bool) {
	c.parts = slices.DeleteFunc(c.parts, func(p *part) bool {
		if !doomed(p) {
			return false
		}
		if p == c.tail {
			c.tail = nil
		} else if p == c.incoming {
			c.incoming = nil
		}
		_ = c.fs.Remove(c.path(p))
		return true
	})
}

// fetch returns whole records, of about so many bytes.
func (c *chain) fetch(serial uint64, offset int64, bytes int) (records []byte, err error) {
	i := slices.IndexFunc(c.parts, func(p *part) bool { return p.serial == serial })
	if i < 0 || offset < 0 || !c.read {
		return nil, errors.New("the store has no such part of the backup")
	}
	file, err := c.fs.Open(c.path(c.parts[i]))
	if err != nil {
		return nil, errors.Join(err, c.verify())
	}
	defer file.Close()
	for offset < c.parts[i].bytes && len(records) < bytes {
		_, record, err := readRecord(file, offset, c.group, nil)
		if err != nil {
			return nil, errors.Join(err, c.verify())
		}
		records, offset = append(records, record...), offset+int64(len(record))
	}
	return records, nil
}
