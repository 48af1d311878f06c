package confirm

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// glimpse has the stores read what the leader's rows name, while the fresh query is still confirming that. Their word counts only if
// that query then names the very same ranges. It is given after the commit was asked for, as rule 3 wants, and nothing is reported
// or concluded from a store that fails it (journal 381).
type glimpse struct {
	// named is closed once page is set, or will never be. Likewise done, for the rest.
	named, done  chan struct{}
	page         *pb.References
	verification packs.Verification
	sound        bool
}

// Ahead returns an Asker whose Few spends a second query to save a round trip.
func (a Asker) Ahead() Asker {
	a.ahead = true
	return a
}

func (w *walk) startGlimpse(asked *pb.ListReferences) *glimpse {
	g := &glimpse{named: make(chan struct{}), done: make(chan struct{})}
	query := &pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked.CloneVT()}}
	go func() {
		defer close(g.done)
		page := w.Meta.Glimpse(w.ns, query).GetReferences()
		g.page = page
		close(g.named)
		if page != nil && !areMany(page) {
			g.sound = w.Packs.RangesReadInto(&g.verification, w.ns.Id, page.Packs, page.Ranges, page.Paths)
		}
	}()
	return g
}

// confirms reports whether the glimpse, which may be nil, has had a fresh page's ranges read. If so it tells the verification, unless that is nil.
func (g *glimpse) confirms(page *pb.References, verification *packs.Verification) bool {
	if g == nil {
		return false
	}
	select {
	case <-g.named:
	default: // It is later than the answer that it was to be ahead of.
		return false
	}
	samePack := func(a, b *blockpb.Pack) bool { return proto.Equal(a, b) }
	if !slices.EqualFunc(g.page.GetPacks(), page.Packs, samePack) || !slices.Equal(g.page.GetRanges(), page.Ranges) {
		return false
	}
	<-g.done
	if g.sound && verification != nil {
		verification.Join(&g.verification)
	}
	return g.sound
}
