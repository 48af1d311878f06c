package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// One answer has stopTimeout for the stores. The next about the same nodes goes on from there, if it comes within resumeWithin.
	stopTimeout, resumeWithin = 30 * time.Second, 5 * time.Minute
)

// stopProgress is how far the stores were asked about a stop when the time ran out.
type stopProgress struct {
	nodes        []uint32
	began, ended time.Time
	places       sync.Map // a namespace's ID → *stopPlace
}

// stopPlace is where one namespace goes on: at a page, some of whose packs may have been judged.
type stopPlace struct {
	from   []byte
	judged map[blocks.PackName]bool
	done   bool
}

// askStores objects to a stop after which packs could not be read, whatever their rows say. The other stores say which shards they have,
// and read those of the packs that could lose no more.
func (f *Fleet) askStores(ctx context.Context, nodes []uint32, t turnout) (why reasons) {
	m, progress := f.maps.Map(), f.unfinishedStop.Swap(nil)
	if progress == nil || !slices.Equal(progress.nodes, nodes) || time.Since(progress.ended) > resumeWithin {
		progress = &stopProgress{nodes: nodes, began: time.Now()}
	}
	stop := removal{Fleet: f, nodes: nodes, answered: t.answered, failed: t.failed}
	if m.StoresList() {
		stop.listedSince = progress.began
	}
	var needy, unfinished []string
	for _, found := range askAll(ctx, stopTimeout, m, liveNamespaces(m), func(ctx context.Context, ns *clusterpb.Namespace) (int, error) {
		return stop.countStranded(ctx, ns, progress)
	}) {
		needy = appendIf(found.answer > 0, needy, fmt.Sprintf("at least %d of %s", found.answer, found.ns.Name))
		unfinished = appendIf(found.err != nil, unfinished, found.ns.Name)
	}
	if len(needy) == 0 && len(unfinished) > 0 {
		progress.ended = time.Now()
		f.unfinishedStop.Store(progress)
	}
	why.addIfAny("packs would become unreadable, since the other stores lack too many of their shards", needy)
	why.addIfAny("the stores have yet to be asked about all their packs; ask this gateway again to go on", unfinished)
	return why
}

// countStranded stops at the first packs that read now, and would not without the nodes.
func (r removal) countStranded(ctx context.Context, ns *clusterpb.Namespace, progress *stopProgress) (int, error) {
	known, _ := progress.places.LoadOrStore(ns.Id, &stopPlace{judged: map[blocks.PackName]bool{}})
	place := known.(*stopPlace)
	if place.done {
		return 0, nil
	}
	for page, err := range r.screenedPages(ctx, ns, place.from) {
		if err != nil {
			return 0, err
		}
		stranded, err := r.countStrandedIn(ctx, ns.Id, page, place.judged)
		if err != nil || stranded > 0 {
			return stranded, err
		}
		place.from, place.done = page.Next, len(page.Next) == 0
		clear(place.judged)
	}
	return 0, nil
}

// countStrandedIn notes the packs that it has judged, since to read those of one page may take longer than one answer has.
func (r removal) countStrandedIn(ctx context.Context, group uint64, page *pb.Held, judged map[blocks.PackName]bool) (int, error) {
	needy := func(packs []*blockpb.Pack) []*blockpb.Pack {
		return r.unreadable(ctx, group, r.withoutMargin(ctx, group, packs))
	}
	withAll := removal{Fleet: r.Fleet, answered: r.answered, failed: r.failed}
	all := slices.Concat(page.Packs, previousCopiesOf(page.PreviousCopies, needy(page.PreviousCopies.GetSuccessors())))
	all = filter(all, func(pack *blockpb.Pack) bool { return !judged[blocks.NameOf(pack.Id)] })
	for packs := range slices.Chunk(all, blocks.PacksPerInventoryPage) {
		stranded := withAll.countNotLost(ctx, group, needy(packs))
		if ctx.Err() != nil {
			break
		}
		if stranded > 0 {
			return stranded, nil
		}
		for _, pack := range packs {
			judged[blocks.NameOf(pack.Id)] = true
		}
	}
	return 0, ctx.Err()
}

// withoutMargin returns the packs that could lose no further shard, by what the other stores say that they have.
func (r removal) withoutMargin(ctx context.Context, group uint64, packs []*blockpb.Pack) []*blockpb.Pack {
	r.unread = true
	present := r.present(ctx, group, packs)
	return filter(packs, func(pack *blockpb.Pack) bool {
		return countFunc(pack.Shards, func(shard *blockpb.Shard) bool { return !present[block.NameOf(group, pack, shard)] }) >= int(pack.Scheme.GetParity())
	})
}
