package s3

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Clients copy a large object in parts, whose ends seldom are those of its blocks. So a part that is copied within a namespace names
// the whole blocks that cover it, and says which slice of them it is. The completion joins the slices into those blocks again.
// Only what is left of a block then is stored anew (journal 162).

// remnantPrefix begins the names of the upload's files that hold such remnants. They sort after every part.
const remnantPrefix = "99999"

// shareBlocks makes a part of a range of the source.
func (r *request) shareBlocks(part *pb.Change, s *source, asked read.Range) error {
	d, err := r.gateway.Reads.Peek(r.ctx, s.Again(asked))
	if err != nil {
		return overwritten(err)
	}
	blocks, offset, err := d.Covering(r.ctx)
	part.Blocks, part.Reuse, part.Object.Slice = blocks, s.reuse(), &pb.PartSlice{Offset: offset, Length: d.Length}
	return overwritten(err)
}

func sliceOf(part *pb.Listed) *pb.PartSlice {
	return cmp.Or(part.Object.Slice, &pb.PartSlice{Length: part.File.Size})
}

// stretch is some of one block, in the order of the object.
type stretch struct {
	block          *blockpb.Block
	offset, length uint64
	// The block lies so far into that file of the upload.
	file        string
	blockOffset uint64
}

// stretchesOf joins those that follow each other in a block.
func stretchesOf(parts []*pb.Listed) (all []stretch) {
	for _, part := range parts {
		slice, start := sliceOf(part), uint64(0)
		for _, b := range part.Blocks {
			from, to := max(start, slice.Offset), min(start+uint64(b.Size), slice.Offset+slice.Length)
			if last := len(all) - 1; from < to && last >= 0 && all[last].endsAt(b, from-start) {
				all[last].length += to - from
			} else if from < to {
				all = append(all, stretch{b, from - start, to - from, part.File.Path, start})
			}
			start += uint64(b.Size)
		}
	}
	return all
}

func (s stretch) endsAt(b *blockpb.Block, offset uint64) bool {
	return s.offset+s.length == offset && slices.Equal(s.block.Sha256, b.Sha256)
}

// blocksOf returns those of the object that the parts make.
func (r *request) blocksOf(parts []*pb.Listed) (blocks []*blockpb.Block, err error) {
	for _, s := range stretchesOf(parts) {
		own := []*blockpb.Block{s.block}
		if s.length < uint64(s.block.Size) {
			if own, err = r.storeRemnant(s); err != nil {
				return nil, r.explainUpload(err)
			}
		}
		blocks = append(blocks, own...)
	}
	return blocks, nil
}

// storeRemnant names it by what it holds, so that a completion which is repeated finds it.
func (r *request) storeRemnant(s stretch) ([]*blockpb.Block, error) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %d %d", s.block.Sha256, s.offset, s.length))
	remnant := newPut(remnantPrefix+new(big.Int).SetBytes(sum[:]).String(), &varvepb.Put{}, &pb.Object{})
	at := read.Address{Namespace: r.namespace, Ref: r.uploadID(), Path: remnant.Change.Path, Detail: pb.Detail_DETAIL_PART}
	if stored, err := r.gateway.Reads.Peek(r.ctx, at); err == nil {
		return stored.Blocks(), nil
	} else if !noSuchKey(err) {
		return nil, err
	}
	at.Path, at.Range = s.file, read.Range{Offset: s.blockOffset + s.offset, Length: s.length}
	d, err := r.gateway.Reads.Open(r.ctx, at)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	if blocks, offset, err := d.Covering(r.ctx); err != nil {
		return nil, err
	} else if len(blocks) != 1 || d.Length != s.length || !s.endsAt(blocks[0], offset+d.Length) {
		return nil, errRace() // The part has been uploaded again.
	}
	err = r.pipe(d, "", func(b *body) error { return r.stage(remnant, b) })
	return remnant.Blocks, err
}

// stage writes into the upload for the door's own needs, so it is no attempt at the client's call.
func (r *request) stage(change *pb.Change, b *body) error {
	p, err := r.gateway.Commits.Begin(r.ctx, commit.Destination{Namespace: r.namespace, Transaction: r.uploadID()}, b.size)
	if err != nil {
		return err
	}
	defer p.Close()
	if err = b.verdict(p.AddLogged(change, b)); err == nil {
		_, err = p.Commit(nil)
	}
	return err
}
