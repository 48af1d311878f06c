package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file holds what only the S3 door asks of a gateway.

// Object is what S3 clients are told of the file, as far as the address's Detail asked.
func (d *Download) Object() *pb.Object { return d.first.Object }

// Blocks are all of the file's, if the address's Detail asked for them.
func (d *Download) Blocks() []*blockpb.Block { return d.first.Blocks }

// Again is the address of a range of the very file that was found.
func (d *Download) Again(r Range) Address {
	return Address{Namespace: d.ns.Name, Ref: d.again(r).Ref, Path: d.File.Path, Range: r, Etag: d.File.Etag, Detail: pb.Detail_DETAIL_OBJECT}
}

// ListObjects returns one page of objects, or of their versions.
func (g *Gateway) ListObjects(ctx context.Context, name, ref string, list *pb.ListObjects) (*pb.Listing, error) {
	answer, err := g.askByName(ctx, name, &pb.Query{Ref: ref, Op: &pb.Query_ListObjects{ListObjects: list}})
	return answer.GetObjects(), err
}

// BeginUpload opens a multipart upload, and returns its ref. That is a transaction's: parts are published to it, and
// AbortTransaction ends it. The turn may be nil.
func (g *Gateway) BeginUpload(ctx context.Context, name string, upload *pb.Upload, turn *pb.Turn) (string, error) {
	begin := &pb.Begin{LifeMs: uint64(g.transactionLife.Milliseconds()), Salt: rand.Uint64(), Upload: upload, Turn: turn, Holder: CallerOf(ctx)}
	outcome, err := g.decide(ctx, name, &pb.Command{Op: &pb.Command_Begin{Begin: begin}})
	return outcome.GetTransaction(), err
}

// ListParts describes an upload, with one page of its parts.
func (g *Gateway) ListParts(ctx context.Context, name, upload string, list *pb.ListParts) (*pb.Listing, error) {
	answer, err := g.askByName(ctx, name, &pb.Query{Ref: upload, Op: &pb.Query_ListParts{ListParts: list}})
	return answer.GetObjects(), err
}

// ListUploads returns one page of the uploads that are to end in a transaction, or with "" in a commit.
func (g *Gateway) ListUploads(ctx context.Context, name, transaction string, list *pb.ListUploads) (*pb.Listing, error) {
	answer, err := g.askByName(ctx, name, &pb.Query{Ref: transaction, Op: &pb.Query_ListUploads{ListUploads: list}})
	return answer.GetObjects(), err
}

// FindCall returns the record of a call that has kept its reply, or nil if no attempt at it has succeeded.
func (g *Gateway) FindCall(ctx context.Context, name string, find *pb.FindCall) (*pb.Key, error) {
	answer, err := g.askByName(ctx, name, &pb.Query{Op: &pb.Query_FindCall{FindCall: find}})
	return answer.GetCall(), err
}

// Fence sees that no attempt up to this one is applied from now on, and reports whether one has been. It ends a doubt, and so
// is never refused for load.
func (g *Gateway) Fence(ctx context.Context, name string, turn *pb.Turn) (applied bool, _ error) {
	ns, err := g.lookup(ctx, name)
	if err != nil {
		return false, err
	}
	result, err := g.harmless(ctx, ns, &pb.Command{Op: &pb.Command_Fence{Fence: turn}})
	return result.GetOutcome().GetReplayed(), err
}

// DeleteBucket deletes a namespace that has no files and keeps no older version. All attempts at a call, which may be nil, mean the same one. The turn may be nil too.
func (g *Gateway) DeleteBucket(ctx context.Context, name string, call *clusterpb.BindCall, turn *pb.Turn) error {
	r := &varvepb.DeleteNamespaceRequest{Name: name, IfEmpty: true, IfNoHistory: true}
	if call != nil {
		result, err := g.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_BindCall{BindCall: call}})
		if err != nil {
			return ownFailure(err)
		}
		if r.Id = result.Bound; r.Id == 0 {
			return cmp.Or(g.withdrawLast(ctx, name), error(errs.New(errs.NotFound, "there is no namespace %q", name)))
		}
	}
	_, err := g.deleteNamespace(ctx, r, turn)
	return err
}

// MaxKeptHeaderBytes bounds an object's KeptHeaders together.
const MaxKeptHeaderBytes = 4 << 10

// KeptHeaders are stored with an object, and the S3 door sends them with it.
func KeptHeaders() []string {
	return []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires"}
}

// objectWith is for a native put that has such headers. It takes no more than the S3 door would.
func objectWith(path string, headers map[string]string) (*pb.Object, error) {
	o := &pb.Object{Native: true}
	for _, name := range KeptHeaders() {
		if value := headers[name]; value != "" && httpguts.ValidHeaderFieldValue(value) && utf8.ValidString(value) {
			o.Headers = append(o.Headers, name, value)
		}
	}
	if len(o.Headers) != 2*len(headers) || len(strings.Join(o.Headers, " ")) > MaxKeptHeaderBytes {
		return nil, errs.New(errs.Invalid, "the s3_headers of %q must be of %v, and at most %d bytes of text", path, KeptHeaders(), MaxKeptHeaderBytes)
	}
	return o, names.CheckPath(path) // The log takes an object's path for that of a folder's marker too.
}
