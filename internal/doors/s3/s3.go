// Package s3 is the S3 door onto the gateway. A bucket is a namespace, or one of its versions, snapshots, branches or transactions.
//
// It translates and authenticates. Whatever it does not support it refuses, and it publishes no body before it has read all
// of it and found its signature and checksums right. Signatures, chunked bodies, checksums, conditions, errors and XML are
// versitygw's (journal 51).
package s3

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Clocks tell the time of day by other nodes too, so that a gateway whose own clock is behind takes no signature that has expired.
type Clocks interface {
	TimeOfDay() (most, half time.Time, alone bool)
	AwaitTimeOfDay(ctx context.Context) (most, half time.Time, err error)
}

type door struct {
	gateway *gateway.Gateway
	guard   *access.Guard
	clocks  Clocks
	// hosts are the node's own names, in lower case.
	hosts []string
	log   *slog.Logger
	// app serves nothing. It makes the views through which the library reads a request.
	app        *fiber.App
	operations []operation
	headers    map[string][]string
	// xmlBytes and xmlDecoders bound the memory of requests' XML.
	xmlBytes    *admission.Shares
	xmlBuffers  *block.Buffers
	xmlDecoders *semaphore.Weighted
	replies     *patient.Replies
	md5s        *md5s
}

// New returns the handler of S3's requests, which name their bucket in the path. Hosts are the node's own names.
func New(g *gateway.Gateway, guard *access.Guard, clocks Clocks, hosts []string, log *slog.Logger) http.Handler {
	d := &door{
		gateway: g, guard: guard, clocks: clocks, log: log, app: fiber.New(), operations: operations(), headers: supportedHeaders(), md5s: newMD5s(),
		xmlBytes: admission.NewShares("documents", xmlBytesHeld), xmlDecoders: semaphore.NewWeighted(xmlDecodersAtOnce), replies: patient.NewReplies(),
		// Its sizes are rounded up, and some of it is kept for small buffers. With this much, whoever has a share never waits.
		xmlBuffers: block.NewBuffers(xmlBytesHeld * 3 / 2),
	}
	for _, host := range hosts {
		d.hosts = append(d.hosts, strings.ToLower(host))
	}
	return d
}

// Signed reports whether a request is signed in one of S3's ways, and so is meant for this door whatever its path.
func Signed(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Authorization"), "AWS") ||
		strings.Contains(r.URL.RawQuery, "X-Amz-Signature=") || strings.Contains(r.URL.RawQuery, "AWSAccessKeyId=")
}

// location is what a bucket's name and a key stand for.
type location struct {
	bucket, namespace, ref, key string
}

func locate(bucket, key string) location {
	namespace, ref, _ := strings.Cut(bucket, "--")
	return location{bucket: bucket, namespace: namespace, ref: ref, key: key}
}

// named reports whether any bucket could have that name.
func (l location) named() bool {
	return names.CheckRef(l.ref) == nil && names.CheckNamespace(l.namespace) == nil && !strings.HasSuffix(l.bucket, "--")
}

// request is one, while it is being served.
type request struct {
	*door
	*http.Request
	location
	w     http.ResponseWriter
	ctx   context.Context
	query url.Values
	// view is the request's headers and query, as the library takes them.
	view   fiber.Ctx
	caller access.Caller
	// writer is set for an operation that needs the right to write.
	writer access.Writer
	proof  access.Proof
	signed signature
	// incoming is the body as it comes off the wire, once that has been opened.
	incoming *patient.Reader
	// asked and keep are set for a write whose changes depend on what it finds. The first is all that it asks for. The second
	// makes the reply that the log keeps for its repeats.
	asked string
	keep  func(first *pb.Object) []byte
	// outcome is set once the log has taken its write, or found it to be a repeat.
	outcome *varvepb.Outcome
	// mayFence is set once the caller is known to have the right to a write whose attempts the log can shut out. final is set
	// once no other attempt can make the answer untrue.
	mayFence, final bool
	// oldSuccessor is what the map says of the namespace that was last searched for.
	searched     *clusterpb.Namespace
	oldSuccessor bool
}

func (d *door) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(req.URL.Path, "/"), "/")
	r := &request{door: d, Request: req, location: locate(bucket, key), w: w, ctx: req.Context(), view: d.viewOf(req)}
	defer d.app.ReleaseCtx(r.view)
	if req.ContentLength == 0 && req.Header.Get("Expect") != "" {
		// The server sends this only for a body. Without it botocore misreads the next reply on the connection, and hangs.
		w.WriteHeader(http.StatusContinue)
	}
	w.Header().Set(headerRequestID, utils.NewS3RequestID())
	if req.Header["Authorization"] == nil {
		// A proxy may keep such a reply, and would guess for how long. An object's own Cache-Control takes this one's place.
		w.Header().Set("Cache-Control", "no-cache")
	}
	defer func() {
		if slow, is := r.w.(*slowReply); is {
			slow.end() // Its timer must not outlive a panic.
		}
	}()
	if err := r.serve(); err != nil {
		WriteError(r.w, req, r.explainAbsence(r.refuseCall(err)))
	} else if h := r.w.Header(); req.Method == http.MethodPut && h["Content-Length"] == nil {
		h.Set("Content-Length", "0") // So the server knows that the reply is whole.
	}
}

func (r *request) serve() (err error) {
	// To S3 a semicolon is part of a name.
	if r.query, err = url.ParseQuery(strings.ReplaceAll(r.URL.RawQuery, ";", "%3B")); err != nil {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		r.ctx = commit.WithNoRequestIDs(r.gateway.Namespaces.WithUnboundWrite(r.ctx, r.namespace))
	}
	if err := r.authenticate(); err != nil {
		return err
	}
	if err := r.checkHost(); err != nil {
		return err
	}
	r.keepTo(0) // Version IDs depend on which namespace is found.
	op, err := r.findOperation()
	if err != nil {
		return err
	}
	if err := r.authorize(op); err != nil {
		return err
	}
	return r.caller.Screen(r.namespace, op.serve(r))
}

func (r *request) authorize(op *operation) error {
	ctx := r.ctx
	allowed := func() error {
		return r.decide(ctx, op)
	}
	r.ctx = access.While(ctx, allowed)
	switch {
	case op.on == service:
		return allowed()
	case !r.named() && op.on == bucket && r.Method == http.MethodPut:
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, r.bucket)
	case !r.named():
		return r.errNoBucket()
	}
	if err := allowed(); err != nil {
		return err
	}
	if err := r.caller.CheckRef(ctx, r.namespace, r.ref); err != nil {
		return err
	}
	if err := r.caller.AwaitTurn(ctx, r.namespace); err != nil || op.right == access.Read {
		return err
	}
	r.writer, r.mayFence = r.caller.WriterIn(r.namespace), op.publishes()
	if r.ref == "" || names.IsTransaction(r.ref) {
		return nil
	}
	if branch, err := r.gateway.Reads.IsBranch(r.ctx, r.namespace, r.ref); branch || err != nil {
		return err
	}
	return refusal(http.StatusForbidden, "AccessDenied", "%s is a version or a snapshot, and never changes", r.bucket)
}
