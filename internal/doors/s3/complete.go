package s3

import (
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// minPartBytes is S3's limit on every part but the last.
const minPartBytes = 5 << 20

// namedPart is one that the client wants in the object.
type namedPart struct {
	PartNumber int
	ETag       string
	Checksums  []element `xml:",any"`
}

// completeUpload writes one file of the parts' blocks. It moves no bytes but the remnants of copied parts (slices.go).
func (r *request) completeUpload() error {
	var named struct {
		Parts []namedPart `xml:"Part"`
	}
	if err := r.readXML(&named); err != nil {
		return err
	}
	if len(named.Parts) == 0 {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	for i, part := range named.Parts[1:] {
		if part.PartNumber <= named.Parts[i].PartNumber {
			return s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		}
	}
	r.mayBeSlow()
	change, err := r.assemble(named.Parts)
	if err == nil {
		if err = r.writeObject(change, nil); !noSuchKey(err) {
			err = r.explainUpload(err)
		}
	}
	if err != nil {
		return r.replyIfCompleted(named.Parts, err)
	}
	return r.replyCompleted(change.Object)
}

// replyIfCompleted answers a client that missed the first reply, and would now be told that its upload is gone, or that its
// condition has failed. One that names other parts is not answered so, since the object is not the one that it asks for.
func (r *request) replyIfCompleted(named []namedPart, failure error) error {
	if code := translate(failure).BaseError().Code; !slices.Contains([]string{"NoSuchUpload", "NoSuchKey", "PreconditionFailed", "ConditionalRequestConflict"}, code) {
		return failure
	}
	page, err := r.findUpload(&pb.ListParts{})
	switch done := page.GetCompleted(); {
	case errs.Is(err, errs.NotFound):
		return failure
	case err != nil:
		return err
	case done == nil || done.Object.Etag != etagOfParts(named):
		return failure
	}
	if err := r.checkWholeSum(page.Completed.Object); err != nil {
		return err
	}
	r.setVersionID(headerVersionID, page.Completed.Version)
	return r.replyCompleted(page.Completed.Object)
}

func etagOfParts(named []namedPart) string {
	etags := md5.New()
	for _, part := range named {
		sum, _ := hex.DecodeString(strings.Trim(part.ETag, `"`))
		etags.Write(sum)
	}
	return fmt.Sprintf("%x-%d", etags.Sum(nil), len(named))
}

func (r *request) replyCompleted(o *pb.Object) error {
	return r.reply(struct {
		XMLName                     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
		Location, Bucket, Key, ETag string
		ChecksumType                string `xml:",omitempty"`
		Sum                         *element
	}{xml.Name{}, r.URL.EscapedPath(), r.bucket, r.key, quoted(o.Etag), checksumType(o), checksumElement(o.ChecksumAlgorithm, o.Checksum)})
}

// readParts returns the parts that are named, in their order.
func (r *request) readParts(named []namedPart) (upload *pb.Upload, parts []*pb.Listed, err error) {
	blocks := 0
	for page := (&pb.Listing{More: true}); page.More && len(parts) < len(named); {
		if page, err = r.readUpload(&pb.ListParts{After: page.After, Limit: maxParts, Blocks: true}); err != nil {
			return nil, nil, err
		}
		upload = page.Upload
		for _, part := range page.Entries {
			if len(parts) < len(named) && part.File.Path == partPath(named[len(parts)].PartNumber) && named[len(parts)].describes(part.Object) {
				parts, blocks = append(parts, part), blocks+len(part.Blocks)
			}
		}
		if blocks > namespace.MaxFileBlocks {
			return nil, nil, invalidArgument("the object has more than %d blocks; it needs a namespace with larger ones", namespace.MaxFileBlocks)
		}
	}
	if len(parts) < len(named) {
		return nil, nil, s3err.GetInvalidPartErr(r.uploadID(), int32(named[len(parts)].PartNumber), named[len(parts)].ETag)
	}
	return upload, parts, nil
}

func (p namedPart) describes(o *pb.Object) bool {
	for _, sum := range p.Checksums {
		if sum.Text != "" && strings.HasPrefix(sum.XMLName.Local, "Checksum") && (sum.XMLName.Local != "Checksum"+o.ChecksumAlgorithm || sum.Text != o.Checksum) {
			return false
		}
	}
	return strings.Trim(p.ETag, `"`) == o.Etag
}

func (r *request) assemble(named []namedPart) (*pb.Change, error) {
	upload, parts, err := r.readParts(named)
	if err != nil {
		return nil, err
	}
	o := &pb.Object{Headers: upload.Object.GetHeaders(), ChecksumAlgorithm: upload.Object.GetChecksumAlgorithm(), Upload: r.uploadID()}
	change := newPut(r.key, &varvepb.Put{ContentType: upload.ContentType, Metadata: maps.Collect(byTurns(upload.Metadata))}, o)
	change.Reuse, change.Completes = pb.Reuse_REUSE_STAGED, true
	size := uint64(0)
	for i, part := range parts {
		kept := &pb.Part{Size: sliceOf(part).Length}
		if kept.Size < minPartBytes && i < len(parts)-1 {
			return nil, s3err.GetEntityTooSmallErr(int64(kept.Size), minPartBytes)
		}
		if o.ChecksumAlgorithm != "" {
			kept.Checksum = part.Object.Checksum
		}
		o.Parts, size = append(o.Parts, kept), size+kept.Size
	}
	o.Etag = etagOfParts(named)
	if o.ChecksumAlgorithm != "" {
		if o.Checksum, err = joinChecksums(o.ChecksumAlgorithm, upload.Composite, o.Parts); err != nil {
			return nil, err
		}
	}
	if err = r.checkWhole(o, size); err == nil {
		change.Blocks, err = r.blocksOf(parts)
	}
	return change, err
}

// checkWhole holds the object against the size and the checksum that the client expects.
func (r *request) checkWhole(o *pb.Object, size uint64) error {
	if expected := r.Header.Get("X-Amz-Mp-Object-Size"); expected != "" && expected != strconv.FormatUint(size, 10) {
		return invalidArgument("the parts have %d bytes, and not %.20s", size, expected)
	}
	return r.checkWholeSum(o)
}

func (r *request) checkWholeSum(o *pb.Object) error {
	algorithm, checksum, err := r.givenChecksum()
	sum, _, _ := strings.Cut(o.Checksum, "-")
	kind := r.Header.Get(checksumPrefix + "Type")
	switch {
	case err != nil:
		return err
	case kind != "" && kind != checksumType(o):
		return s3err.GetChecksumTypeMismatchOnMpErr(types.ChecksumType(checksumType(o)))
	case checksum != "" && algorithm != o.ChecksumAlgorithm:
		return s3err.GetChecksumTypeMismatchErr(types.ChecksumAlgorithm(o.ChecksumAlgorithm), types.ChecksumAlgorithm(algorithm))
	case checksum != "" && checksum != o.Checksum && checksum != sum:
		return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(algorithm))
	}
	return nil
}
