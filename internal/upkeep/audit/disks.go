package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	shardsPerPage = store.PromptShards
	// A quick audit opens only what is missing, which takes no seek.
	shardsPerQuickPage = 2048
	maxSuspects        = 4096
	// A store is asked for a page so often, this far apart, before it counts as silent.
	listAttempts = 3
	listPause    = 300 * time.Millisecond
	listTimeout  = 5 * time.Second
)

// comparison walks the tables of packs and of replacements and the disks side by side. All are in the order of shards' names.
//
// The rows are older than any listing, so a shard that they name was on its disk before it was looked for.
// If it is not there, it may have been collected since: that is a fault only if a newer view still names it.
type comparison struct {
	*server
	report
	group    uint64
	nodes    *cluster.Map
	disks    map[transport.Peer]*disk
	suspects []suspect
	listings sync.WaitGroup
	// quickSince, unless zero, lets the stores go by listings of their folders that are no older.
	quickSince time.Time
}

type suspect struct {
	pack  *blockpb.PackId
	shard *blockpb.Shard
	name  block.ShardName
	what  string
}

// disk is a cursor over what one incarnation of a store holds of the namespace.
type disk struct {
	peer transport.Peer
	page []store.Shard
	// coming has the next page, which is asked for while this one is read.
	coming chan listing
	// ended says that there is no page after this one, and silence why not, if that is not known.
	ended   bool
	silence error
	missing uint64
}

type listing struct {
	shards []store.Shard
	err    error
}

func (s *server) compareDisks(ctx context.Context, group uint64, rows *tables.Reader, r report, quick bool) error {
	c := &comparison{server: s, report: r, group: group, nodes: s.maps.Map(), disks: map[transport.Peer]*disk{}}
	if quick && c.nodes.StoresList() {
		c.quickSince = time.Now()
	} else if quick {
		r.note("every shard was opened, since a quick audit needs `varve upgrade finish`")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.listings.Wait()
	defer cancel()
	// Silent nodes are waited for all at once.
	for _, node := range storesOf(c.nodes, group, rows) {
		c.disk(ctx, cluster.Peer(node))
	}

	packs := rows.ScanPrefix(keyOf(tablePacks))
	defer packs.Close()
	replacements := rows.ScanPrefix(keyOf(tableReplacements))
	defer replacements.Close()
	for slice := new(background.Slice); (packs.Valid() || replacements.Valid()) && ctx.Err() == nil; slice.GiveWay() {
		r.standStill()
		if !replacements.Valid() || packs.Valid() && bytes.Compare(packs.Key()[1:], replacements.Key()[1:]) < 0 {
			c.lookFor(ctx, decode[pb.Pack](packs).Pack, replacementKey(nil))
			packs.Next()
		} else {
			row := &pb.Pack{}
			rows.Get(packKey(decode[blockpb.PackId](replacements)), row)
			c.lookFor(ctx, row.Pack, replacements.Key())
			replacements.Next()
		}
		if len(c.suspects) >= maxSuspects {
			if err := c.confirm(ctx); err != nil {
				return err
			}
		}
	}
	if err := c.confirm(ctx); err != nil {
		return err
	}
	c.finish(ctx)
	return nil
}

// storesOf returns the stores of each cell that a namespace writes to, or has ever had a pack in. Any other that a
// row names is asked when the row comes up.
func storesOf(m *cluster.Map, group uint64, rows *tables.Reader) []*clusterpb.Node {
	cells := slices.Clone(m.CellsOf(group))
	everywhere := len(cells) == 0
	known := rows.ScanPrefix(keyOf(tableStores))
	defer known.Close()
	for ; known.Valid(); known.Next() {
		if store := decode[pb.Store](known); store.Used {
			cells = append(cells, m.Node(store.Node).GetCell())
		}
	}
	return slices.DeleteFunc(slices.Clone(m.Nodes()), func(node *clusterpb.Node) bool {
		return !node.Store || !everywhere && !slices.Contains(cells, node.Cell)
	})
}

func (c *comparison) disk(ctx context.Context, peer transport.Peer) *disk {
	d := c.disks[peer]
	if d == nil {
		d = &disk{peer: peer, coming: make(chan listing, 1)}
		c.disks[peer] = d
		if c.nodes.Node(peer.Node).GetIncarnation() > peer.Incarnation {
			d.ended, d.silence = true, fmt.Errorf("its disk %d has been replaced", peer.Incarnation)
		} else {
			c.askForPage(ctx, d, block.ShardName{Namespace: c.group})
		}
	}
	return d
}

// lookFor takes those of a pack's shards that one replacement brought, or that none did.
func (c *comparison) lookFor(ctx context.Context, pack *blockpb.Pack, replacement []byte) {
	for _, shard := range pack.GetShards() {
		if !bytes.Equal(replacementKey(shard.Replacement), replacement) {
			continue
		}
		name := block.NameOf(c.group, pack, shard)
		c.Shards++
		c.ShardBytes += shardBytes(pack)
		d, what := c.disk(ctx, transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}), ""
		switch held, found := c.seek(ctx, d, name); {
		case !found && d.silence != nil:
		case !found:
			what = "is absent"
		case held.Trashed:
			what = "is in the trash"
		case uint64(held.Bytes) != shardBytes(pack):
			what = fmt.Sprintf("has %d bytes, not %d", held.Bytes, shardBytes(pack))
		default:
			continue
		}
		c.suspects = append(c.suspects, suspect{pack.Id, shard, name, what})
	}
}

// seek moves a disk past a name. No row names what it passes on the way.
func (c *comparison) seek(ctx context.Context, d *disk, name block.ShardName) (held store.Shard, found bool) {
	for len(d.page) > 0 || !d.ended {
		if len(d.page) == 0 {
			c.turnPage(ctx, d)
			continue
		}
		held = d.page[0]
		order := compareNames(held.Name, name)
		if order > 0 {
			break
		}
		d.page = d.page[1:]
		if order == 0 {
			return held, true
		}
		c.GarbageShards++
		c.GarbageBytes += uint64(held.Bytes)
	}
	return store.Shard{}, false
}

func compareNames(a, b block.ShardName) int {
	return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Lease, b.Lease), cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Serial, b.Serial))
}

func (c *comparison) askForPage(ctx context.Context, d *disk, from block.ShardName) {
	c.listings.Go(func() {
		for attempt := 1; ; attempt++ {
			asking, cancel := context.WithTimeout(ctx, listTimeout)
			shards, err := c.list(asking, d.peer, from)
			cancel()
			if err == nil || attempt == listAttempts || ctx.Err() != nil || c.nodes.Node(d.peer.Node).GetDown() {
				d.coming <- listing{shards, err}
				return
			}
			time.Sleep(listPause)
		}
	})
}

func (c *comparison) pageShards() int {
	if c.quickSince.IsZero() {
		return shardsPerPage
	}
	return shardsPerQuickPage
}

func (c *comparison) list(ctx context.Context, on transport.Peer, from block.ShardName) ([]store.Shard, error) {
	if c.quickSince.IsZero() {
		return c.stores.List(ctx, on, from, c.pageShards())
	}
	return c.stores.ListSince(ctx, on, from, c.pageShards(), c.quickSince)
}

func (c *comparison) turnPage(ctx context.Context, d *disk) {
	listed := <-d.coming
	d.page, d.silence = listed.shards, listed.err
	if foreign := slices.IndexFunc(d.page, func(s store.Shard) bool { return s.Name.Namespace != c.group }); foreign >= 0 {
		d.page = d.page[:foreign]
	}
	d.ended = len(d.page) < c.pageShards()
	if !d.ended {
		next := d.page[len(d.page)-1].Name
		next.Serial++
		c.askForPage(ctx, d, next)
	}
}

// confirm makes faults of the suspects that are still named.
func (c *comparison) confirm(ctx context.Context) error {
	if len(c.suspects) == 0 {
		return nil
	}
	rows, err := c.freshView(ctx, c.group)
	if err != nil {
		return err
	}
	defer rows.Close()
	for _, s := range c.suspects {
		row := &pb.Pack{}
		rows.Get(packKey(s.pack), row)
		if !slices.ContainsFunc(row.Pack.GetShards(), func(shard *blockpb.Shard) bool { return block.NameOf(c.group, row.Pack, shard) == s.name }) {
			continue
		}
		c.MissingShards++
		if s.what == "" {
			c.disk(ctx, transport.Peer{Node: s.shard.Node, Incarnation: s.shard.Incarnation}).missing++
		} else {
			c.fault("shard %v on node %s %s", s.name, c.nameOf(s.shard.Node), s.what)
		}
	}
	c.suspects = c.suspects[:0]
	return rows.Err()
}

// finish counts what lies beyond the last pack, and speaks of each silent node once.
func (c *comparison) finish(ctx context.Context) {
	byNode := func(a, b *disk) int {
		return cmp.Or(cmp.Compare(a.peer.Node, b.peer.Node), cmp.Compare(a.peer.Incarnation, b.peer.Incarnation))
	}
	const last = ^uint64(0)
	for _, d := range slices.SortedFunc(maps.Values(c.disks), byNode) {
		c.seek(ctx, d, block.ShardName{Namespace: c.group, Lease: last, Writer: last, Serial: last})
		if d.missing > 0 {
			c.fault("node %s does not answer for %d shards that rows name: %v", c.nameOf(d.peer.Node), d.missing, d.silence)
		} else if d.silence != nil {
			c.note("node %s does not answer, and no row needs it to: %v", c.nameOf(d.peer.Node), d.silence)
		}
	}
	if c.GarbageShards > 0 {
		c.note("%d shards of %d bytes were named by no row: they are uploads under way, or garbage still to be collected", c.GarbageShards, c.GarbageBytes)
	}
}

func (c *comparison) nameOf(node uint32) string {
	return cmp.Or(c.nodes.Node(node).GetName(), fmt.Sprint(node))
}
