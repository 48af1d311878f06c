package etcd

import (
	"bytes"
	"context"
	"io"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
)

type conn struct {
	client     *clientv3.Client
	trackHeads bool
	warm       bool
}

func fileKey(namespace, path string) string     { return namespace + "/f/" + path }
func snapshotKey(namespace, name string) string { return namespace + "/s/" + name }
func headKey(namespace string) string           { return namespace + "/head" }

func (c *conn) Close() { _ = c.client.Close() }

// Create has nothing to make, but finds out whether the cluster answers.
func (c *conn) Create(ctx context.Context, namespace string, _ target.Settings) error {
	return c.Warm(ctx, namespace)
}

func (c *conn) Warm(ctx context.Context, namespace string) error {
	if c.warm {
		return nil
	}
	_, err := c.client.Get(ctx, headKey(namespace))
	c.warm = err == nil
	return translate(err)
}

// get returns the revision that was read. A reply's header names the newest one instead.
func (c *conn) get(ctx context.Context, key string, at target.Ref, options ...clientv3.OpOption) (*clientv3.GetResponse, uint64, error) {
	reply, err := c.client.Get(ctx, key, append(options, clientv3.WithRev(int64(at.Version)))...)
	switch {
	case err != nil:
		return nil, 0, translate(err)
	case at.Pinned:
		return reply, at.Version, nil
	}
	return reply, uint64(reply.Header.Revision), nil
}

func (c *conn) Read(ctx context.Context, read target.Read) (*target.File, error) {
	reply, at, err := c.get(ctx, fileKey(read.Namespace, read.Path), read.At)
	if err != nil {
		return nil, err
	}
	if len(reply.Kvs) == 0 {
		return nil, errs.New(errs.NotFound, "%s is absent", read.Path)
	}
	var label []byte
	data := reply.Kvs[0].Value
	if len(data) > 0 && int(data[0]) < len(data) {
		label, data = data[1:1+int(data[0])], data[1+int(data[0]):]
	}
	file := &target.File{At: at, Version: uint64(reply.Kvs[0].ModRevision), Size: int64(len(data)), Label: string(label)}
	if read.Length > 0 {
		if read.Offset >= file.Size {
			return nil, target.ErrPastEnd
		}
		data = data[read.Offset:min(read.Offset+read.Length, file.Size)]
	}
	file.Body = io.NopCloser(bytes.NewReader(data))
	return file, nil
}

func (c *conn) List(ctx context.Context, namespace string, at target.Ref, prefix string, limit int) (*target.Listing, error) {
	reply, revision, err := c.get(ctx, fileKey(namespace, prefix), at,
		clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(int64(limit)))
	if err != nil {
		return nil, err
	}
	listing := &target.Listing{At: revision, Files: make([]target.Entry, len(reply.Kvs))}
	top := fileKey(namespace, "")
	for i, kv := range reply.Kvs {
		listing.Files[i] = target.Entry{Path: strings.TrimPrefix(string(kv.Key), top), Version: uint64(kv.ModRevision), Size: -1}
	}
	return listing, nil
}

func (c *conn) Snapshot(ctx context.Context, namespace, name string) (uint64, error) {
	reply, err := c.client.Put(ctx, snapshotKey(namespace, name), "")
	if err != nil {
		return 0, translate(err)
	}
	return uint64(reply.Header.Revision), nil
}

func (c *conn) DeleteSnapshot(ctx context.Context, namespace, name string) error {
	_, err := c.client.Delete(ctx, snapshotKey(namespace, name))
	return translate(err)
}

func (c *conn) Abandon(context.Context, *target.Commit) error { return target.ErrCannot }

func (c *conn) Diff(context.Context, string, uint64) (*target.Diff, error) {
	return nil, target.ErrCannot
}
