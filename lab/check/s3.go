package check

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// s3Door makes single attempts at one gateway's S3 door. Those carry no request ID, so a write is never sent twice.
type s3Door struct {
	rawDoor
	credentials client.Config
	namespaceID uint64
}

func bucketOf(namespace, ref string) string {
	if ref == "" {
		return "/" + namespace
	}
	return "/" + namespace + "--" + ref
}

// write puts one file, which its content type signs, or deletes some.
func (d s3Door) write(ctx context.Context, namespace string, w *Write, _ *varvepb.RequestId, call *Call) (err error) {
	call.S3 = true
	bucket, change := bucketOf(namespace, w.Ref), w.Changes[0]
	if change.Content == nil {
		return d.deleteAll(ctx, bucket, w.Changes)
	}
	var reply s3Reply
	signature, condition := http.Header{"Content-Type": {w.signature()}}, http.Header{}
	if w.In != 0 {
		signature = nil // A restore would tell its file from an equal one.
	}
	if w.IfMatch != "" {
		condition.Set("If-Match", w.IfMatch)
	} else if change.IfVersion != nil {
		condition.Set("If-None-Match", "*")
	}
	if w.Multipart {
		reply, err = d.upload(ctx, bucket+"/"+change.Path, change.Content.Bytes(), signature, condition)
	} else {
		reply, err = d.request(ctx, http.MethodPut, bucket+"/"+change.Path, change.Content.Bytes(), signature, condition)
	}
	if reply.Code == "NoSuchKey" {
		err = &client.Error{Code: client.Conflict, Message: reply.Message} // That is how If-Match fails on nothing.
	}
	call.Version = reply.version(d.namespaceID)
	return err
}

func (d s3Door) upload(ctx context.Context, object string, data []byte, attributes, condition http.Header) (s3Reply, error) {
	reply, err := d.request(ctx, http.MethodPost, object+"?uploads", nil, attributes)
	object += "?uploadId=" + reply.UploadId
	if err == nil {
		reply, err = d.request(ctx, http.MethodPut, object+"&partNumber=1", data)
	}
	if client.Code(err) == client.Unknown {
		err = &client.Error{Code: client.Unavailable, Message: err.Error()} // Nothing is published before the last step.
	}
	if err != nil {
		return reply, err
	}
	parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + reply.header.Get("Etag") + "</ETag></Part></CompleteMultipartUpload>"
	return d.request(ctx, http.MethodPost, object, []byte(parts), condition)
}

func (d s3Door) deleteAll(ctx context.Context, bucket string, changes []Change) (err error) {
	if len(changes) == 1 {
		_, err = d.request(ctx, http.MethodDelete, bucket+"/"+changes[0].Path, nil)
		return err
	}
	document := "<Delete>"
	for _, change := range changes {
		document += "<Object><Key>" + change.Path + "</Key></Object>"
	}
	_, err = d.request(ctx, http.MethodPost, bucket+"?delete", []byte(document+"</Delete>"))
	return err
}

func (d s3Door) read(ctx context.Context, file client.Address, call *Call) error {
	call.S3 = true
	asked := http.Header{}
	if call.Length != 0 {
		asked.Set("Range", fmt.Sprintf("bytes=%d-%d", call.Offset, call.Offset+call.Length-1))
	}
	reply, err := d.request(ctx, http.MethodGet, bucketOf(file.Namespace, file.Ref)+"/"+file.Path, nil, asked)
	if err != nil {
		return err
	}
	found, etag := File{file.Path, reply.version(d.namespaceID), int64(len(reply.body))}, reply.header.Get("Etag")
	if _, size, partial := strings.Cut(reply.header.Get("Content-Range"), "/"); partial {
		found.Size, _ = strconv.ParseInt(size, 10, 64)
	} else if !strings.Contains(etag, "-") && etag != fmt.Sprintf(`"%x"`, md5.Sum(reply.body)) {
		return malformed(fmt.Errorf("the ETag %s is not the MD5 of the bytes", etag))
	}
	call.Version, call.Files, call.Digest, call.etag = reply.at(), []File{found}, digest(reply.body), etag
	return nil
}

// list leaves out the files' versions, which S3's listings do not give.
func (d s3Door) list(ctx context.Context, root client.Address, pageSize int, call *Call) error {
	call.S3 = true
	query := url.Values{"list-type": {"2"}, "prefix": {root.Path}, "max-keys": {strconv.Itoa(cmp.Or(pageSize, 1000))}}
	for {
		page, err := d.request(ctx, http.MethodGet, bucketOf(root.Namespace, root.Ref)+"?"+query.Encode(), nil)
		if err == nil {
			err = call.addPage(page.at())
		}
		if err != nil {
			return err
		}
		for _, object := range page.Contents {
			if !call.addFile(File{Path: object.Key, Size: object.Size}, "") {
				return nil
			}
		}
		if query.Set("continuation-token", page.NextContinuationToken); page.NextContinuationToken == "" {
			return nil
		}
	}
}

// s3Reply has the elements of all the documents that the door is sent.
type s3Reply struct {
	header http.Header
	body   []byte

	Code, Message, UploadId, NextContinuationToken string
	Contents                                       []struct {
		Key  string
		Size int64
	}
}

// version and at read a header that is missing as 0, which no model agrees with outside a transaction. So it is with a version ID
// that is bound to anything but the namespace's own ID.
func (r s3Reply) version(namespaceID uint64) uint64 {
	ref := strings.TrimSuffix(r.header.Get("X-Amz-Version-Id"), fmt.Sprint("_", namespaceID))
	version, _ := strconv.ParseUint(strings.TrimPrefix(ref, "v"), 10, 64)
	return version
}

func (r s3Reply) at() uint64 {
	at, _ := strconv.ParseUint(r.header.Get(varvepb.HeaderAt), 10, 64)
	return at
}

func (d s3Door) request(ctx context.Context, method, target string, body []byte, headers ...http.Header) (reply s3Reply, err error) {
	request, err := http.NewRequestWithContext(ctx, method, d.url+target, bytes.NewReader(body))
	if err != nil {
		return reply, malformed(err)
	}
	for _, header := range headers {
		for name := range header {
			request.Header.Set(name, header.Get(name))
		}
	}
	request.Header.Set("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(body)))
	response, err := d.transport.RoundTrip(signer.SignV4(*request, d.credentials.AccessKey, d.credentials.SecretKey, "", "us-east-1"))
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	reply.header = response.Header
	if reply.body, err = io.ReadAll(response.Body); err != nil {
		return reply, err
	}
	if reply.header.Get("Content-Type") == "application/xml" {
		err = malformed(xml.Unmarshal(reply.body, &reply))
	}
	if err == nil && response.StatusCode/100 != 2 {
		err = reply.failure()
	}
	return reply, err
}

// failure gives an error the native code that docs/s3.md says it stands for.
func (r s3Reply) failure() error {
	code := map[string]string{
		"NoSuchKey": client.NotFound, "NoSuchBucket": client.NotFound, "Gone": client.NotFound, "ListingExpired": client.NotFound, "PreconditionFailed": client.Conflict,
		"ServiceUnavailable": client.Unavailable, "NoSuchUpload": client.Unavailable, "SlowDown": client.Overloaded,
		"InsufficientStorage": client.Full, "InternalError": client.Unknown, "ObjectDamaged": client.Damaged,
	}[r.Code]
	if code == "" {
		return malformed(errors.New(string(r.body)))
	}
	return &client.Error{Code: code, Message: r.Code + ": " + r.Message}
}
