package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const headerSourceVersionID = headerCopySource + "-Version-Id"

// source is what a copy reads.
type source struct {
	location
	*read.Download
	versionID string
}

func (s *source) reuse() pb.Reuse {
	if s.File.Version == 0 {
		return pb.Reuse_REUSE_STAGED
	}
	return pb.Reuse_REUSE_COMMITTED
}

// findSource also sees that the caller may read it, and that it meets the request's conditions on it.
func (r *request) findSource(detail pb.Detail) (*source, error) {
	escaped, versionID, versioned := strings.Cut(r.Header.Get(headerCopySource), "?versionId=")
	path, err := url.QueryUnescape(escaped) // To S3 a plus is a space.
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	s := &source{location: locate(bucket, key), versionID: versionID}
	switch {
	case err != nil || key == "":
		return nil, invalidArgument("the source of a copy is a bucket, a slash and a key, escaped as in a URL")
	case versioned && versionID == "":
		return nil, errEmptyVersionID()
	case !s.named():
		return nil, s.errNoBucket()
	}
	// From here on the request needs both rights, wherever it is judged again.
	ctx := r.ctx
	r.ctx = access.While(ctx, func() error { return cmp.Or(route.Permitted(ctx), r.caller.MayReadAt(ctx, s.namespace, s.ref, s.key)) })
	if err := route.Permitted(r.ctx); err != nil {
		return nil, err
	}
	if err := r.caller.CheckRef(r.ctx, s.namespace, s.ref); err != nil {
		return nil, s.explainAbsence(err)
	}
	if s.Download, err = r.openVersion(r.gateway.Reads.Peek, s.address(detail), versionID); err != nil {
		return nil, s.explainAbsence(r.caller.Screen(s.namespace, err))
	}
	if r.checkRead(s.Download, copySourcePrefix) != nil {
		return nil, s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	r.setVersionID(headerSourceVersionID, s.File.Version)
	return s, nil
}

// stream gives write a range of the source as a body.
func (r *request) stream(s *source, part read.Range, algorithm string, write func(*body) error) error {
	d, err := r.gateway.Reads.Open(r.ctx, s.Again(part))
	if err != nil {
		return overwritten(err)
	}
	defer d.Close()
	return r.pipe(d, algorithm, write)
}

func (r *request) pipe(d *read.Download, algorithm string, write func(*body) error) error {
	if d.Length > maxPutBytes {
		return s3err.GetCopySourceObjectTooLargeErr(maxPutBytes)
	}
	from, to := io.Pipe()
	b, err := newBody(from, int64(d.Length), "", algorithm, "")
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(r.ctx)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		if err := overwritten(d.Send(ctx, to)); err != nil {
			to.CloseWithError(errs.From(err, errs.Unavailable))
		}
		_ = to.Close() // A pipe keeps its first error.
	}()
	err = write(b)
	stop()
	_ = from.Close() // It never fails.
	<-sent
	return err
}

// copyOnce answers with a document of that name. A repeat gets the first answer, whatever has become of the source.
func (r *request) copyOnce(name string, write func() (*pb.Object, error)) error {
	asked := r.Header.Clone()
	maps.DeleteFunc(asked, func(name string, _ []string) bool {
		return !strings.HasPrefix(name, headerCopySource) && !strings.HasPrefix(name, metadataPrefix) && !strings.HasPrefix(name, checksumPrefix) &&
			!strings.HasPrefix(name, commit.TagsHeader) && name != "X-Amz-Metadata-Directive" && name != "Content-Type" && !slices.Contains(commit.KeptHeaders(), name)
	})
	r.asked = fmt.Sprintf("copy %q %q %q", r.key, r.query.Get("partNumber"), asked)
	r.keep = func(o *pb.Object) []byte {
		return []byte(strings.Join([]string{o.Etag, o.ChecksumAlgorithm, o.Checksum, r.w.Header().Get(headerSourceVersionID)}, " "))
	}
	o, err := write()
	earlier, err := r.findEarlier(err)
	if err != nil {
		return err
	}
	if kept := strings.Split(string(earlier.GetAttempt().GetReply()), " "); len(kept) == 4 {
		o = &pb.Object{Etag: kept[0], ChecksumAlgorithm: kept[1], Checksum: kept[2]}
		if r.w.Header().Del(headerSourceVersionID); kept[3] != "" {
			r.w.Header().Set(headerSourceVersionID, kept[3])
		}
		r.setVersionID(headerVersionID, earlier.Version)
	}
	return r.replyCopied(name, o)
}

// copyObject stores no bytes within a namespace, and reads them only for another checksum.
func (r *request) copyObject() (*pb.Object, error) {
	s, err := r.findSource(pb.Detail_DETAIL_BLOCKS)
	if err != nil {
		return nil, err
	}
	put, o := &varvepb.Put{ContentType: s.File.ContentType, Metadata: s.File.Metadata}, &pb.Object{Headers: s.Object().Headers}
	algorithm := strings.ToUpper(cmp.Or(r.Header.Get(checksumPrefix+"Algorithm"), s.Object().ChecksumAlgorithm))
	sameSums := algorithm == s.Object().ChecksumAlgorithm
	if r.Header.Get("X-Amz-Metadata-Directive") == "REPLACE" {
		if put, o, err = r.attributes(); err != nil {
			return nil, err
		}
	} else if s.location == r.location && s.versionID == "" && sameSums && r.Header.Get(headerStorageClass) == "" {
		return nil, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	tags, err := r.tagsOfCopy(s.Object().Headers)
	if err != nil {
		return nil, err
	}
	o.Headers = withTags(o.Headers, tags)
	change := newPut(r.key, put, o)
	if s.location == r.location && s.versionID == "" {
		// It is to change only the attributes, and must not bring the old bytes back over a write that comes between.
		ifUnchanged(change, s.File)
	}
	if s.namespace == r.namespace {
		change.Blocks, change.Reuse = s.Blocks(), s.reuse()
		r.mayBeSlow()
	}
	if s.namespace == r.namespace && sameSums {
		o.Etag, o.ChecksumAlgorithm, o.Checksum, o.Parts = s.Object().Etag, algorithm, s.Object().Checksum, s.Object().Parts
		err = r.writeObject(change, nil)
	} else {
		err = r.stream(s, read.Range{Length: math.MaxUint64}, algorithm, func(b *body) error { return r.writeObject(change, b) })
	}
	return o, err
}

func (r *request) replyCopied(name string, o *pb.Object) error {
	return r.reply(struct {
		XMLName            xml.Name
		ETag, LastModified string
		Sum                *element
	}{xml.Name{Local: name}, quoted(o.Etag), xmlTime(time.Now().UnixMilli()), checksumElement(o.ChecksumAlgorithm, o.Checksum)})
}

func xmlTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }

// copyPart reads the bytes, since a part's ETag is their MD5. Within a namespace it does not store them.
func (r *request) copyPart(change *pb.Change, algorithm string, write func(*body) error) error {
	s, err := r.findSource(pb.Detail_DETAIL_OBJECT)
	if err != nil {
		return err
	}
	asked := r.Header.Get(headerCopySource + "-Range")
	part, err := read.ParseRange(asked)
	switch {
	case asked == "":
	case err != nil || part.FromEnd || part.Length == math.MaxUint64:
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceRange, asked)
	case part.Offset+part.Length > s.File.Size:
		return refusal(http.StatusBadRequest, "InvalidRange", "the source has %d bytes", s.File.Size)
	}
	if s.namespace == r.namespace {
		if err := r.shareBlocks(change, s, part); err != nil {
			return err
		}
	}
	return r.stream(s, part, algorithm, write)
}
