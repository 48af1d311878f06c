// Package s3 puts load on an S3 service, for comparison. A namespace is a bucket and a file is an object.
// There are no commits, so a commit's files are sent one after another.
package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	labelKey = "Lab"
	// maxPutBytes is S3's limit on an object that is sent in one request.
	maxPutBytes = 5 << 30
	maxPageKeys = 1000
)

// Target is an S3 service.
type Target struct {
	// Endpoints are URLs, or host:port for plain HTTP. Jobs are dealt out among them.
	Endpoints                                  []string
	Region, AccessKey, SecretKey, SessionToken string

	connections atomic.Uint64
}

// Abilities implements target.Target.
func (t *Target) Abilities() target.Abilities {
	return target.Abilities{Name: "s3", BatchFiles: 16, BatchBytes: 64 << 20, Notes: []string{
		"S3 has no commits: each file is one object, sent without a condition, and a commit is counted once all of its objects are done",
		"S3 has no versions of a tree, keys, protection, block size or retention: snapshots, resends, and reads and listings " +
			"at a snapshot or a recent version are skipped",
		"S3 does not say whether a deleted object was there, so a delete of nothing is counted as a commit",
	}}
}

// Metrics returns nothing, since S3 has no way to ask for them.
func (t *Target) Metrics(context.Context) (target.Metrics, error) { return target.Metrics{}, nil }

// Connect implements target.Target.
func (t *Target) Connect(context.Context, int) (target.Conn, error) {
	endpoint := t.Endpoints[t.connections.Add(1)%uint64(len(t.Endpoints))]
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	u, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	core, err := minio.NewCore(u.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(t.AccessKey, t.SecretKey, t.SessionToken),
		Secure: u.Scheme == "https", Region: t.Region, Transport: transport,
		// An attempt that was given up may still land, after a later write. That would look like a stale read.
		MaxRetries: 1,
	})
	return &conn{core: core, transport: transport}, err
}

type conn struct {
	core      *minio.Core
	transport *http.Transport
	warm      bool
}

func (c *conn) Close() { c.transport.CloseIdleConnections() }

func translate(err error) error {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	switch {
	case reply.Code == minio.NoSuchKey || reply.Code == minio.NoSuchBucket:
		return errs.New(errs.NotFound, "%v", err)
	case reply.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return target.ErrPastEnd
	case reply.StatusCode == http.StatusForbidden:
		return errs.New(errs.Denied, "%v", err)
	case reply.StatusCode == http.StatusTooManyRequests || reply.Code == "SlowDown":
		return errs.New(errs.Overloaded, "%v", err)
	}
	return err
}

func (c *conn) Create(ctx context.Context, namespace string, _ target.Settings) error {
	err := c.core.MakeBucket(ctx, namespace, minio.MakeBucketOptions{})
	if code := minio.ToErrorResponse(err).Code; code == minio.BucketAlreadyOwnedByYou || code == minio.BucketAlreadyExists {
		return nil
	}
	return translate(err)
}

func (c *conn) Warm(ctx context.Context, namespace string) error {
	if c.warm {
		return nil
	}
	_, err := c.core.BucketExists(ctx, namespace)
	c.warm = err == nil
	return translate(err)
}

func (c *conn) Commit(ctx context.Context, commit *target.Commit) (target.Outcome, error) {
	applied := 0
	for i := range commit.Changes {
		change := &commit.Changes[i]
		switch err := translate(c.change(ctx, commit.Namespace, change)); {
		case err == nil:
			applied++
		case errs.Is(err, errs.NotFound) && change.From != "":
		case applied > 0:
			return target.Outcome{}, errs.New(errs.Unknown, "only some of the objects were written: %v", err)
		default:
			return target.Outcome{}, err
		}
	}
	if applied == 0 {
		return target.Outcome{}, errs.New(errs.NotFound, "there is nothing to copy")
	}
	return target.Outcome{}, nil
}

func (c *conn) change(ctx context.Context, bucket string, change *target.Change) (err error) {
	switch {
	case change.Delete:
		err = c.core.RemoveObject(ctx, bucket, change.Path, minio.RemoveObjectOptions{})
	case change.From != "":
		_, err = c.core.Client.CopyObject(ctx,
			minio.CopyDestOptions{Bucket: bucket, Object: change.Path}, minio.CopySrcOptions{Bucket: bucket, Object: change.From})
	default:
		_, err = c.core.Client.PutObject(ctx, bucket, change.Path, change.Open(), change.Size, minio.PutObjectOptions{
			UserMetadata: map[string]string{labelKey: change.Label}, DisableMultipart: change.Size <= maxPutBytes,
			// To sign the body would make the generator's hashing the limit.
			DisableContentSha256: true,
		})
	}
	return err
}

func (c *conn) Read(ctx context.Context, read target.Read) (*target.File, error) {
	var options minio.GetObjectOptions
	if read.Length > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", read.Offset, read.Offset+read.Length-1))
	}
	body, info, header, err := c.core.GetObject(ctx, read.Namespace, read.Path, options)
	if err != nil {
		return nil, translate(err)
	}
	file := &target.File{Size: info.Size, Label: header.Get("X-Amz-Meta-" + labelKey), Body: body}
	if _, whole, ranged := strings.Cut(header.Get("Content-Range"), "/"); ranged {
		// A size that does not parse fails the label's check.
		file.Size, _ = strconv.ParseInt(whole, 10, 64)
	}
	return file, nil
}

func (c *conn) List(ctx context.Context, namespace string, _ target.Ref, prefix string, limit int) (*target.Listing, error) {
	listing := &target.Listing{}
	options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: min(limit, maxPageKeys)}
	for object := range c.core.ListObjectsIter(ctx, namespace, options) {
		if object.Err != nil {
			return nil, translate(object.Err)
		}
		if listing.Files = append(listing.Files, target.Entry{Path: object.Key, Size: object.Size}); len(listing.Files) == limit {
			return listing, nil
		}
	}
	// The iterator ends without a word when its context does.
	return listing, ctx.Err()
}

func (c *conn) Snapshot(context.Context, string, string) (uint64, error) { return 0, target.ErrCannot }

func (c *conn) DeleteSnapshot(context.Context, string, string) error { return target.ErrCannot }

func (c *conn) Abandon(context.Context, *target.Commit) error { return target.ErrCannot }

func (c *conn) Diff(context.Context, string, uint64) (*target.Diff, error) {
	return nil, target.ErrCannot
}
