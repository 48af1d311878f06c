package commit

import (
	"context"
	"math/rand/v2"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file holds what only the S3 door writes.

// BeginUpload opens a multipart upload, and returns its ref. That is a transaction's: parts are published to it, and
// AbortTransaction ends it. The turn may be nil.
func (pl *Pipeline) BeginUpload(ctx context.Context, name string, upload *pb.Upload, turn *pb.Turn) (string, error) {
	begin := &pb.Begin{LifeMs: uint64(pl.transactionLife.Milliseconds()), Salt: rand.Uint64(), Upload: upload, Turn: turn, Holder: admit.CallerOf(ctx)}
	outcome, err := pl.decide(ctx, name, &pb.Command{Op: &pb.Command_Begin{Begin: begin}})
	return outcome.GetTransaction(), err
}

// Fence sees that no attempt up to this one is applied from now on, and reports whether one has been. It ends a doubt, and so
// is never refused for load.
func (pl *Pipeline) Fence(ctx context.Context, name string, turn *pb.Turn) (applied bool, _ error) {
	ns, err := pl.namespaces.Lookup(ctx, name)
	if err != nil {
		return false, err
	}
	result, err := pl.namespaces.ProposeHarmless(ctx, ns, &pb.Command{Op: &pb.Command_Fence{Fence: turn}})
	return result.GetOutcome().GetReplayed(), err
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
	keptBytes := len(strings.Join(o.Headers, " "))
	tags, err := CheckTags(headers[TagsHeader])
	if err != nil {
		return nil, err
	}
	if tags != "" {
		o.Headers = append(o.Headers, TagsHeader, tags)
	}
	if len(o.Headers) != 2*len(headers) || keptBytes > MaxKeptHeaderBytes {
		return nil, errs.New(errs.Invalid, "the s3_headers of %q must be of %v, and at most %d bytes of text", path, KeptHeaders(), MaxKeptHeaderBytes)
	}
	return o, names.CheckPath(path) // The log takes an object's path for that of a folder's marker too.
}
