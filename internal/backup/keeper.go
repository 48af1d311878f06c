package backup

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	maxRequests = 256
	// Files are synced one at a time, since a burst would hold up the syncs of commits (journal 250). After longestInTurn a parcel's
	// go itemsAtOnce, and share the file system's commits.
	longestInTurn, itemsAtOnce = 150 * time.Millisecond, 16
	fetchBytes                 = 512 << 10
	// maxVerifiedBytes is what a recovery's question may have read. Damage in a larger backup is found as that is fetched.
	maxVerifiedBytes = 256 << 20
	// A backup may take one part in reserveParts of the disk's reserve, so that it goes on while a full cluster deletes.
	reserveParts = 16
)

// KeeperConfig says where a store keeps backups.
type KeeperConfig struct {
	FS vfs.FS
	// Dir is made if its parent is there.
	Dir          string
	ReserveBytes int64
	// Every is that of SourceConfig. Every file is read once in ScrubEvery.
	Every, ScrubEvery time.Duration
	Net               *transport.Net
	Maps              *cluster.Cache
	Log               *slog.Logger
}

// Keeper is a store's part.
type Keeper struct {
	KeeperConfig
	// requests has a place for each that is under way. Close takes them all.
	requests chan struct{}
	disk     background.Turn
	opening  sync.Mutex
	opened   bool
	// borrowedBytes have been written since the disk last had its whole reserve free.
	borrowedBytes atomic.Int64
	// largeBytes is maxVerifiedBytes, but in tests.
	largeBytes int64

	mu         sync.Mutex
	chains     map[uint64]*chain
	placements placements
}

// Keep answers other nodes from now on. It touches no disk until it is asked something.
func Keep(config KeeperConfig) *Keeper { return keep(config, maxVerifiedBytes) }

func keep(config KeeperConfig, largeBytes int64) *Keeper {
	k := &Keeper{KeeperConfig: config, requests: make(chan struct{}, maxRequests), disk: background.NewTurn(), chains: map[uint64]*chain{}}
	k.largeBytes = largeBytes
	k.handle(kindParcel, k.answerParcel)
	k.handle(kindFetch, k.answerFetch)
	return k
}

// Close returns once no request is at work, or ever will be.
func (k *Keeper) Close() error {
	for range maxRequests {
		k.requests <- struct{}{}
	}
	return nil
}

func (k *Keeper) handle(kind transport.Kind, answer func([]byte) (transport.Message, error)) {
	k.Net.Handle(kind, func(_ transport.Peer, request []byte, reply transport.Reply) {
		if reply == nil {
			return
		}
		select {
		case k.requests <- struct{}{}:
			go func() {
				defer func() { <-k.requests }()
				reply(answer(request))
			}()
		default:
			reply(nil, errs.New(errs.Overloaded, "too many backups wait for the store's disk"))
		}
	})
}

// open finds the files of earlier runs. It is tried until it works.
func (k *Keeper) open() error {
	k.opening.Lock()
	defer k.opening.Unlock()
	if k.opened {
		return nil
	}
	if err := (folder{k.FS, k.Dir}).create(); err != nil {
		return err
	}
	names, err := k.FS.List(k.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var group, serial uint64
		if _, err := fmt.Sscanf(name, fileNameFormat, &group, &serial); err == nil {
			c := k.chain(group)
			c.parts, c.lastSerial = append(c.parts, &part{serial: serial, trusted: inherited}), max(c.lastSerial, serial)
		}
	}
	k.opened = true
	return nil
}

func (k *Keeper) chain(group uint64) *chain {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.chains[group] == nil {
		k.chains[group] = &chain{folder: folder{k.FS, k.Dir}, group: group, largeBytes: k.largeBytes}
	}
	return k.chains[group]
}

func (k *Keeper) allChains() []*chain {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Values(k.chains))
}

// preferred returns the stores that should keep a namespace's backup, and whether this is one.
func (k *Keeper) preferred(m *cluster.Map, group uint64) (stores []*clusterpb.Node, self bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	stores = k.placements.preferred(m, group)
	return stores, slices.ContainsFunc(stores, func(node *clusterpb.Node) bool { return cluster.Peer(node) == k.Net.Self() })
}

// Bytes returns the size of the backups that this store has been asked about since it started.
func (k *Keeper) Bytes() (bytes int64) {
	for _, c := range k.allChains() {
		bytes += c.size.Load()
	}
	return bytes
}

// Bases returns, by group, the entry as of which a recovery would get the rows from this store. It is 0 where a file cannot be read.
func (k *Keeper) Bases() (map[uint64]uint64, error) {
	if err := k.open(); err != nil {
		return nil, err
	}
	bases := map[uint64]uint64{}
	for _, c := range k.allChains() {
		if index, has := c.baseIndex(); has {
			bases[c.group] = index
		}
	}
	return bases, nil
}

func (c *chain) baseIndex() (index uint64, has bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.read || c.unread != nil {
		if err := c.verify(); err != nil {
			return 0, true
		}
	}
	path := c.readable()
	if len(path) == 0 {
		return 0, false
	}
	return path[0].index, true
}

func (k *Keeper) answerParcel(request []byte) (transport.Message, error) {
	defer recycle.Put(request)
	parcel := &backuppb.Parcel{}
	if err := parcel.UnmarshalVTUnsafe(request); err != nil {
		return nil, errs.New(errs.Invalid, "malformed request: %v", err)
	}
	answer, noRoom := &backuppb.Holdings{Holdings: make([]*backuppb.Holding, len(parcel.Items))}, k.takeRoom(parcel)
	var work errgroup.Group
	work.SetLimit(itemsAtOnce)
	hurryAt := time.Now().Add(longestInTurn)
	for i, item := range parcel.Items {
		work.Go(func() (err error) {
			if len(item.Record) > 0 {
				defer k.disk.Take(hurryAt)()
			}
			answer.Holdings[i], err = k.take(item, parcel.Verify, noRoom)
			if err != nil {
				answer.Holdings[i] = &backuppb.Holding{Failure: err.Error(), Full: errs.NoRoom(err)}
			}
			return nil
		})
	}
	return answer, work.Wait()
}

// takeRoom gives backups their share of the reserve, however much of it the log and the tables have used to delete files.
// A disk that cannot tell is tried.
func (k *Keeper) takeRoom(parcel *backuppb.Parcel) error {
	var bytes int64
	for _, item := range parcel.Items {
		bytes += int64(len(item.Record))
	}
	usage, err := k.FS.GetDiskUsage(k.FS.PathDir(k.Dir))
	switch used, share := k.ReserveBytes+bytes-int64(usage.AvailBytes), k.ReserveBytes/reserveParts; {
	case err != nil:
	case used <= share:
		k.borrowedBytes.Store(max(0, min(used, k.borrowedBytes.Load()+bytes)))
	case k.borrowedBytes.Add(bytes) > share:
		k.borrowedBytes.Add(-bytes)
		return syscall.ENOSPC
	}
	return nil
}

func (k *Keeper) take(item *backuppb.Item, verify bool, noRoom error) (*backuppb.Holding, error) {
	if err := k.open(); err != nil {
		return nil, err
	}
	c := k.chain(item.Group)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.read || verify && (c.size.Load() <= c.largeBytes || c.unread != nil) {
		if err := c.verify(); err != nil {
			return nil, err
		}
	}
	// The map is read under the lock. So once a recovery has fenced this node and asked, the old era adds nothing.
	m := k.Maps.Map()
	if len(item.Record) > 0 {
		if err := add(c, item, m.NamespaceByID(item.Group), noRoom); err != nil {
			return nil, err
		}
	}
	holding := c.holding(verify)
	c.owed = cmp.Or(c.owed, item.Goal)
	holding.MayBeOld = c.owed == 0 || holding.Index < c.owed
	_, holding.Preferred = k.preferred(m, item.Group)
	return holding, nil
}

func add(c *chain, item *backuppb.Item, ns *clusterpb.Namespace, noRoom error) error {
	switch h, record, err := firstRecord(item.Record, item.Group); {
	case err != nil:
		return err
	case era.Of(h.index) < ns.GetEra() || ns.GetTombstone() != nil:
		return errors.New("the namespace has been recovered or deleted since that entry")
	case noRoom != nil:
		return noRoom
	case h.kind == someEntries:
		return c.addEntries(h, record)
	default:
		return c.addRows(h, record, item.Attempt)
	}
}

func (k *Keeper) answerFetch(request []byte) (transport.Message, error) {
	fetch := &backuppb.Fetch{}
	if err := cmp.Or(fetch.UnmarshalVT(request), k.open()); err != nil {
		return nil, err
	}
	c := k.chain(fetch.Group)
	c.mu.Lock()
	defer c.mu.Unlock()
	records, err := c.fetch(fetch.File, fetch.Offset, fetchBytes)
	return transport.Raw(records), err
}
