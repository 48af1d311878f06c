package admin

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A store may have a million shards, and the question whether it can stop is then about eight million others. So a page of packs is first
// screened at little cost for each name. That only leaves out the packs that plainly have a margin. The rest are judged as any are.

// pagesAhead are screened beside the oldest page of a namespace that is not yet judged.
const pagesAhead = 3

type screenedPage struct {
	done chan struct{}
	held *pb.Held
	err  error
}

// screenedPages yields the pages of what the nodes hold, in order and without the packs that plainly have a margin. It ends after the
// last, or with an error. The leader lists the next pages while the stores are asked about the earlier ones.
func (r removal) screenedPages(ctx context.Context, ns *clusterpb.Namespace, from []byte) iter.Seq2[*pb.Held, error] {
	return func(yield func(*pb.Held, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var working sync.WaitGroup
		defer working.Wait()
		defer cancel()
		pages := make(chan *screenedPage, pagesAhead)
		working.Go(func() {
			for more := true; more; {
				page := r.beginPage(ctx, ns, from, &working)
				from, more = page.held.GetNext(), len(page.held.GetNext()) > 0
				select {
				case pages <- page:
				case <-ctx.Done():
					return
				}
			}
		})
		for more := true; more; {
			select {
			case page := <-pages:
				<-page.done
				more = yield(page.held, page.err) && page.err == nil && len(page.held.Next) > 0
			case <-ctx.Done():
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

// beginPage returns once the page is listed.
func (r removal) beginPage(ctx context.Context, ns *clusterpb.Namespace, from []byte, working *sync.WaitGroup) *screenedPage {
	list := &pb.ListHeld{Node: r.nodes[0], MoreNodes: r.nodes[1:], From: from}
	if !r.listedSince.IsZero() {
		list.Limit, list.Compact = blocks.MaxHeldPerPage, true
	}
	answer, _, err := r.meta.Query(ctx, ns, &pb.Query{Op: &pb.Query_ListHeld{ListHeld: list}})
	page := &screenedPage{done: make(chan struct{}), err: err}
	if err != nil {
		close(page.done)
		return page
	}
	page.held = answer.Held
	working.Go(func() {
		defer close(page.done)
		doubted, err := r.screen(ctx, ns.Id, page.held.Compact)
		page.held.Packs, page.err = append(page.held.Packs, doubted...), err
	})
	return page
}

// screenedDisk is one disk's part in a page.
type screenedDisk struct {
	peer transport.Peer
	// away says that none of its shards counts: it is ruled out, or has not answered.
	away bool
	// names are the shards that it is asked about, and lacking those that it has not.
	names   []byte
	lacking map[block.ShardName]bool
}

type screening struct {
	removal
	group uint64
	disks map[transport.Peer]*screenedDisk
}

// screen returns those packs of a compact page that may have no margin without the nodes.
func (r removal) screen(ctx context.Context, group uint64, page []byte) (doubted []*blockpb.Pack, err error) {
	r.unread = true
	s := &screening{removal: r, group: group, disks: map[transport.Peer]*screenedDisk{}}
	allHaveMargin := true
	err = blocks.ParseCompact(page, func(pack *blockpb.Pack) {
		missing := s.enlist(pack)
		allHaveMargin = allHaveMargin && missing < pack.Scheme.Parity
	})
	if err != nil {
		return nil, err
	}
	allAreThere := s.askDisks(ctx)
	if allHaveMargin && allAreThere {
		return nil, nil
	}
	err = blocks.ParseCompact(page, func(pack *blockpb.Pack) {
		if s.countMissing(pack) >= int(pack.Scheme.Parity) {
			doubted = append(doubted, pack.CloneVT())
		}
	})
	return doubted, err
}

func (s *screening) diskOf(shard *blockpb.Shard) *screenedDisk {
	peer := transport.Peer{Node: shard.Node, Incarnation: shard.Incarnation}
	disk := s.disks[peer]
	if disk == nil {
		disk = &screenedDisk{peer: peer, away: s.ruledOut(&blockpb.Shard{Node: shard.Node, Incarnation: shard.Incarnation})}
		s.disks[peer] = disk
	}
	return disk
}

// enlist adds a pack's shards to their disks' questions, and counts those that need none.
func (s *screening) enlist(pack *blockpb.Pack) (missing uint32) {
	for _, shard := range pack.Shards {
		disk := s.diskOf(shard)
		if disk.away || shard.Faulty {
			missing++
		} else {
			disk.names = block.NameOf(s.group, pack, shard).Append(disk.names)
		}
	}
	return missing
}

// askDisks reports whether each has said that it has all its shards. Silence is not presence.
func (s *screening) askDisks(ctx context.Context) (allAreThere bool) {
	var asked []*screenedDisk
	var calls sync.WaitGroup
	for _, disk := range s.disks {
		if len(disk.names) == 0 {
			continue
		}
		asked = append(asked, disk)
		calls.Go(func() {
			lacking, err := s.unsound(ctx, disk.peer, &reading{names: disk.names})
			disk.away, disk.lacking = err != nil, map[block.ShardName]bool{}
			markAll(disk.lacking, lacking, true)
		})
	}
	calls.Wait()
	return !slices.ContainsFunc(asked, func(disk *screenedDisk) bool { return disk.away || len(disk.lacking) > 0 })
}

func (s *screening) countMissing(pack *blockpb.Pack) int {
	return countFunc(pack.Shards, func(shard *blockpb.Shard) bool {
		disk := s.diskOf(shard)
		return disk.away || shard.Faulty || disk.lacking[block.NameOf(s.group, pack, shard)]
	})
}
