package read

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const describedBlockBytes = 320

// descriptionBytes is 0 if the first answer had all the file's blocks. Else it goes by their size.
func (d *Download) descriptionBytes() int64 {
	var described uint64
	for _, place := range d.first.Places {
		described += uint64(place.Block.Size)
	}
	if described == 0 || described >= d.Length {
		return 0
	}
	blocks := d.Length / (described / uint64(len(d.first.Places)))
	return int64(min(blocks, namespace.MaxFileBlocks))*describedBlockBytes + int64(min(d.Length, slicesDescribedBytes)/block.SliceBytes)*sliceHashBytes
}

// slicesDescribedBytes of a file have their slices' hashes in a Stat, which adds 8 MiB to it.
const slicesDescribedBytes, sliceHashBytes = 1 << 40, int64(len(block.SliceHash{}))

// Stat describes a file, and where each of its blocks lies.
func (rd *Reader) Stat(ctx context.Context, r *varvepb.StatRequest) (*varvepb.StatResponse, error) {
	d, err := rd.Peek(ctx, Address{Namespace: r.Namespace, Ref: r.Ref, Path: r.Path, Range: Range{Length: math.MaxUint64}})
	if err != nil {
		return nil, err
	}
	if bytes := d.descriptionBytes(); bytes > 0 {
		if err := rd.limits.Descriptions.Take(ctx, d.flow, bytes, admit.MemoryTimeout); err != nil {
			return nil, err
		}
		defer rd.limits.Descriptions.Give(d.flow, bytes)
	}
	stat := &varvepb.StatResponse{File: d.File, At: d.At}
	return stat, d.eachPiece(ctx, func(p piece) error {
		b := &varvepb.Block{
			Sha256:     hex.EncodeToString(p.place.Block.Sha256),
			Size:       uint64(p.place.Block.Size),
			Protection: block.FormatScheme(p.place.Pack.Scheme),
		}
		if block.Sliced(p.place) && p.fileOffset < slicesDescribedBytes {
			b.SliceHashes = p.place.SliceHashes
		}
		for _, shard := range p.place.Pack.Shards {
			b.Nodes = append(b.Nodes, rd.namespaces.NodeName(shard.Node))
		}
		stat.Blocks = append(stat.Blocks, b)
		return nil
	})
}

// List returns one page of a listing.
func (rd *Reader) List(ctx context.Context, r *varvepb.ListRequest) (*varvepb.ListResponse, error) {
	list := &pb.List{Prefix: r.Prefix, Recursive: r.Recursive, From: r.From, Limit: r.Limit, Blocks: r.Blocks, Metadata: r.Metadata, Paths: r.Paths}
	if len(r.Paths) > 0 && (r.Prefix != "" || r.Blocks || r.Metadata) {
		return nil, errs.New(errs.Invalid, "a listing of paths takes no prefix, and gives neither blocks nor metadata")
	}
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Ref: r.Ref, Op: &pb.Query_List{List: list}})
	if err == nil && len(r.Paths) > 0 && len(answer.GetListing().GetState()) == 0 {
		return nil, errs.New(errs.Unavailable, "a replica of %s is too old to look up a list of paths", r.Namespace)
	}
	return answer.GetListing(), err
}

// Log returns one page of commits.
func (rd *Reader) Log(ctx context.Context, r *varvepb.LogRequest) (*varvepb.LogResponse, error) {
	if names.IsTransaction(r.Ref) {
		return nil, errs.New(errs.Invalid, "a transaction has no log until it commits")
	}
	if len(r.Labels) > 0 {
		if err := cmp.Or(names.CheckWantedLabels(r.Labels), rd.namespaces.CheckLevel(level.Three, "a label")); err != nil {
			return nil, err
		}
	}
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Ref: r.Ref, Op: &pb.Query_Log{Log: &pb.Log{Path: r.Path, From: r.From, Limit: r.Limit, Labels: r.Labels}}})
	if answer.GetBranch() {
		return nil, errs.New(errs.Invalid, "a branch has no history of its own: a diff shows what it has changed, and its merge is one commit")
	}
	return answer.GetLog(), err
}

// Diff returns one page of the differences between two versions.
func (rd *Reader) Diff(ctx context.Context, r *varvepb.DiffRequest) (*varvepb.DiffResponse, error) {
	return rd.DiffWithin(ctx, r, "")
}

// DiffWithin is Diff for a caller who may know only of the contested paths under a prefix. Others do not count against their bound.
func (rd *Reader) DiffWithin(ctx context.Context, r *varvepb.DiffRequest, known string) (*varvepb.DiffResponse, error) {
	diff := &pb.Diff{FromRef: r.FromRef, Prefix: r.Prefix, From: r.From, Limit: r.Limit}
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Ref: r.ToRef, Op: &pb.Query_Diff{Diff: diff}})
	page := answer.GetDiff()
	if err == nil && page != nil && r.Contested && (answer.Branch || names.IsTransaction(r.ToRef)) {
		page = page.CloneVT() // Other requests may share the answer.
		page.Contested, page.MoreContested, err = rd.contested(ctx, r.Namespace, r.ToRef, known)
	}
	return page, err
}

// FeedKeys returns one page of the idempotency keys.
func (rd *Reader) FeedKeys(ctx context.Context, r *varvepb.FeedKeysRequest) (*varvepb.UsedKeys, error) {
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_FeedKeys{FeedKeys: r}})
	return cmp.Or(answer.GetUsedKeys(), &varvepb.UsedKeys{}), err
}

// Feed returns one page of versions, with their changes.
func (rd *Reader) Feed(ctx context.Context, r *varvepb.FeedRequest) (*varvepb.FeedResponse, error) {
	if names.IsTransaction(r.SkipTo) {
		return nil, errs.New(errs.Invalid, "a transaction is in no feed until it commits")
	}
	if r.BackedUp || r.WithTickets {
		if err := rd.namespaces.CheckLevel(level.Three, "a mirror that follows"); err != nil {
			return nil, err
		}
	}
	ns, err := rd.namespaces.Lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	answer, err := rd.askAdmitted(ctx, ns, &pb.Query{Op: &pb.Query_Feed{Feed: r}})
	page := cmp.Or(answer.GetFeed(), &varvepb.FeedResponse{})
	if err == nil && r.WithTickets {
		return withTickets(page, answer.Places), nil
	}
	if err == nil && len(answer.Places) > 0 {
		page.FreshBlocks, err = rd.readBlocks(ctx, ns, answer.Places)
	}
	return page, err
}

// ListLost returns one page of the files that have lost more than their protection covers. It takes the unmarked nodes as down.
func (rd *Reader) ListLost(ctx context.Context, r *varvepb.ListLostRequest, unmarked []uint32) (*varvepb.ListLostResponse, error) {
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_ListLost{ListLost: r}, Unmarked: unmarked})
	return answer.GetLost(), err
}

// FindBlocks says which blocks a publish could leave out just now. The stores read them first, so that to upload a file
// again heals it, even of damage that nobody has met yet.
func (rd *Reader) FindBlocks(ctx context.Context, r *varvepb.FindBlocksRequest) (*varvepb.FindBlocksResponse, error) {
	find := &pb.Find{Protection: r.Protection}
	for _, public := range r.Blocks {
		b, err := upload.ParseBlock(public)
		if err != nil {
			return nil, err
		}
		find.Blocks = append(find.Blocks, b)
	}
	ns, err := rd.namespaces.Lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	answer, err := rd.askAdmitted(ctx, ns, &pb.Query{Op: &pb.Query_Find{Find: find}})
	if err != nil {
		return nil, err
	}
	sound := rd.packs.Verify(ctx, ns.Id, answer.Places)
	for i, found := range answer.Found {
		if found {
			answer.Found[i], sound = sound[0], sound[1:]
		}
	}
	return &varvepb.FindBlocksResponse{Found: answer.Found}, nil
}

func (rd *Reader) askByName(ctx context.Context, name string, query *pb.Query) (*pb.Answer, error) {
	ns, err := rd.namespaces.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	return rd.askAdmitted(ctx, ns, query)
}

// ListSnapshots returns one page of a namespace's snapshots, by name.
func (rd *Reader) ListSnapshots(ctx context.Context, r *varvepb.ListSnapshotsRequest) (*varvepb.ListSnapshotsResponse, error) {
	asked := &pb.ListSnapshots{From: r.From, Removed: r.Removed, WithFolders: r.WithFolders}
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_ListSnapshots{ListSnapshots: asked}})
	for _, snapshot := range answer.GetSnapshots().GetSnapshots() {
		if r.Removed && !r.TakesLabels && len(snapshot.Labels) > 0 { // Only mirrors ask for the removed ones.
			return nil, namespace.ErrWouldDropLabels(snapshot.Name)
		}
	}
	return answer.GetSnapshots(), err
}

func (rd *Reader) askAdmitted(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (answer *pb.Answer, err error) {
	query.Asker = xxh3.HashString(admit.CallerOf(ctx))
	err = rd.admitted(admit.FlowOf(ctx, ns), func() (err error) {
		answer, err = rd.namespaces.Ask(ctx, ns, query)
		return err
	})
	return answer, err
}

// admitted asks the first question of a client's read, which is the only one that may be refused.
func (rd *Reader) admitted(flow admission.Flow, ask func() error) error {
	ticket, err := rd.limits.Admit(flow, admit.Read)
	if err != nil {
		return err
	}
	began := time.Now()
	turn := ticket.Await()
	admitted := time.Now()
	err = ask()
	rd.records.Stages.Note(stages.ReadAdmit, admitted.Sub(began))
	rd.records.Stages.Note(stages.ReadAsk, time.Since(admitted))
	turn.End(err)
	rd.records.NoteRead(began, err)
	return err
}

// ListTransactions returns those that are open.
func (rd *Reader) ListTransactions(ctx context.Context, r *varvepb.ListTransactionsRequest) (*varvepb.ListTransactionsResponse, error) {
	asked := &pb.ListTransactions{Branches: r.Branches, EndedFrom: r.EndedFrom, From: r.From, Author: r.Author, Ref: r.Ref}
	answer, err := rd.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_ListTransactions{ListTransactions: asked}})
	return cmp.Or(answer.GetTransactions(), &varvepb.ListTransactionsResponse{}), err
}

// IsBranch tells a branch's name from any other ref. One that names nothing is not found.
func (rd *Reader) IsBranch(ctx context.Context, name, ref string) (bool, error) {
	if !names.IsName(ref) {
		return false, nil
	}
	page, err := rd.List(ctx, &varvepb.ListRequest{Namespace: name, Ref: ref, Prefix: "/"})
	return page.GetBranch(), err
}
