package s3

import (
	"cmp"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	headerCopySource = "X-Amz-Copy-Source"
	storageClass     = "STANDARD"
)

// publish is this door's one way to write. It makes a commit, or a write to a transaction, which has no version.
// The body, if there is one, is the only change's.
func (r *request) publish(transaction string, b *body, changes ...*pb.Change) (version uint64, err error) {
	defer func() { err = r.writer.Screen(err) }()
	var size int64
	if b != nil && changes[0].Reuse == pb.Reuse_REUSE_HINT {
		size = b.size
	}
	to := commit.Destination{Namespace: r.namespace, Transaction: transaction, Call: r.call(changes[0].Object), Attempt: r.attempt()}
	if turn := r.turn(); turn != nil {
		to.Attempt = cmp.Or(to.Attempt, &pb.Attempt{})
		to.Attempt.Turn = turn
	}
	p, err := r.gateway.Commits.Begin(r.ctx, to, size)
	if err != nil {
		return 0, err
	}
	defer p.Close()
	if b != nil && r.incoming != nil {
		r.incoming.Stalled = p.Stalled
	}
	for _, change := range changes {
		if b == nil {
			err = p.AddLogged(change, nil)
		} else if err = b.verdict(addWithBody(p, change, b)); err == nil {
			b.describe(change.Object)
		}
		if err != nil {
			return 0, err
		}
	}
	if r.Header[headerCopySource] == nil {
		r.writer.Count(access.Traffic{ReceivedBytes: uint64(size)})
	}
	// The key may have been revoked while the body came, or have lost the source of a copy.
	if err := cmp.Or(r.writer.MayCommit(r.ctx), route.Permitted(r.ctx)); err != nil {
		return 0, err
	}
	if to.Attempt != nil && r.keep != nil {
		to.Attempt.Reply = r.keep(changes[0].Object)
	}
	if r.outcome, err = p.Commit(nil); r.outcome.GetReplayed() && r.sharesIDs() {
		return r.checkStanding(changes)
	}
	return r.outcome.GetVersion(), err
}

// addWithBody reads the body of a put that reuses blocks only for its sums.
func addWithBody(p *commit.Publish, change *pb.Change, b *body) error {
	if change.Reuse == pb.Reuse_REUSE_HINT {
		return p.AddLogged(change, b)
	}
	if _, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, b, make([]byte, readBytes)); err != nil {
		return err
	}
	return p.AddLogged(change, nil)
}

func newPut(path string, put *varvepb.Put, o *pb.Object) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: put}}, Object: o}
}

func (r *request) putObject() error {
	if r.Header[headerCopySource] != nil {
		return r.copyOnce("CopyObjectResult", r.copyObject)
	}
	put, o, err := r.attributes()
	if err != nil {
		return err
	}
	b, err := r.openBody("")
	if err != nil {
		return err
	}
	if err := r.writeObject(newPut(r.key, put, o), b); err != nil {
		return err
	}
	r.setEtag(o.Etag)
	r.setChecksum(o, o.Checksum)
	return nil
}

func (r *request) checkKey(size int64) error {
	switch {
	case len(r.key) > names.MaxPathBytes:
		return s3err.GetKeyTooLongErr(int64(len(r.key)), names.MaxPathBytes)
	case size > 0 && strings.HasSuffix(r.key, "/"):
		return invalidArgument("a key that ends in a slash marks a folder, and holds no bytes")
	}
	return nil
}

// writeObject publishes a put to the request's key, on the request's conditions.
func (r *request) writeObject(change *pb.Change, b *body) error {
	var size int64
	if b != nil {
		size = b.size
	}
	if err := r.checkKey(size); err != nil {
		return err
	}
	own := change.Change.IfVersion != nil || change.IfEtag != ""
	if err := r.addConditions(change, own); err != nil {
		if !r.mayHaveSucceeded(err) {
			return err
		}
		change.Change.IfVersion = new(uint64(math.MaxUint64)) // No path is at that version, so only an earlier attempt can answer it.
	}
	version, err := r.publish(r.ref, b, change)
	if !lostRace(err) {
		r.setVersionID(headerVersionID, version)
		return err
	}
	if change.Change.GetIfVersion() == 0 && change.IfEtag == "" && r.Header.Get("If-None-Match") == "*" {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	// What came between may have the very ETag that was asked for.
	if failure := r.addConditions(change, own); failure != nil {
		return failure
	}
	if own {
		return overwritten(err)
	}
	return errRace()
}

func lostRace(err error) bool {
	e := errs.From(err, errs.Unknown)
	return e.GetCode() == errs.Conflict && len(e.Paths) > 0
}

func errRace() error {
	return refusal(http.StatusConflict, "ConditionalRequestConflict", "another write came between; nothing was applied")
}

// addConditions makes the request's conditions ones that the log decides. One on an ETag is held against the object as it is
// now, before any bytes are taken, and becomes the condition that the object is still that one. A change that has that condition
// of its own keeps it.
func (r *request) addConditions(change *pb.Change, own bool) error {
	match, noneMatch := r.Header.Get("If-Match"), r.Header.Get("If-None-Match")
	switch {
	case match == "" && noneMatch == "":
		return nil
	case match == "" && noneMatch == "*" && !own:
		change.Change.IfVersion = new(uint64(0))
		return nil
	}
	d, err := r.gateway.Reads.Peek(r.ctx, r.address(pb.Detail_DETAIL_OBJECT))
	switch {
	case noSuchKey(err) && match == "" && !own:
		change.Change.IfVersion = new(uint64(0))
		return nil
	case err != nil:
		return err
	case match != "" && !matches(match, d):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case noneMatch != "" && matchesWeakly(noneMatch, d):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	if !own {
		ifUnchanged(change, d.File)
	} else if file := d.File; file.Version != change.Change.GetIfVersion() ||
		file.Version == 0 && (file.Etag != change.IfEtag || file.GetWritten() != change.Change.IfSeen.GetWritten()) {
		return errRace()
	}
	return nil
}

// matches takes a condition that lists ETags, or is "*".
func matches(condition string, d *read.Download) bool {
	for etag := range strings.SplitSeq(condition, ",") {
		if etag = strings.Trim(etag, `" `); etag == "*" || etag == d.Object().Etag {
			return true
		}
	}
	return false
}

func ifUnchanged(change *pb.Change, file *varvepb.File) {
	if file.Version == 0 {
		// It is a transaction's own. Its etag goes by its blocks alone, and its ETag and headers do not.
		change.IfEtag, change.Change.IfSeen = file.Etag, &varvepb.Seen{Written: file.GetWritten()}
	} else {
		change.Change.IfVersion = &file.Version
	}
}
