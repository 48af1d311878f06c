//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidewater-imaging/varve/client"
)

const (
	bucket = "beside"
	// The parts are those of the AWS command line.
	partBytes, partsAtOnce = 8 * mib, 10
)

// door is a way into a system.
type door interface {
	create(ctx context.Context) error
	put(ctx context.Context, o object) error
	putInParts(ctx context.Context, o object) error
	open(ctx context.Context, o object, offset, length int64) (io.ReadCloser, error)
	copy(ctx context.Context, o object, to string) error
	copyInParts(ctx context.Context, o object, to string) error
}

func openDoor(c *cluster) (door, error) {
	if strings.HasSuffix(c.label, "-native") {
		library, err := client.New(c.config)
		return nativeDoor{library}, err
	}
	authorities, err := os.ReadFile(c.config.CAFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorities)
	options := &minio.Options{
		Creds: credentials.NewStaticV4(c.config.AccessKey, c.config.SecretKey, ""), Secure: true, Region: "us-east-1", MaxRetries: 1,
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 256, DisableCompression: true, WriteBufferSize: 64 * kib, ReadBufferSize: 64 * kib},
	}
	d := &s3Door{}
	for _, endpoint := range c.config.Endpoints {
		core, err := minio.NewCore(strings.TrimPrefix(endpoint, "https://"), options)
		if err != nil {
			return nil, err
		}
		d.nodes = append(d.nodes, core)
	}
	return d, nil
}

// s3Door asks each node in turn. It signs no payload, and never asks twice.
type s3Door struct {
	nodes []*minio.Core
	turn  atomic.Uint64
}

func (d *s3Door) next() *minio.Core { return d.nodes[d.turn.Add(1)%uint64(len(d.nodes))] }

func (d *s3Door) create(ctx context.Context) error {
	return d.next().MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
}

func (d *s3Door) put(ctx context.Context, o object) error {
	_, err := d.next().PutObject(ctx, bucket, o.key, o.section(0, o.size), o.size, "", "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func (d *s3Door) inParts(ctx context.Context, key string, size int64, send func(upload string, number int, offset, length int64) (etag string, _ error)) error {
	upload, err := d.next().NewMultipartUpload(ctx, bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	parts := make([]minio.CompletePart, (size+partBytes-1)/partBytes)
	err = each(len(parts), partsAtOnce, func(i int) (err error) {
		offset := int64(i) * partBytes
		parts[i].PartNumber = i + 1
		parts[i].ETag, err = send(upload, i+1, offset, min(partBytes, size-offset))
		return err
	})
	if err == nil {
		_, err = d.next().CompleteMultipartUpload(ctx, bucket, key, upload, parts, minio.PutObjectOptions{})
	}
	return err
}

func (d *s3Door) putInParts(ctx context.Context, o object) error {
	return d.inParts(ctx, o.key, o.size, func(upload string, number int, offset, length int64) (string, error) {
		part, err := d.next().PutObjectPart(ctx, bucket, o.key, upload, number, o.section(offset, length), length, minio.PutObjectPartOptions{DisableContentSha256: true})
		return part.ETag, err
	})
}

func (d *s3Door) open(ctx context.Context, o object, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if length < o.size {
		if err := options.SetRange(offset, offset+length-1); err != nil {
			return nil, err
		}
	}
	body, _, _, err := d.next().GetObject(ctx, bucket, o.key, options)
	return body, err
}

func (d *s3Door) copy(ctx context.Context, o object, to string) error {
	_, err := d.next().CopyObject(ctx, bucket, o.key, bucket, to, nil, minio.CopySrcOptions{}, minio.PutObjectOptions{})
	return err
}

func (d *s3Door) copyInParts(ctx context.Context, o object, to string) error {
	return d.inParts(ctx, to, o.size, func(upload string, number int, offset, length int64) (string, error) {
		part, err := d.next().CopyObjectPart(ctx, bucket, o.key, bucket, to, upload, number, offset, length, nil)
		return part.ETag, err
	})
}

// nativeDoor is Varve's Go library, which has no parts.
type nativeDoor struct{ library *client.Client }

func (d nativeDoor) create(ctx context.Context) error {
	_, err := d.library.CreateNamespace(ctx, bucket, client.CreateOptions{})
	return err
}

func (d nativeDoor) put(ctx context.Context, o object) error {
	source := client.Opener(o.size, func() (io.ReadCloser, error) { return io.NopCloser(o.section(0, o.size)), nil })
	if o.size <= mib {
		source = client.Bytes(o.at(0, int(o.size)))
	}
	_, err := d.library.Publish(ctx, bucket, []client.Change{client.Put(o.key, source)}, client.PublishOptions{})
	return err
}

func (d nativeDoor) putInParts(ctx context.Context, o object) error { return d.put(ctx, o) }

func (d nativeDoor) open(ctx context.Context, o object, offset, length int64) (io.ReadCloser, error) {
	options := client.ReadOptions{Large: length >= partBytes}
	if length < o.size {
		options.Offset, options.Length = offset, length
	}
	return d.library.Open(ctx, client.Address{Namespace: bucket, Path: o.key}, options)
}

func (d nativeDoor) copy(ctx context.Context, o object, to string) error {
	_, err := d.library.Commit(ctx, bucket, []client.Change{client.Copy(o.key, to)}, client.PublishOptions{})
	return err
}

func (d nativeDoor) copyInParts(ctx context.Context, o object, to string) error {
	return d.copy(ctx, o, to)
}
