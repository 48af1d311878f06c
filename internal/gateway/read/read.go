// Package read answers what clients ask of a namespace: a file's bytes, listings, history and differences.
//
// A download is of one version of one file, and no byte is sent before it is verified (send.go). One that is too large to be
// fetched at once holds its version, so that it is not collected meanwhile. Only a read's first query may be refused for a queue.
package read

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A download within these can be fetched at once, and so needs no hold on its version. A slow reader then keeps all of it in memory, so
// those of over alwaysAtOnceBytes do that only while the gateway has room set aside for them.
const (
	atOnceBytes       = 2 * block.MaxBytes
	alwaysAtOnceBytes = 2 * AheadBytes
	atOnceBlocks      = 16
)

const holdTimeout = 2 * time.Second

// Reader answers what clients ask of namespaces.
type Reader struct {
	namespaces *bind.Namespaces
	meta       *route.Client
	packs      *packs.Packs
	limits     *admit.Limits
	records    *admit.Records
	cache      *caches
	glimpses   *semaphore.Weighted
}

// New returns a gateway's reader.
func New(namespaces *bind.Namespaces, meta *route.Client, stores *packs.Packs, limits *admit.Limits, records *admit.Records) *Reader {
	return &Reader{namespaces: namespaces, meta: meta, packs: stores, limits: limits, records: records, cache: newCaches(limits), glimpses: semaphore.NewWeighted(maxGlimpses)}
}

// Address is a range of a file.
type Address struct {
	Namespace, Ref, Path string
	Range
	// Etag, if set, is what the file's must be.
	Etag string
	// Detail is for the S3 door.
	Detail pb.Detail
	// written is the file's version, if this is a second look at one that was found at the head.
	written uint64
}

// Download is a range of a file at one version. It must be closed.
type Download struct {
	File *varvepb.File
	// At is the version that is being read.
	At             uint64
	Offset, Length uint64

	rd      *Reader
	ns      *clusterpb.Namespace
	flow    admission.Flow
	address Address
	first   *pb.Located
	// branch is set if the ref names one. It has no version to hold, or to go on at.
	branch bool
	// atOnce is set if all of it may be fetched ahead of its reader.
	atOnce bool
	// mayCache is set on a busy gateway, and whole once all of a small file's bytes are at hand. Those and File may then be shared.
	mayCache bool
	whole    []byte
	// unhold lets go of what keeps the file from being collected.
	unhold func()
	failed bool
	// sends is set if its bytes are wanted, and glimpse if they may have been fetched ahead of its answer.
	sends   bool
	glimpse *glimpse
}

// Peek finds a file, for a caller that will not read it.
func (rd *Reader) Peek(ctx context.Context, a Address) (*Download, error) {
	d, err := rd.begin(ctx, a)
	if err != nil {
		return nil, err
	}
	return d, d.find(ctx, a.Ref, nil)
}

func (rd *Reader) begin(ctx context.Context, a Address) (*Download, error) {
	ns, err := rd.namespaces.Lookup(ctx, a.Namespace)
	if err != nil {
		return nil, err
	}
	return &Download{rd: rd, ns: ns, flow: admit.FlowOf(ctx, ns), address: a, unhold: func() {}}, nil
}

func (d *Download) findToSend(ctx context.Context) error {
	d.sends = true
	busy := d.rd.cache.enter()
	defer d.rd.cache.leave()
	if busy && d.address.Etag == "" {
		return d.findCached(ctx)
	}
	return d.find(ctx, d.address.Ref, nil)
}

// find takes the cached file, which may be nil, if the ref still has it.
func (d *Download) find(ctx context.Context, ref string, known *cached) error {
	a := &d.address
	file := &pb.Locate{Path: a.Path, Etag: a.Etag, Offset: a.Offset, Length: a.Length, FromEnd: a.FromEnd, Detail: a.Detail}
	if a.Detail == pb.Detail_DETAIL_PART {
		return d.findPart(ctx, file)
	}
	if known != nil {
		file.KnownVersion = known.found.File.Version
	}
	if d.sends && d.first == nil && d.glimpse == nil {
		d.startGlimpse(ctx, file)
	}
	found, branch, err := d.locate(ctx, ref, file)
	if a.written != 0 && hasExpired(err) {
		if atHead, _, headErr := d.locate(ctx, "", file); !isGone(headErr) && (headErr != nil || atHead.File.Version == a.written) {
			found, err = atHead, headErr
		}
	}
	if found.GetUnchanged() {
		d.takeCached(known, found.At)
	} else if err == nil {
		d.take(found, branch)
	}
	return err
}

func (d *Download) locate(ctx context.Context, ref string, file *pb.Locate) (found *pb.Located, branch bool, err error) {
	err = d.rd.admitted(d.flow, func() (err error) {
		found, branch, err = d.rd.namespaces.Locate(ctx, d.ns, ref, file)
		return err
	})
	return found, branch, err
}

func (d *Download) take(found *pb.Located, branch bool) {
	d.first, d.branch = found, branch
	d.File, d.At, d.Offset, d.Length = found.File, found.At, found.Offset, found.Length
}

// Open finds a file. No byte of it is read until Send. If it is more than can be fetched at once, its
// version is held for as long as the reader takes (rule 6).
func (rd *Reader) Open(ctx context.Context, a Address) (*Download, error) {
	d, err := rd.begin(ctx, a)
	if err == nil {
		err = d.findToSend(ctx)
	}
	if err != nil && d != nil {
		d.glimpse.end()
	}
	if err != nil || d.whole != nil {
		return d, err
	}
	d.atOnce = d.takeRoomForAll()
	if d.atOnce {
		return d, nil
	}
	if names.IsTransaction(a.Ref) {
		d.unhold = rd.namespaces.KeepAlive(ctx, d.ns, a.Ref, func(error) {})
		return d, nil
	}
	if !d.first.Expires || d.branch {
		return d, nil
	}
	holdCtx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	// The head is held as the log finds it, since the version that was just read may have expired already.
	h, err := rd.namespaces.Hold(holdCtx, d.ns, pb.Transaction_KIND_READ_ONLY, a.Ref)
	if err != nil {
		// A group that cannot hold a version is, as a rule, one that cannot expire it either.
		return d, nil
	}
	d.unhold = func() {
		if d.failed {
			h.Leave() // The client may resume through another gateway.
		}
		h.Release()
	}
	if h.Base != d.At {
		if err := d.find(ctx, names.VersionRef(h.Base), nil); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

func (d *Download) takeRoomForAll() bool {
	placed := d.first.PlacesOffset // A slow disk may have ended the page early.
	for _, place := range d.first.Places {
		placed += uint64(place.Block.Size)
	}
	switch {
	case len(d.first.Places) > atOnceBlocks || d.Length > atOnceBytes || d.Length > 0 && placed < d.Offset+d.Length:
		return false
	case d.Length <= alwaysAtOnceBytes:
		return true
	case !d.rd.limits.Unheld.TryAcquire(int64(d.Length)):
		return false
	}
	d.unhold = sync.OnceFunc(func() { d.rd.limits.Unheld.Release(int64(d.Length)) })
	return true
}

// Close ends the download's hold, if it has one.
func (d *Download) Close() {
	d.glimpse.end()
	d.unhold()
}

func locate(ref, path, etag string, r Range) *pb.Query {
	return &pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Etag: etag, Offset: r.Offset, Length: r.Length, FromEnd: r.FromEnd}}}
}

// again asks for more of the same file. In a transaction it may have been overwritten, which its etag shows.
func (d *Download) again(r Range) *pb.Query {
	ref := d.address.Ref
	if !names.IsTransaction(ref) && !d.branch && !d.first.OnlyFolder {
		ref = names.VersionRef(d.At)
	}
	query := locate(ref, d.File.Path, d.File.Etag, r)
	if d.address.Detail == pb.Detail_DETAIL_PART {
		query.GetLocate().Detail = pb.Detail_DETAIL_PART
	}
	return query
}

func (d *Download) followsHead() bool { return d.address.Ref == "" || d.address.written != 0 }

func hasExpired(err error) bool {
	return errs.Is(err, errs.NotFound) && !errs.From(err, errs.Unavailable).StaleRequest
}

func isGone(err error) bool { return errs.Is(err, errs.NotFound) || errs.Is(err, errs.Conflict) }

// askAgain goes on at the head if the version has expired, and the head still has the very file.
func (d *Download) askAgain(query *pb.Query, ask func(*pb.Query) (*pb.Answer, error)) (*pb.Answer, error) {
	answer, err := ask(query)
	if !d.followsHead() || !hasExpired(err) {
		return answer, err
	}
	atHead, headErr := ask(&pb.Query{Op: query.Op})
	if isGone(headErr) || headErr == nil && atHead.Located.File.Version != d.File.Version {
		return answer, err
	}
	return atHead, headErr
}

// overtaken explains a failure to find again what was found. To a reader of the head, that is no "not found".
func (d *Download) overtaken(err error) error {
	if d.address.Ref == "" && hasExpired(err) {
		return errs.New(errs.Unavailable, "%q was overwritten, and its version expired, while it was being read; read it again", d.File.Path)
	}
	return err
}

// piece is the part of one block that a download covers.
type piece struct {
	place         *blockpb.Place
	fileOffset    uint64
	offset, bytes int
}

// eachPiece visits the download's blocks in order, asking for more places as it goes.
func (d *Download) eachPiece(ctx context.Context, visit func(piece) error) error {
	next, end := d.Offset, d.Offset+d.Length
	for found := d.first; ; {
		start := found.PlacesOffset
		for _, place := range found.Places {
			blockEnd := start + uint64(place.Block.Size)
			if err := visit(piece{place, next, int(next - start), int(min(blockEnd, end) - next)}); err != nil {
				return err
			}
			start, next = blockEnd, blockEnd
		}
		if next >= end {
			return nil
		}
		answer, err := d.askAgain(d.again(Range{Offset: next, Length: end - next}), func(query *pb.Query) (*pb.Answer, error) {
			return d.rd.namespaces.Ask(ctx, d.ns, query)
		})
		if err != nil {
			return d.overtaken(err)
		}
		found = answer.Located
	}
}

// read fills data with a piece. The place may be out of date, so before it calls a block damaged it looks
// it up again, freshly (rule 6). If the block still lies there, a pack that it lay in before may have it too.
func (d *Download) read(ctx context.Context, p piece, data []byte) error {
	began := time.Now()
	var err error
	if !d.takeGlimpse(p, data) {
		err = d.rd.packs.Read(ctx, d.ns.Id, p.place, p.offset, data)
	}
	d.rd.records.Stages.Note(stages.ReadFetch, time.Since(began))
	if err == nil || ctx.Err() != nil {
		return err
	}
	query := d.again(Range{Offset: p.fileOffset, Length: 1})
	query.GetLocate().PreviousCopies = true
	askLeader := func(query *pb.Query) (*pb.Answer, error) {
		answer, _, err := d.rd.meta.Query(ctx, d.ns, query)
		return answer, err
	}
	answer, lookupErr := d.askAgain(query, askLeader)
	if found := answer.GetLocated(); lookupErr == nil && len(found.PreviousCopies) > 0 && proto.Equal(found.Places[0], p.place) {
		for _, place := range found.PreviousCopies {
			previousCopyErr := d.rd.packs.Read(ctx, d.ns.Id, place, p.offset, data)
			if previousCopyErr == nil || ctx.Err() != nil {
				return previousCopyErr
			}
			if !errs.Is(previousCopyErr, errs.Damaged) {
				err = previousCopyErr // The block may come back.
			}
		}
		// They may have ended meanwhile, since the block has moved on.
		answer, lookupErr = d.askAgain(d.again(Range{Offset: p.fileOffset, Length: 1}), askLeader)
	}
	cause := errs.From(err, errs.Unavailable)
	switch {
	case isGone(lookupErr):
		return d.overtaken(d.rd.namespaces.CheckSuccessor(ctx, d.ns, lookupErr))
	case lookupErr != nil:
		cause = errs.New(errs.Unavailable, "%s; and %s", cause.Message, errs.From(lookupErr, errs.Unavailable).Message)
	case !proto.Equal(answer.Located.Places[0], p.place):
		p.place = answer.Located.Places[0]
		return d.read(ctx, p, data)
	}
	failure := errs.New(cause.Code, "cannot read %q: %s", d.File.Path, cause.Message)
	failure.Paths = []*varvepb.PathVersion{{Path: d.File.Path, Version: d.File.Version}}
	return failure
}
