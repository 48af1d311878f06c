package read

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Bounds on one ReadFiles.
const (
	maxBatchPaths     = 1000
	maxBatchFileBytes = 1 << 20
	maxBatchBytes     = 4 << 20
	// framingBytes is about what a file's block and the names of its fields add to a reply.
	framingBytes = 256
	// batchTimeout ends a reply with the files that it has, well before a client gives up.
	batchTimeout = 5 * time.Second
)

// batch is the files of one ReadFiles.
type batch struct {
	files []batchFile
	// blocks are those of all the files, in order.
	blocks []packs.Wanted
	bytes  int
}

type batchFile struct {
	// download is nil if the file is refused.
	download *Download
	refusal  *errs.Error
}

// ReadFiles returns small files whole. One query finds them all, and each store is asked once for all that it is to give.
// The reply ends at about replyBytes, though never before its first file.
func (rd *Reader) ReadFiles(ctx context.Context, r *varvepb.ReadFilesRequest, replyBytes int) (*varvepb.ReadFilesResponse, error) {
	if len(r.Paths) == 0 || len(r.Paths) > maxBatchPaths {
		return nil, errs.New(errs.Invalid, "ask for 1 to %d paths at once", maxBatchPaths)
	}
	if len(r.Versions) != 0 && (len(r.Versions) != len(r.Paths) || r.Ref != "") {
		return nil, errs.New(errs.Invalid, "give either a ref, or one version for each path")
	}
	ns, err := rd.namespaces.Lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	wanted := &pb.LocateMany{Files: make([]*pb.Locate, len(r.Paths)), Versions: r.Versions}
	for i, path := range r.Paths {
		wanted.Files[i] = &pb.Locate{Path: path, Length: maxBatchFileBytes}
	}
	answer, err := rd.askAdmitted(ctx, ns, &pb.Query{Ref: r.Ref, Op: &pb.Query_LocateMany{LocateMany: wanted}})
	if err != nil {
		return nil, err
	}
	like := Download{rd: rd, ns: ns, flow: admit.FlowOf(ctx, ns), address: Address{Namespace: r.Namespace, Ref: r.Ref}}
	b := planBatch(like, answer, min(replyBytes, maxBatchBytes))
	if err := rd.limits.Fetched.Take(ctx, like.flow, int64(b.bytes), admit.MemoryTimeout); err != nil {
		return nil, err
	}
	defer rd.limits.Fetched.Give(like.flow, int64(b.bytes))
	contents, err := b.read(ctx, rd.packs)
	if err != nil {
		return nil, errs.From(err, errs.Unavailable)
	}
	// The stores may have taken seconds, in which the caller's access key may have been revoked.
	return &varvepb.ReadFilesResponse{Contents: contents, At: answer.Many[0].At}, route.Permitted(ctx)
}

// readBlocks returns those of some small blocks that can be read at once.
func (rd *Reader) readBlocks(ctx context.Context, ns *clusterpb.Namespace, places []*blockpb.Place) (read [][]byte, _ error) {
	flow, bytes := admit.FlowOf(ctx, ns), int64(0)
	for _, place := range places {
		bytes += int64(place.Block.Size)
	}
	if err := rd.limits.Fetched.Take(ctx, flow, bytes, admit.MemoryTimeout); err != nil {
		return nil, err
	}
	defer rd.limits.Fetched.Give(flow, bytes)
	wanted := make([]packs.Wanted, len(places))
	for i, place := range places {
		wanted[i] = packs.Wanted{Namespace: ns.Id, Place: place, Into: make([]byte, place.Block.Size)}
	}
	brief, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	rd.packs.ReadMany(brief, wanted)
	for _, w := range wanted {
		if w.Err == nil {
			read = append(read, w.Into)
		}
	}
	return read, route.Permitted(ctx)
}

// planBatch takes as many of the files that were found as fit in a reply.
func planBatch(like Download, answer *pb.Answer, leftBytes int) (b batch) {
	for i, found := range answer.Many {
		switch leftBytes -= bytesInReply(found); {
		case leftBytes < 0 && i > 0:
			return b
		case found.Error != nil:
			b.files = append(b.files, batchFile{refusal: found.Error})
		case found.File.Size > maxBatchFileBytes:
			b.files = append(b.files, batchFile{refusal: errs.New(errs.Invalid, "%q has over %d bytes, so it must be read by itself", found.File.Path, maxBatchFileBytes)})
		default:
			d := like
			d.take(found, answer.Branch)
			b.files, b.bytes = append(b.files, batchFile{download: &d}), b.bytes+int(found.Length)
		}
	}
	return b
}

func bytesInReply(found *pb.Located) int {
	bytes := found.File.SizeVT() + found.Error.SizeVT() + framingBytes
	if found.File.GetSize() <= maxBatchFileBytes {
		bytes += int(found.Length)
	}
	return bytes
}

// read ends the reply before a file that may yet be read, so that the client asks for it again. If that is the first, it fails.
func (b *batch) read(ctx context.Context, stores *packs.Packs) ([]*varvepb.Content, error) {
	brief, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	data := make([]byte, b.bytes)
	if err := b.layOut(data); err != nil {
		return nil, err
	}
	stores.ReadMany(brief, b.blocks)

	contents, blocks := make([]*varvepb.Content, len(b.files)), b.blocks
	for i, f := range b.files {
		if i == 1 {
			ctx = brief
		}
		d := f.download
		if d == nil {
			contents[i] = &varvepb.Content{Error: f.refusal}
			continue
		}
		switch err := d.complete(ctx, blocks, data[:d.Length]); {
		case err == nil:
			contents[i] = &varvepb.Content{File: d.File, Data: data[:d.Length]}
		case errs.Is(err, errs.Damaged) && ctx.Err() == nil: // Otherwise its place may not have been looked up again.
			contents[i] = &varvepb.Content{Error: errs.From(err, errs.Damaged)}
		case i == 0:
			return nil, err
		default:
			return contents[:i], nil
		}
		data, blocks = data[d.Length:], blocks[len(d.first.Places):]
	}
	return contents, nil
}

// layOut gives each block whose place is known its part of the data.
func (b *batch) layOut(data []byte) error {
	for _, f := range b.files {
		d := f.download
		if d == nil {
			continue
		}
		rest := data[:d.Length]
		for _, place := range d.first.Places {
			size := int(place.Block.Size)
			if size > len(rest) {
				return errs.New(errs.Unavailable, "the blocks of %q do not add up to its size", d.File.Path)
			}
			b.blocks, rest = append(b.blocks, packs.Wanted{Namespace: d.ns.Id, Place: place, Into: rest[:size]}), rest[size:]
		}
		data = data[d.Length:]
	}
	return nil
}

// complete reads, as any download does, those of a file's blocks that the batch has not. It also lists them all in the File.
func (d *Download) complete(ctx context.Context, tried []packs.Wanted, data []byte) error {
	return d.eachPiece(ctx, func(p piece) error {
		i := len(d.File.Blocks)
		d.File.Blocks = append(d.File.Blocks, &varvepb.Block{Sha256: hex.EncodeToString(p.place.Block.Sha256), Size: uint64(p.place.Block.Size)})
		if i < len(d.first.Places) && tried[i].Err == nil {
			return nil
		}
		return d.read(ctx, p, data[p.fileOffset:][:p.bytes])
	})
}
