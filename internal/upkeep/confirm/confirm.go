// Package confirm asks the stores about the bytes that a commit names (rule 3): for a gateway before it proposes one, and for a
// namespace's leader while one waits in the log.
//
// The stores read their own shards and check the sums, so no bytes cross the network. What they lack is reported, and so repaired.
package confirm

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// FewBytes, in at most fewPacks, can be read while a client waits, also from one disk that must seek.
	FewBytes = block.MaxBytes
	fewPacks = 128
	// maxLooks bounds how often one page of references is looked up, each time after stores have said that they lack some shards.
	maxLooks = 3
	// maxRemembered bounds the packs that a walk knows it has had read. Beyond that it may have some read twice.
	maxRemembered = 64 << 10
)

// Asker puts the questions. Each method says why the first reference that cannot be read is not to be published.
type Asker struct {
	Meta  *route.Client
	Packs *packs.Packs
	// patient asks the log again, for as long as its context lasts.
	patient      bool
	awaits       bool
	ahead        bool
	silence      time.Duration
	verification *packs.Verification
	// progress is set for the first reading of a commit that waits in the log.
	progress *progress
}

// Into returns an Asker for the checks that a proposal is to rest on. It adds each answer to a verification, and ends each check by
// renewing that.
func (a Asker) Into(verification *packs.Verification) Asker {
	a.verification = verification
	return a
}

func (a Asker) renew(ctx context.Context) (unconfirmed *errs.Error) {
	if a.verification == nil {
		return nil
	}
	if path, renewed := a.Packs.Renew(ctx, a.verification); !renewed {
		return errUnconfirmed(path, false)
	}
	return nil
}

// Awaiting returns an Asker that waits for stores which are alive and busy, for the last question after a long reading.
func (a Asker) Awaiting() Asker {
	a.awaits = true
	return a
}

// ForAtMost returns an Asker that gives up on stores which have been silent for so long, though they are alive.
func (a Asker) ForAtMost(silence time.Duration) Asker {
	a.silence = silence
	return a
}

// Few has the stores read all of some references, unless they are too many to wait for. Then it confirms nothing.
// It also returns the page that the stores were asked about, which says how new that was.
func (a Asker) Few(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences) (page *pb.References, unconfirmed *errs.Error, many bool, err error) {
	w := &walk{Asker: a, ns: ns, byRanges: true, choose: func(page *pb.References) int {
		_, bytes := firstFew(page.Packs)
		many = areMany(page)
		if many {
			page.Packs = nil
		}
		return bytes
	}}
	page, unconfirmed, err = w.page(ctx, asked)
	if unconfirmed == nil && err == nil && !many {
		unconfirmed = a.renew(ctx)
	}
	return page, unconfirmed, many, err
}

// Present asks whether the stores have some references, however many, and has them read the first few.
func (a Asker) Present(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences) (unconfirmed *errs.Error, err error) {
	w := &walk{Asker: a, ns: ns, mayAskAll: true}
	w.choose = func(page *pb.References) (bytes int) {
		if w.pages > 0 {
			return 0
		}
		for _, pack := range page.Packs[:min(len(page.Packs), fewPacks)] {
			bytes += int(pack.Size)
		}
		return min(bytes, FewBytes)
	}
	unconfirmed, err = w.all(ctx, asked.CloneVT())
	if unconfirmed == nil && err == nil {
		unconfirmed = a.renew(ctx)
	}
	return unconfirmed, err
}

// Sound has the stores read all of some references, however long that takes.
func (a Asker) Sound(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences) (unconfirmed *errs.Error, err error) {
	unconfirmed, err = a.soundBeyond(ctx, ns, asked, map[packKey]bool{})
	if unconfirmed == nil && err == nil {
		unconfirmed = a.renew(ctx)
	}
	return unconfirmed, err
}

// soundBeyond is Sound for the packs that have not been read, which it adds to those that have.
func (a Asker) soundBeyond(ctx context.Context, ns *clusterpb.Namespace, asked *pb.ListReferences, read map[packKey]bool) (*errs.Error, error) {
	w := &walk{Asker: a, ns: ns, read: read, choose: func(*pb.References) int { return math.MaxInt }}
	return w.all(ctx, asked.CloneVT())
}

// Whole returns the places in a list of the new packs that some store of theirs no longer confirms, and has the stores read the first few.
// The verification may stay old, if a store falls silent after its answer. The next check then finds that store.
func (a Asker) Whole(ctx context.Context, ns *clusterpb.Namespace, written []*blockpb.Pack) (unconfirmed []int) {
	_, bytes := firstFew(written)
	for i, standing := range a.Packs.ConfirmAgain(ctx, ns.Id, written, bytes) {
		if standing.Whole() {
			a.verification.AddWhole(standing)
		} else {
			unconfirmed = append(unconfirmed, i)
		}
	}
	if len(unconfirmed) == 0 {
		_ = a.renew(ctx)
	}
	return unconfirmed
}

// Readable reports whether some packs that no file names yet can be read, and has the stores read the first few.
func (a Asker) Readable(ctx context.Context, ns *clusterpb.Namespace, held []*blockpb.Pack) bool {
	_, bytes := firstFew(held)
	for _, standing := range a.Packs.ConfirmReadable(ctx, ns.Id, held, bytes) {
		if !standing.Readable() {
			return false
		}
		a.verification.Add(standing, "")
	}
	return a.renew(ctx) == nil
}

func unreadable(s packs.Standing) bool { return !s.Readable() }

func areMany(page *pb.References) bool {
	few, _ := firstFew(page.Packs)
	return page.More || len(page.Jobs) > 0 || few < len(page.Packs)
}

func firstFew(all []*blockpb.Pack) (n, bytes int) {
	for ; n < min(len(all), fewPacks) && bytes+int(all[n].Size) <= FewBytes; n++ {
		bytes += int(all[n].Size)
	}
	return n, bytes
}

// walk goes through references, a page at a time.
type walk struct {
	Asker
	ns *clusterpb.Namespace
	// choose returns how many bytes of a page's first packs the stores are to read.
	choose func(*pb.References) int
	// pages counts those that have been confirmed.
	pages     uint64
	mayAskAll bool
	// byRanges lets a reading of the named blocks alone confirm a page, since nothing is remembered of their packs.
	byRanges bool
	// read, unless nil, has packs that need no second question. A million small files lie in few, and each page names those again.
	read map[packKey]bool
}

type packKey struct{ lease, writer, number uint64 }

func keyOf(p *blockpb.Pack) packKey { return packKey{p.Id.Lease, p.Id.Writer, p.Id.Number} }

// all goes to the last page. Millions of small files take long to look up. So once it has spent as many pages as all the
// namespace's packs would fill, it may ask about those instead, and then goes on only if one of them cannot be read.
func (w *walk) all(ctx context.Context, asked *pb.ListReferences) (*errs.Error, error) {
	for {
		page, unconfirmed, err := w.page(ctx, asked)
		// The pages so far may have taken hours, and are not given up for one query.
		for w.patient && err != nil && pause(ctx) {
			page, unconfirmed, err = w.page(ctx, asked)
		}
		if unconfirmed != nil || err != nil {
			return unconfirmed, err
		}
		if w.mayAskAll && page.More && w.pages >= page.PagesOfAll {
			w.mayAskAll = false
			if unconfirmed, err := w.all(ctx, &pb.ListReferences{Of: pb.ListReferences_OF_ALL}); unconfirmed == nil || err != nil {
				return nil, err
			}
		}
		if !page.More {
			return nil, nil
		}
		asked.Changes, asked.From, asked.FromBlock, asked.FromPack = asked.Changes[page.ChangesDone:], page.From, page.FromBlock, page.FromPack
	}
}

// page tells the log of the shards that stores lack, which has them rebuilt, and then looks again: they may only have
// been collected, after their blocks had moved.
func (w *walk) page(ctx context.Context, asked *pb.ListReferences) (*pb.References, *errs.Error, error) {
	var early *glimpse
	if w.ahead && w.byRanges {
		early = w.startGlimpse(asked)
	}
	for look := 1; ; look++ {
		answer, _, err := w.Meta.Query(ctx, w.ns, &pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}})
		if err != nil {
			return nil, nil, err
		}
		page := answer.References
		if page.Unresolved {
			// The log says not_found, unless the source has come to be in the meantime.
			return page, errs.New(errs.Unavailable, "a version, snapshot or branch that it names was not there when it was asked for; nothing was applied"), nil
		}
		w.dropRead(page)
		readBytes := w.choose(page)
		if look == 1 && early.confirms(page, w.verification) {
			return page, nil, nil
		}
		if w.byRanges && w.Packs.RangesReadInto(w.verification, w.ns.Id, page.Packs, page.Ranges, page.Paths) {
			return page, nil, nil
		}
		var standings []packs.Standing
		switch {
		case w.progress != nil:
			standings = w.readInSteps(ctx, page.Packs)
		case w.patient || w.awaits || w.read != nil:
			standings = w.Packs.AwaitReadable(ctx, w.ns.Id, page.Packs, readBytes, w.silence)
		case w.byRanges:
			standings = w.Packs.ConfirmRanges(ctx, w.ns.Id, page.Packs, page.Ranges, readBytes)
		default:
			standings = w.Packs.ConfirmReadable(ctx, w.ns.Id, page.Packs, readBytes)
		}
		var lacking []block.ShardName
		for i := range standings {
			lacking = append(lacking, standings[i].Lacking(w.ns.Id)...)
			if w.read != nil && standings[i].Readable() {
				w.read[keyOf(page.Packs[i])] = true
			}
		}
		if len(lacking) == 0 || look == maxLooks {
			if i := slices.IndexFunc(standings, unreadable); i >= 0 {
				if !standings[i].Lost() {
					return page, errUnconfirmed(page.Paths[i], false), nil
				}
				unconfirmed, err := w.judgeLost(ctx, asked, page.Packs[i], page.Paths[i])
				return page, unconfirmed, err
			}
			for i := range standings {
				w.verification.Add(standings[i], page.Paths[i])
			}
			w.pages++
			return page, nil, nil
		}
		if _, err := w.Packs.Report(ctx, w.ns.Id, lacking); err != nil {
			return nil, nil, err
		}
	}
}

// judgeLost refuses some references that name a lost pack, of which path is the first. They are not damaged if a previous copy may have
// its blocks, if those have just moved on, or if the damage lies only in other files of the pack.
func (w *walk) judgeLost(ctx context.Context, asked *pb.ListReferences, pack *blockpb.Pack, path string) (*errs.Error, error) {
	asked = asked.CloneVT()
	asked.PreviousCopiesOf = pack.Id
	answer, _, err := w.Meta.Query(ctx, w.ns, &pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}})
	if err != nil {
		return nil, err
	}
	page := answer.References
	for _, s := range w.Packs.ConfirmReadable(ctx, w.ns.Id, page.PreviousCopies, FewBytes) {
		if !s.Gone() {
			return errUnconfirmed(path, false), nil
		}
	}
	stillNamed := slices.ContainsFunc(page.Packs, func(named *blockpb.Pack) bool { return keyOf(named) == keyOf(pack) })
	// A block that fills its pack has no neighbour to blame.
	if len(page.Named) == 0 || page.Named[0].Block.Size == pack.Size {
		return errUnconfirmed(path, stillNamed), nil
	}
	if i := w.Packs.FirstDamaged(ctx, w.ns.Id, pack, page.Named); i >= 0 {
		return errUnconfirmed(page.NamedPaths[i], true), nil
	}
	stranded := blocks.ErrStranded("%q", path)
	stranded.Paths = []*varvepb.PathVersion{{Path: path}}
	return stranded, nil
}

func (w *walk) dropRead(page *pb.References) {
	if len(w.read) > maxRemembered {
		clear(w.read)
	}
	kept := 0
	for i, pack := range page.Packs {
		if !w.read[keyOf(pack)] {
			page.Packs[kept], page.Paths[kept] = pack, page.Paths[i]
			kept++
		}
	}
	page.Packs, page.Paths = page.Packs[:kept], page.Paths[:kept]
}

func errUnconfirmed(path string, lost bool) *errs.Error {
	err := errs.New(errs.Unavailable, "too few of the stores of %q confirm that they have it; nothing was applied", path)
	if lost {
		err = errs.New(errs.Damaged, "%q has lost more than its protection covers; nothing was applied", path)
	}
	err.Paths = []*varvepb.PathVersion{{Path: path}}
	return err
}
