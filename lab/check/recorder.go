package check

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Door is a way into the cluster. Its methods fill in the call's answer.
type Door interface {
	gateway() string
	write(ctx context.Context, namespace string, w *Write, id *varvepb.RequestId, call *Call) error
	read(ctx context.Context, file client.Address, call *Call) error
	list(ctx context.Context, root client.Address, pageSize int, call *Call) error
}

// Recorder makes the calls to one namespace, and writes down each. It is safe for concurrent use.
type Recorder struct {
	run         *Run
	load        NamespaceLoad
	NamespaceID uint64
	// salt comes from the seed, and makes the nonces of request IDs.
	salt uint64
	// loggedAtEpoch estimates the namespace's logged time, for the births of request IDs.
	loggedAtEpoch    atomic.Int64
	requests, probes atomic.Int64
	// tenant has the access key for one folder, if there is one.
	tenant client.Config

	mu sync.Mutex
	*History
	// leaders are the last two, the newer first.
	leaders []string
}

// request is one request ID for a write.
type request struct {
	write  *Write
	number int
	id     *varvepb.RequestId
}

// Locate asks where the namespace's leader and replicas are, at the gateways that are named or else at one after another that answers.
// It also learns the namespace's logged time, which stands still while it has no leader.
func (r *Recorder) Locate(ctx context.Context, gateways ...string) (seat Seat, err error) {
	if len(gateways) == 0 {
		heard := r.run.roster.Load().heard()
		first := int(r.requests.Add(1))
		for i := range min(3, len(heard)) {
			gateways = append(gateways, heard[(first+i)%len(heard)].Name)
		}
	}
	var namespace varvepb.Namespace
	for _, name := range gateways {
		seat.Start = r.run.Now()
		attempt, cancel := context.WithTimeout(ctx, GatewayBound)
		err = r.run.direct(name).method(attempt, "GetNamespace", &varvepb.GetNamespaceRequest{Name: r.Name}, &namespace)
		if cancel(); err == nil {
			break
		}
	}
	if err != nil {
		return seat, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	seat.End, seat.Leader, seat.Replicas = r.run.Now(), namespace.Leader, slices.Sorted(slices.Values(namespace.Replicas))
	r.loggedAtEpoch.Store(int64(namespace.LoggedMs) - seat.End.Milliseconds())
	r.Seats = append(r.Seats, seat)
	if seat.Leader != "" && (len(r.leaders) == 0 || r.leaders[0] != seat.Leader) {
		r.leaders = append([]string{seat.Leader}, r.leaders[:min(1, len(r.leaders))]...)
	}
	seat.Replicas = slices.Clone(seat.Replicas)
	return seat, nil
}

func (r *Recorder) lastLeaders() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.leaders
}

// Put commits one file in one call.
func (r *Recorder) Put(ctx context.Context, d Door, path string, content Content, expect string) *Call {
	w := r.declare(Write{Changes: []Change{{Path: path, Content: &content}}})
	return r.send(ctx, d, r.newRequest(w), Call{Kind: kindWrite, Expect: expect})
}

// Snapshot names the newest version in one call.
func (r *Recorder) Snapshot(ctx context.Context, d Door, name string) *Call {
	return r.send(ctx, d, r.newRequest(r.declare(Write{Snapshot: name})), Call{Kind: kindWrite})
}

// Probe makes a write and a fresh listing through each door, all at once, and reports whether all went as expected.
func (r *Recorder) Probe(ctx context.Context, expect string, doors ...Door) bool {
	ctx, cancel := context.WithTimeout(ctx, ClientBound+time.Second)
	defer cancel()
	var probes sync.WaitGroup
	calls := make([]*Call, 2*len(doors))
	for i, d := range doors {
		content := Content{Seed: (r.salt + uint64(r.probes.Add(1))) | uniqueSeeds, Size: 100}
		probes.Go(func() { calls[2*i] = r.Put(ctx, d, "probe", content, expect) })
		probes.Go(func() { calls[2*i+1] = r.List(ctx, d, 0, Call{Expect: expect}) })
	}
	probes.Wait()
	return !slices.ContainsFunc(calls, func(call *Call) bool { return !call.meetsExpectation() })
}

// Show asks what the namespace keeps.
func (r *Recorder) Show(ctx context.Context, d ClientDoor, call Call) *Call {
	return r.ask(ctx, d, kindShow, call)
}

// Audit has the namespace recounted.
func (r *Recorder) Audit(ctx context.Context, d ClientDoor, call Call) *Call {
	return r.ask(ctx, d, kindAudit, call)
}

// declare gives the write its ID. It must not change once it has been sent.
func (r *Recorder) declare(w Write) *Write {
	r.mu.Lock()
	defer r.mu.Unlock()
	w.ID, w.Ledger = len(r.Writes), r.expires()
	w.Labelled = r.load.LevelThree && !w.S3 && (w.Snapshot != "" || w.isCommit() && w.ID%2 == 0)
	r.Writes = append(r.Writes, &w)
	return &w
}

func (r *Recorder) newRequest(w *Write) request {
	birthMs, number := max(0, r.loggedAtEpoch.Load()+r.run.Now().Milliseconds()), r.requests.Add(1)
	nonce := binary.LittleEndian.AppendUint64(nil, rand.NewPCG(r.salt, uint64(number)).Uint64())
	id := &varvepb.RequestId{NamespaceId: r.NamespaceID, BirthMs: uint64(birthMs), Nonce: binary.LittleEndian.AppendUint64(nonce, r.salt+uint64(number))}
	return request{w, int(number), id}
}

// send makes one call for the request, of the kind that call names.
func (r *Recorder) send(ctx context.Context, d Door, req request, call Call) *Call {
	call.Write, call.Request = req.write.ID, req.number
	call.Limited, call.Beyond = req.write.Limited, req.write.Beyond
	return r.record(d, &call, func() error { return d.write(ctx, r.Name, req.write, req.id, &call) })
}

// Read makes the call, which names a file.
func (r *Recorder) Read(ctx context.Context, d Door, call Call) *Call {
	call.Kind = kindRead
	return r.record(d, &call, func() error { return d.read(ctx, r.fileAddress(call), &call) })
}

// Stat makes the call, which names a file.
func (r *Recorder) Stat(ctx context.Context, d ClientDoor, call Call) *Call {
	call.Kind = kindStat
	return r.record(d, &call, func() error { return d.stat(ctx, r.fileAddress(call), &call) })
}

// List makes the call, through all its pages.
func (r *Recorder) List(ctx context.Context, d Door, pageSize int, call Call) *Call {
	call.Kind, call.Short = kindList, r.expires() && call.Path == ""
	return r.record(d, &call, func() error { return d.list(ctx, r.address(call), pageSize, &call) })
}

// ask makes a call that only the Go client is used for.
func (r *Recorder) ask(ctx context.Context, d ClientDoor, kind string, call Call) *Call {
	call.Kind = kind
	method := map[string]func(context.Context, client.Address, *Call) error{
		kindDiff: d.diff, kindLog: d.log, kindShow: d.show, kindAudit: d.audit, kindReview: d.review,
	}[kind]
	return r.record(d, &call, func() error { return method(ctx, r.address(call), &call) })
}

func (r *Recorder) fileAddress(call Call) client.Address {
	if isSheaf(call.Path) {
		call.Path = memberPath(call.Path, call.Member)
	}
	return r.address(call)
}

func (r *Recorder) address(call Call) client.Address {
	if call.In != 0 {
		return client.Address{Namespace: r.Name, Ref: call.Ref, Path: call.Path}
	}
	if call.Snapshot != "" {
		return client.Address{Namespace: r.Name, Ref: call.Snapshot, Path: call.Path}
	}
	return client.Address{Namespace: r.Name, Ref: versionRef(call.Pin), Path: call.Path}
}

func (r *Recorder) record(d Door, call *Call, do func() error) *Call {
	call.Gateway, call.Start = d.gateway(), r.run.Now()
	return r.conclude(call, do())
}

func (r *Recorder) conclude(call *Call, err error) *Call {
	call.End, call.Code = r.run.Now(), CodeOK
	if err != nil {
		call.fail(err)
	} else {
		call.bindSheaves()
	}
	call.compact()
	r.run.calls.Add(1)
	if r.run.pacer.book(1); call.isAnswered() {
		r.run.answered.Add(1)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if call.Kind == kindWrite && call.Code == CodeOK && r.Writes[call.Write].isCommit() {
		r.run.commits.Add(1)
	}
	r.Calls = append(r.Calls, call)
	return call
}

// compact lets millions of calls share their strings.
func (c *Call) compact() {
	share := func(text *string) { *text = unique.Make(*text).Value() }
	c.Files = slices.Clone(c.Files)
	for i := range c.Files {
		share(&c.Files[i].Path)
	}
	for _, text := range []*string{&c.Kind, &c.Gateway, &c.Path, &c.Code, &c.Message} {
		share(text)
	}
}

// isAnswered reports whether the call got the namespace's own word.
func (c *Call) isAnswered() bool {
	return c.Code == CodeOK || c.Code == client.Conflict || c.Code == client.NotFound
}

func (c *Call) fail(err error) {
	c.Message, c.Reached, c.Version, c.Files = err.Error(), c.Version, 0, nil
	var failure *client.Error
	switch {
	case errors.As(err, &failure):
		c.Code, c.Version, c.Settled, c.Stale = failure.Code, failure.Head, failure.Settled, failure.StaleRequest
		for _, path := range failure.Paths {
			c.Files = append(c.Files, File{Path: path.Path, Version: path.Version})
		}
		if failure.SendBytes {
			c.Code = CodeSendBytes
		}
	case c.Gateway == "" || errors.Is(err, errMalformed):
		c.Code = codeMalformed
	default:
		c.Code = codeLost
	}
}

func (c *Call) addPage(at uint64) error {
	if c.Version != 0 && c.Version != at {
		return malformed(fmt.Errorf("a listing went from version %d to %d", c.Version, at))
	}
	c.Version = at
	return nil
}

// covers reports whether a listing is to show the path.
func (c *Call) covers(path string) bool {
	return strings.HasPrefix(path, c.Path) && (!c.Short || path < sheafFolder)
}

// addFile returns false once the listing has gone far enough.
func (c *Call) addFile(file File, contentType string) bool {
	if c.Short && !c.covers(file.Path) {
		return false
	}
	c.Files = append(c.Files, file)
	// Only an S3 put leaves signaturePath alone, and it writes one file. Other commits may copy that file with its content type.
	if file.Version == c.Version && (file.Path == signaturePath || c.Signature == "") {
		c.Signature = contentType
	}
	return true
}

func (w *Write) signature() string { return signaturePrefix + strconv.Itoa(w.ID) }

// signsAt returns the path that the write signs, if any. A transaction is signed once, with the ID of its begin.
func (w *Write) signsAt() string {
	switch {
	case !w.Ledger:
		return signaturePath
	case w.In == 0:
		return ledgerFolder + strconv.Itoa(w.ID)
	case len(w.Changes) == 0:
		return ledgerFolder + strconv.Itoa(w.In)
	}
	return ""
}

// message is for the log. A write into a transaction may have none.
func (w *Write) message() string {
	if w.Ledger && w.isCommit() {
		return w.signature()
	}
	return ""
}

// versionRef is the ref of a version, or of the newest for 0.
func versionRef(version uint64) string {
	if version == 0 {
		return ""
	}
	return client.VersionRef(version)
}
