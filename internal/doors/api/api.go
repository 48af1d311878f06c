// Package api is the native door onto the gateway: HTTP, as proto/varvepb/varve.proto describes it.
// It translates, asks access who may, and decides nothing else.
package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/internal/fleet/salvage"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// Only a Commit, which may hold many changes and their bytes, has a body of any size.
	maxRequestBytes = 64 << 10
	maxCommitBytes  = 16 << 20
	commitBytesHeld = 3 * maxCommitBytes
	// An empty message costs two bytes to send and a hundred to decode, so their number is bounded too.
	maxMessagesInRequest = 100_000
)

type door struct {
	gateway     *gateway.Gateway
	guard       *access.Guard
	log         *slog.Logger
	methods     map[string]endpoint
	commitBytes *admission.Shares
	replies     *patient.Replies
	bodies      poison.Pool // of *parts
	arenas      poison.Pool // of *arena.Arena
}

// New returns the handler of everything under /v1/ except Init and RecoverRoot, which a node answers without a gateway.
func New(g *gateway.Gateway, f *admin.Fleet, s *salvage.Salvage, guard *access.Guard, log *slog.Logger) http.Handler {
	d := &door{gateway: g, guard: guard, log: log, commitBytes: admission.NewShares("commits", commitBytesHeld), replies: patient.NewReplies()}
	d.methods = d.listMethods(f, s)
	sharing{d, f, &digests{jobs: map[string]*digestJob{}}}.addMethods(d.methods)
	known := shapeOf(new(varvepb.PublishPart).ProtoReflect().Descriptor())
	d.bodies.New = func() any {
		return &parts{Reader: bufio.NewReaderSize(nil, readBufferBytes), arenas: &d.arenas, known: known}
	}
	d.arenas.New = func() any { return new(arena.Arena) }
	return d
}

// ServeHTTP routes by hand, since a ServeMux would redirect "a/../b" to another file instead of refusing it.
func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	route, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
	caller, err := d.identify(r)
	switch {
	case err != nil:
	case route == "files" && (r.Method == http.MethodGet || r.Method == http.MethodHead):
		err = d.getFile(w, r, caller, rest)
	case route == "files" && r.Method == http.MethodPut:
		err = d.putFile(w, r, caller, rest)
	case route == "publish" && r.Method == http.MethodPost:
		err = d.publish(w, r, caller, rest)
	case d.methods[route] != nil && rest == "":
		err = d.methods[route](d, w, r, caller)
	default:
		err = errs.New(errs.Invalid, "the API has no %.20q at %.80q", r.Method, r.URL.Path)
	}
	if err != nil {
		WriteError(w, r, err)
	}
}

// identify finds a request's caller, and puts that in its context. It changes the request, since a copy would be a large allocation.
func (d *door) identify(r *http.Request) (access.Caller, error) {
	caller, err := d.guard.Basic(r)
	if err != nil {
		return caller, err
	}
	ctx, err := withCaller(r, caller)
	if err == nil {
		*r = *r.WithContext(ctx)
	}
	return caller, err
}

// message is a pointer to a generated type.
type message[T any] interface {
	*T
	proto.Message
}

// endpoint serves one method of the API, in JSON or in binary.
type endpoint func(*door, http.ResponseWriter, *http.Request, access.Caller) error

// Method serves a method whose caller has been checked already.
func Method[Req, Resp any, In message[Req], Out message[Resp]](serve func(context.Context, In) (Out, error)) http.Handler {
	unchecked := method(serve, func(context.Context, access.Caller, In) error { return nil })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := unchecked(nil, w, r, access.Caller{}); err != nil {
			WriteError(w, r, err)
		}
	})
}

func method[Req, Resp any, In message[Req], Out message[Resp]](serve func(context.Context, In) (Out, error), allowed rule[In]) endpoint {
	return methodUpTo(maxRequestBytes, serve, allowed)
}

func methodUpTo[Req, Resp any, In message[Req], Out message[Resp]](maxBytes int64, serve func(context.Context, In) (Out, error), allowed rule[In]) endpoint {
	return methodFor(maxBytes, func(ctx context.Context, _ access.Caller, request In) (Out, error) { return serve(ctx, request) }, allowed)
}

func methodFor[Req, Resp any, In message[Req], Out message[Resp]](maxBytes int64, serve func(context.Context, access.Caller, In) (Out, error), allowed rule[In]) endpoint {
	known := shapeOf(In(nil).ProtoReflect().Descriptor())
	return func(d *door, w http.ResponseWriter, r *http.Request, caller access.Caller) error {
		request := In(new(Req))
		if err := readRequest(w, r, request, known, maxBytes); err != nil {
			return err
		}
		ctx := r.Context()
		permit := func() error { return allowed(ctx, caller, request) }
		if err := permit(); err != nil {
			return err
		}
		namespace := namespaceOf(request)
		if namespace != "" {
			d.nameGateways(w, namespace)
		}
		if err := caller.AwaitTurn(ctx, namespace); err != nil {
			return err
		}
		if err := checkRefs(ctx, caller, namespace, request); err != nil {
			return err
		}
		response, err := serve(access.While(ctx, permit), caller, request)
		if err != nil {
			return caller.Screen(namespace, err)
		}
		if namesFound(request) {
			nameFound(ctx, w)
		}
		if tellsOfChange(response) {
			writeMessage(w, wantsBinary(r), http.StatusOK, response)
			return nil
		}
		contentType, body := encode(wantsBinary(r), response)
		size := len(body)
		caller.Charge(namespace, size)
		err = d.replies.Send(r.Context(), caller.Name(), w, body, func() { beginMessage(w, http.StatusOK, contentType, body) })
		if files, is := any(request).(*varvepb.ReadFilesRequest); is && err != nil {
			return d.sendFirstInTurn(access.While(ctx, permit), w, wantsBinary(r), files, size)
		}
		return err
	}
}

func namespaceOf(request any) string {
	switch request := request.(type) {
	case *varvepb.ListPublicationsRequest:
		return "" // Anyone may ask that, and must not learn from the gateways that are named whether the namespace exists.
	case inNamespace:
		return request.GetNamespace()
	case *varvepb.GetNamespaceRequest:
		return request.Name
	}
	return ""
}

// tellsOfChange picks the replies that must never be refused. Those of the other changes are too small for that.
func tellsOfChange(response proto.Message) bool {
	switch response.(type) {
	case *varvepb.Outcome, *varvepb.Key, *varvepb.Publication, *varvepb.Namespace, *varvepb.RemoveNodeResponse, *varvepb.InitResponse,
		*varvepb.RecoverNamespaceResponse, *varvepb.RecoverRootResponse:
		return true
	}
	return false
}

// nameGateways tells a caller that may use a namespace where its small requests should go.
func (d *door) nameGateways(w http.ResponseWriter, namespace string) {
	for _, named := range d.gateway.HomeGateways(namespace) {
		addHeaders(w, varvepb.HeaderGateways, named)
	}
}

func readRequest(w http.ResponseWriter, r *http.Request, request proto.Message, known *shape, maxBytes int64) error {
	if r.Method != http.MethodPost {
		return errs.New(errs.Invalid, "a method is called with POST")
	}
	if r.URL.RawQuery != "" {
		return errs.New(errs.Invalid, "a method takes no query; all that it is told goes in its body")
	}
	if err := checkHeaders(r, "a method's conditions and its key go in its body"); err != nil {
		return err
	}
	body, err := readBody(w, r, maxBytes+1)
	binary := r.Header.Get("Content-Type") == varvepb.ContentType
	switch {
	case err != nil:
	case int64(len(body)) > maxBytes:
		return errs.New(errs.Invalid, "the request is larger than %d bytes", maxBytes)
	case countMessages(body, binary) > maxMessagesInRequest:
		return errs.New(errs.Invalid, "the request has too many parts; split it")
	case binary:
		err = cmp.Or(proto.Unmarshal(body, request), known.checkKnown(body))
	case len(body) > 0:
		err = protojson.Unmarshal(body, request)
	}
	if err != nil {
		return errs.From(patient.ReadFailure(err), errs.Invalid)
	}
	return nil
}

func readBody(w http.ResponseWriter, r *http.Request, maxBytes int64) ([]byte, error) {
	if !patient.InMemory(r.Body) || r.ContentLength < 0 {
		return io.ReadAll(io.LimitReader(patient.Body(w, r), maxBytes))
	}
	body := make([]byte, min(r.ContentLength, maxBytes))
	_, err := io.ReadFull(r.Body, body)
	return body, err
}

// admitCommit bounds the memory of the Commit bodies that are being read. Only its body says where a commit goes,
// so it is read from those who may write somewhere.
func (d *door) admitCommit(next endpoint) endpoint {
	return func(_ *door, w http.ResponseWriter, r *http.Request, caller access.Caller) error {
		if err := caller.MayWriteSomewhere(r.Context()); err != nil {
			return err
		}
		if patient.InMemory(r.Body) {
			return next(d, w, r, caller) // It is small, and bounded by its connection.
		}
		body, watched := patient.Body(w, r), *r
		counted := patient.Count(body, d.commitBytes, caller.Name())
		defer counted.Release()
		body.Stalled, watched.Body = counted.Stalled, io.NopCloser(counted)
		return next(d, w, &watched, caller)
	}
}

func (d *door) commit(ctx context.Context, caller access.Caller, r *varvepb.CommitRequest) (*varvepb.Outcome, error) {
	writer, receivedBytes := caller.WriterIn(r.Namespace), 0
	for _, change := range r.Changes {
		if err := writer.MayChange(ctx, r.Transaction, change); err != nil {
			return nil, err
		}
		receivedBytes += len(change.GetPut().GetContent())
	}
	writer.Count(access.Traffic{ReceivedBytes: uint64(receivedBytes)})
	writer.Own(r.Options)
	outcome, err := d.commitEvenIfFull(ctx, r)
	return outcome, writer.Screen(err)
}

// commitEvenIfFull goes by the idempotency key of one that finds no room, which its first run may have taken.
func (d *door) commitEvenIfFull(ctx context.Context, r *varvepb.CommitRequest) (*varvepb.Outcome, error) {
	key := r.Options.GetIdempotencyKey()
	if key != "" {
		if outcome, err := d.commitOnce(ctx, r.CloneVT(), ""); !errs.Is(err, errs.Full) || errs.From(err, "").Settled {
			return outcome, err
		}
	}
	return d.commitOnce(ctx, r, key)
}

// commitOnce uses the request up.
func (d *door) commitOnce(ctx context.Context, r *varvepb.CommitRequest, lookUp string) (*varvepb.Outcome, error) {
	size := 0
	for _, change := range r.Changes {
		size += len(change.GetPut().GetContent())
	}
	p, err := d.gateway.Commits.Begin(ctx, commit.Destination{Namespace: r.Namespace, Transaction: r.Transaction, Protection: r.Protection}, int64(size))
	if err != nil {
		return nil, err
	}
	defer p.Close()
	if err := p.LookUp(lookUp); err != nil {
		return nil, err
	}
	for _, change := range r.Changes {
		var content upload.Content
		if put := change.GetPut(); put != nil {
			content, put.Content = upload.Whole{Reader: bytes.NewReader(put.Content)}, nil
		}
		if err := p.Add(change, content); err != nil {
			return nil, err
		}
	}
	return p.Commit(r.Options)
}

func wantsBinary(r *http.Request) bool {
	// The Content-Type of a PUT is the file's own.
	return r.Header.Get("Accept") == varvepb.ContentType || r.Method == http.MethodPost && r.Header.Get("Content-Type") == varvepb.ContentType
}

// WriteError replies with a Failure. An error without a code promises nothing, and so is unknown.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	e := errs.From(err, errs.Unknown)
	writeError(w, r, errs.HTTPStatus(e.Code), e)
}

func writeError(w http.ResponseWriter, r *http.Request, status int, e *errs.Error) {
	patient.LimitLeftovers(w, r)
	if e.Code == errs.Overloaded {
		patient.Drain(r)
	}
	if e.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(e.RetryAfterMs+999)/1000))
	}
	e = e.CloneVT()
	e.Message = strings.ToValidUTF8(e.Message, "?")
	writeMessage(w, wantsBinary(r), status, &varvepb.Failure{Error: e})
}

func writeMessage(w http.ResponseWriter, binary bool, status int, m proto.Message) {
	contentType, body := encode(binary, m)
	beginMessage(w, status, contentType, body)
	_, _ = patient.Writer(w).Write(body) // The client has gone, and will ask again.
}

func encode(binary bool, m proto.Message) (contentType string, body []byte) {
	contentType, marshal := varvepb.ContentType, proto.Marshal
	if !binary {
		contentType, marshal = "application/json", protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal
	} else if outcome, is := m.(*varvepb.Outcome); is {
		body, _ = outcome.MarshalVT() // It cannot fail, and spares every commit the library's tables.
		return contentType, body
	}
	body, err := marshal(m)
	if err != nil {
		// The request may have been applied, and no reply at all says just that.
		panic(http.ErrAbortHandler)
	}
	return contentType, body
}

func beginMessage(w http.ResponseWriter, status int, contentType string, body []byte) {
	addHeaders(w, "Content-Type", contentType, "Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
}

// addHeaders takes canonical names that the reply does not have yet, each followed by its value.
func addHeaders(w http.ResponseWriter, pairs ...string) {
	lean, isLean := w.(interface{ AddHeader(name, value string) })
	for i := 0; i < len(pairs); i += 2 {
		if isLean {
			lean.AddHeader(pairs[i], pairs[i+1])
		} else {
			w.Header().Set(pairs[i], pairs[i+1])
		}
	}
}
