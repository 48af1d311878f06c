package s3

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// An upload is a transaction of a special kind, whose ref is the upload's ID. Each part is a file in it, named by its number.

const maxParts = 10_000

func partPath(number int) string { return fmt.Sprintf("%05d", number) }

func (r *request) uploadID() string { return r.query.Get("uploadId") }

func (r *request) partNumber() (int, error) {
	number, err := strconv.Atoi(r.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxParts {
		return 0, s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, r.query.Get("partNumber"))
	}
	return number, nil
}

func (r *request) createUpload() error {
	put, o, err := r.attributes()
	algorithm, kind, sumErr := utils.ParseCreateMpChecksumHeaders(r.view)
	if err = cmp.Or(err, sumErr, r.checkKey(1), r.readXML(&struct{}{})); err != nil {
		return err
	}
	if err := namespace.CheckLogged(newPut(r.key, put, o)); err != nil {
		return err
	}
	o.ChecksumAlgorithm = string(algorithm)
	turn := r.turn()
	if r.sharesIDs() {
		turn = nil // Its like may be a forked process's own upload.
	}
	id, err := r.gateway.Commits.BeginUpload(r.ctx, r.namespace, &pb.Upload{
		Path: r.key, Transaction: r.ref, ContentType: put.ContentType, Metadata: metadataList(put.Metadata),
		Object: o, Composite: kind == types.ChecksumTypeComposite,
	}, turn)
	if err != nil {
		return err
	}
	if algorithm != "" {
		r.w.Header().Set(checksumPrefix+"Algorithm", string(algorithm))
		r.w.Header().Set(checksumPrefix+"Type", string(kind))
	}
	return r.reply(s3response.InitiateMultipartUploadResult{Bucket: r.bucket, Key: r.key, UploadId: id})
}

// readUpload returns the request's upload, with a page of its parts, if it is still open.
func (r *request) readUpload(list *pb.ListParts) (*pb.Listing, error) {
	page, err := r.findUpload(list)
	if err == nil && page.Completed != nil {
		err = errs.New(errs.NotFound, "%s has been completed", r.uploadID())
	}
	return page, r.explainUpload(err)
}

// findUpload also returns one that has been completed.
func (r *request) findUpload(list *pb.ListParts) (*pb.Listing, error) {
	if !names.IsTransaction(r.uploadID()) {
		return nil, errs.New(errs.NotFound, "that is no upload's ID")
	}
	page, err := r.gateway.Reads.ListParts(r.ctx, r.namespace, r.uploadID(), list)
	if err == nil && (page.Upload.Path != r.key || page.Upload.Transaction != r.ref) {
		err = errs.New(errs.NotFound, "%s is an upload to another key or bucket", r.uploadID())
	}
	return page, err
}

// explainUpload says whether it is the upload that was not found, or its bucket.
func (r *request) explainUpload(err error) error {
	if !errs.Is(err, errs.NotFound) {
		return err
	}
	return cmp.Or(r.checkBucket(r.location), error(refusal(http.StatusNotFound, "NoSuchUpload", "%s", errs.From(err, "").Message)))
}

func (r *request) uploadPart() error {
	number, err := r.partNumber()
	if err != nil {
		return err
	}
	page, err := r.readUpload(&pb.ListParts{})
	if err != nil {
		return err
	}
	algorithm, o := page.Upload.Object.GetChecksumAlgorithm(), &pb.Object{}
	part := newPut(partPath(number), &varvepb.Put{}, o)
	write := func(b *body) error {
		if algorithm != "" && b.algorithm != algorithm {
			return s3err.GetChecksumTypeMismatchErr(types.ChecksumAlgorithm(algorithm), types.ChecksumAlgorithm(b.algorithm))
		}
		_, err := r.publish(r.uploadID(), b, part)
		return r.explainUpload(err)
	}
	if r.Header[headerCopySource] != nil {
		return r.copyOnce("CopyPartResult", func() (*pb.Object, error) { return o, r.copyPart(part, algorithm, write) })
	}
	b, err := r.openBody(algorithm)
	if err == nil {
		err = write(b)
	}
	if err == nil {
		r.setEtag(o.Etag)
		r.setChecksum(o, o.Checksum)
	}
	return err
}

func (r *request) abortUpload() (err error) {
	defer func() { r.final = err != nil && translate(err).StatusCode() == http.StatusNotFound }() // An upload never comes back.
	if _, err := r.readUpload(&pb.ListParts{}); err != nil {
		return err
	}
	_, err = r.gateway.Commits.AbortTransaction(r.ctx, &varvepb.TransactionRequest{Namespace: r.namespace, Transaction: r.uploadID()})
	return r.noContent(r.explainUpload(err))
}

func (r *request) namedOwner() s3response.Owner {
	return s3response.Owner{ID: r.namespace, DisplayName: r.namespace}
}

func (r *request) listParts() error {
	parts, err := newPartsPage(r.query.Get("part-number-marker"), r.query.Get("max-parts"))
	spelled, spellingErr := r.askedSpelling()
	if err = cmp.Or(err, spellingErr); err != nil {
		return err
	}
	page, err := r.readUpload(&pb.ListParts{After: partPath(min(parts.PartNumberMarker, maxParts)), Limit: uint32(parts.MaxParts)})
	if err != nil {
		return err
	}
	for _, part := range page.Entries {
		if strings.HasPrefix(part.File.Path, remnantPrefix) {
			page.More = false
			break
		}
		number, _ := strconv.Atoi(part.File.Path)
		parts.add(partAttribute{
			PartNumber: number, Size: sliceOf(part).Length, LastModified: xmlTime(part.File.ModifiedUnixMs), ETag: quoted(part.Object.Etag),
			Sum: checksumElement(part.Object.ChecksumAlgorithm, part.Object.Checksum),
		})
	}
	parts.IsTruncated = page.More
	return r.reply(struct {
		XMLName                             xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
		Bucket, Key, UploadId, StorageClass string
		ChecksumAlgorithm, EncodingType     string `xml:",omitempty"`
		Initiator, Owner                    s3response.Owner
		partsPage
	}{
		xml.Name{}, r.bucket, spelled.encode(r.key), r.uploadID(), storageClass,
		page.Upload.Object.GetChecksumAlgorithm(), string(spelled.encoding), r.namedOwner(), r.namedOwner(), parts,
	})
}

// listUploads counts uploads towards its limit, whether or not a delimiter rolls them up.
func (r *request) listUploads() error {
	l, err := r.newListing(utils.LimiterTypeMaxUploads)
	if err != nil {
		return err
	}
	list := &pb.ListUploads{Prefix: l.prefix, After: r.query.Get("key-marker"), AfterRef: r.query.Get("upload-id-marker"), Limit: uint32(l.limit)}
	if err := cmp.Or(names.CheckPrefix(list.Prefix), names.CheckPrefix(list.After), names.CheckPrefix(list.AfterRef)); err != nil {
		return err
	}
	page, err := r.gateway.Reads.ListUploads(r.ctx, r.namespace, r.ref, list)
	if err != nil {
		return err
	}
	result := s3response.ListMultipartUploadsResult{
		Bucket: r.bucket, Prefix: l.encode(l.prefix), Delimiter: l.encode(l.delimiter), EncodingType: string(l.encoding), MaxUploads: int(l.limit),
		KeyMarker: l.encode(list.After), UploadIDMarker: list.AfterRef, IsTruncated: page.More,
	}
	lastFolder := namespace.RollUp(list.After, l.prefix, l.delimiter)
	for _, entry := range page.Entries {
		if err := l.check(entry.File.Path); err != nil {
			return err
		}
		result.NextKeyMarker, result.NextUploadIDMarker = l.encode(entry.File.Path), entry.Object.Upload
		if folder := namespace.RollUp(entry.File.Path, l.prefix, l.delimiter); folder == "" {
			result.Uploads = append(result.Uploads, s3response.Upload{
				Key: result.NextKeyMarker, UploadID: entry.Object.Upload, Initiated: time.UnixMilli(entry.File.ModifiedUnixMs), StorageClass: storageClass,
				Initiator: s3response.Initiator(r.namedOwner()), Owner: r.namedOwner(), ChecksumAlgorithm: types.ChecksumAlgorithm(entry.Object.ChecksumAlgorithm),
			})
		} else if folder != lastFolder {
			result.CommonPrefixes, lastFolder = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: l.encode(folder)}), folder
		}
	}
	return r.reply(result)
}
