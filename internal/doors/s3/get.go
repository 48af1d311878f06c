package s3

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// overridePrefix begins a parameter that sets a header of the reply.
const overridePrefix = "response-"

// address is of none of the object's bytes, until it is given a range.
func (l location) address(detail pb.Detail) read.Address {
	return read.Address{Namespace: l.namespace, Ref: l.ref, Path: l.key, Detail: detail}
}

// find opens the request's object. A key that no file can have is simply absent.
func (r *request) find(open opener, a read.Address) (*read.Download, error) {
	d, err := r.openVersion(open, a, r.query.Get("versionId"))
	if errs.Is(err, errs.Invalid) {
		return nil, cmp.Or(r.checkBucket(r.location), error(s3err.GetAPIError(s3err.ErrNoSuchKey)))
	}
	return d, err
}

// inSeconds makes a time as exact as the dates that it is compared with.
func inSeconds(unixMs int64) time.Time { return time.Unix(unixMs/1000, 0).UTC() }

func modified(d *read.Download) time.Time { return inSeconds(d.File.ModifiedUnixMs) }

// objectReply holds its headers back until there are verified bytes to send, so that an early failure can still be an error.
type objectReply struct {
	*request
	download *read.Download
	metadata map[string]string
	// checksum is that of the bytes to be sent, if it is known.
	checksum         string
	partial, started bool
}

// getObject serves HEAD too.
func (r *request) getObject() error {
	for name := range r.query {
		if r.caller.Anonymous() && strings.HasPrefix(name, overridePrefix) {
			return s3err.GetAPIError(s3err.ErrAnonymousResponseHeaders)
		}
	}
	reply, open := &objectReply{request: r}, r.gateway.Reads.Open
	if r.Method == http.MethodHead {
		open = r.gateway.Reads.Peek
	}
	choose := reply.openRange
	if r.query.Has("partNumber") {
		choose = reply.openPart
	}
	if err := choose(open); err != nil {
		return err
	}
	d := reply.download
	defer d.Close()
	r.setEtag(d.Object().Etag)
	r.setAt(d.At)
	r.setVersionID(headerVersionID, d.File.Version)
	r.w.Header().Set("Last-Modified", modified(d).Format(http.TimeFormat))
	if err := r.checkRead(d, ""); err != nil {
		return err
	}
	if reply.partial && d.Length == 0 {
		r.w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", d.File.Size))
		return invalidRange{s3err.GetInvalidRangeErr(r.Header.Get("Range"), int64(d.File.Size))}
	}
	metadata, err := r.metadataOf(d)
	if err != nil {
		return err
	}
	reply.metadata = metadata
	return reply.send()
}

// openRange ignores a Range that it cannot read, or whose If-Range fails, as HTTP says to. The reply then shows that it is the whole.
// So it does for the last bytes of an empty object. Any other range of that is refused with its size, by which AWS's CRT knows that it is empty.
func (o *objectReply) openRange(open opener) (err error) {
	a, asked := o.address(pb.Detail_DETAIL_OBJECT), o.Header.Get("Range")
	a.Range, err = read.ParseRange(asked)
	if err == nil && asked != "" {
		o.download, err = o.find(open, a)
		if err != nil {
			return err
		}
		if o.download.File.Size == 0 && a.FromEnd {
			// A second look might find an object with bytes, to which the range does apply.
			o.checksum = o.download.Object().Checksum
			return nil
		}
		since := o.Header.Get("If-Range")
		o.partial = since == "" || since == quoted(o.download.Object().Etag)
		if o.partial {
			return nil
		}
		o.download.Close()
	}
	a.Range = read.Range{Length: math.MaxUint64}
	o.download, err = o.find(open, a)
	if err == nil {
		o.checksum = o.download.Object().Checksum
	}
	return err
}

func (o *objectReply) openPart(open opener) error {
	number, err := o.partNumber()
	if err != nil {
		return err
	} else if o.Header.Get("Range") != "" {
		return s3err.GetAPIError(s3err.ErrRangeAndPartNumber)
	}
	whole, err := o.find(o.gateway.Reads.Peek, o.address(pb.Detail_DETAIL_BLOCKS))
	if err != nil {
		return err
	}
	parts := whole.Object().Parts
	if len(parts) == 0 {
		parts = []*pb.Part{{Size: whole.File.Size, Checksum: whole.Object().Checksum}}
	} else {
		o.w.Header().Set("X-Amz-Mp-Parts-Count", strconv.Itoa(len(parts)))
	}
	if number > len(parts) {
		return refusal(http.StatusBadRequest, "InvalidPart", "the object has %d parts", len(parts))
	}
	part := read.Range{Length: parts[number-1].Size}
	for _, before := range parts[:number-1] {
		part.Offset += before.Size
	}
	o.checksum, o.partial = parts[number-1].Checksum, part.Length > 0
	o.download, err = open(o.ctx, whole.Again(part))
	return overwritten(err)
}

// overwritten is for the second look at an object, which has to find what the first did.
func overwritten(err error) error {
	if errs.Is(err, errs.Conflict) || errs.Is(err, errs.NotFound) {
		return errs.New(errs.Unavailable, "the object changed while it was being read; nothing was applied")
	}
	return err
}

func (o *objectReply) send() (err error) {
	if o.Method == http.MethodGet {
		err = o.download.Send(o.ctx, o)
	}
	switch {
	case err == nil:
		o.start()
		return nil
	case o.started:
		o.log.Debug("a download broke off", "bucket", o.bucket, "key", o.key, "error", err)
		panic(http.ErrAbortHandler) // The body falls short of its length.
	}
	return errs.From(err, errs.Unavailable)
}

func (o *objectReply) Write(data []byte) (int, error) {
	// A long download ends with its key.
	if err := o.caller.MayReadAt(o.ctx, o.namespace, o.ref, o.key); err != nil {
		return 0, err
	}
	o.start()
	return o.caller.WritePaced(o.ctx, o.namespace, patient.WriterUnless(o.w, o.download.Wanted), data)
}

func (o *objectReply) start() {
	if o.started {
		return
	}
	o.started = true
	d, h := o.download, o.w.Header()
	setAttributes(h, d, o.metadata)
	for name := range o.query {
		if header, overrides := strings.CutPrefix(name, overridePrefix); overrides {
			h.Set(header, o.query.Get(name))
		}
	}
	if o.Header.Get(checksumPrefix+"Mode") == "ENABLED" || o.query.Has("partNumber") {
		o.setChecksum(d.Object(), o.checksum)
	}
	h.Set("Content-Length", strconv.FormatUint(d.Length, 10))
	if o.partial {
		h.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", d.Offset, d.Offset+d.Length-1, d.File.Size))
		o.w.WriteHeader(http.StatusPartialContent)
	}
}

func setAttributes(h http.Header, d *read.Download, metadata map[string]string) {
	h.Set("Accept-Ranges", "bytes")
	h.Set("Content-Type", cmp.Or(d.File.ContentType, "binary/octet-stream"))
	h.Set("Content-Security-Policy", "sandbox") // Whatever type it claims, a browser must not run it.
	headers, tags := splitTags(d.Object().Headers)
	for name, value := range byTurns(headers) {
		h.Set(name, value)
	}
	if tags != "" {
		h.Set("X-Amz-Tagging-Count", strconv.Itoa(len(decodeTags(tags))))
	}
	// Another door takes metadata that no header can hold.
	missing := 0
	for name, value := range metadata {
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
			h[strings.ToLower(metadataPrefix+name)] = []string{value} // boto3 keeps a name's case.
		} else {
			missing++
		}
	}
	if missing > 0 {
		h.Set("X-Amz-Missing-Meta", strconv.Itoa(missing))
	}
}
