package read

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file holds what only the S3 door reads.

// Object is what S3 clients are told of the file, as far as the address's Detail asked.
func (d *Download) Object() *pb.Object { return d.first.Object }

// Blocks are all of the file's, if the address's Detail asked for them.
func (d *Download) Blocks() []*blockpb.Block { return d.first.Blocks }

// Covering returns the blocks that the range lies in, and where in the first it begins.
func (d *Download) Covering(ctx context.Context) (blocks []*blockpb.Block, offset uint64, err error) {
	err = d.eachPiece(ctx, func(p piece) error {
		blocks = append(blocks, p.place.Block)
		return nil
	})
	return blocks, d.Offset - d.first.PlacesOffset, err
}

// findPart is find in a multipart upload, which shares its query with no other read.
func (d *Download) findPart(ctx context.Context, part *pb.Locate) error {
	answer, err := d.rd.namespaces.Ask(ctx, d.ns, &pb.Query{Ref: d.address.Ref, Op: &pb.Query_Locate{Locate: part}})
	if err == nil {
		d.take(answer.Located, false)
	}
	return err
}

// Again is the address of a range of the very file that was found.
func (d *Download) Again(r Range) Address {
	a := Address{Namespace: d.ns.Name, Ref: d.again(r).Ref, Path: d.File.Path, Range: r, Etag: d.File.Etag, Detail: pb.Detail_DETAIL_OBJECT}
	if d.followsHead() {
		a.written = d.File.Version
	}
	return a
}

// ListObjects returns one page of objects, or of their versions.
func (rd *Reader) ListObjects(ctx context.Context, name, ref string, list *pb.ListObjects) (*pb.Listing, error) {
	answer, err := rd.askByName(ctx, name, &pb.Query{Ref: ref, Op: &pb.Query_ListObjects{ListObjects: list}})
	return answer.GetObjects(), err
}

// ListParts describes an upload, with one page of its parts.
func (rd *Reader) ListParts(ctx context.Context, name, upload string, list *pb.ListParts) (*pb.Listing, error) {
	answer, err := rd.askByName(ctx, name, &pb.Query{Ref: upload, Op: &pb.Query_ListParts{ListParts: list}})
	return answer.GetObjects(), err
}

// ListUploads returns one page of the uploads that are to end in a transaction, or with "" in a commit.
func (rd *Reader) ListUploads(ctx context.Context, name, transaction string, list *pb.ListUploads) (*pb.Listing, error) {
	answer, err := rd.askByName(ctx, name, &pb.Query{Ref: transaction, Op: &pb.Query_ListUploads{ListUploads: list}})
	return answer.GetObjects(), err
}

// FindCall returns the record of a call that has kept its reply, or nil if no attempt at it has succeeded.
func (rd *Reader) FindCall(ctx context.Context, name string, find *pb.FindCall) (*pb.Key, error) {
	answer, err := rd.askByName(ctx, name, &pb.Query{Op: &pb.Query_FindCall{FindCall: find}})
	return answer.GetCall(), err
}
