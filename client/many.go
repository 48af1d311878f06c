package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// MaxBatchedBytes is the size of the largest file that ReadFiles returns.
const MaxBatchedBytes = 1 << 20

// What one request may name. A gateway takes 64 KiB, of which the namespace and the ref need some.
const (
	maxBatchPaths     = 1000
	maxBatchPathBytes = 60 << 10
	pathFramingBytes  = 3
)

// Content is a whole file, whose bytes the client itself has checked against its blocks' hashes. Those have no Protection or Nodes.
type Content struct {
	Stat
	Data []byte
	// Err is NotFound or Damaged, or Invalid for a file of over MaxBatchedBytes. Only Path and At are then set.
	Err error
}

// ReadFiles returns small files in memory, in the order of their paths, with one request for up to 1,000 of them or 4 MiB.
// The paths are whole ones, and `at` gives only the namespace and the ref. All are read at one version; in a transaction or a branch,
// that holds only within each request. With an error, it still returns the first files that it has read.
func (c *Client) ReadFiles(ctx context.Context, at Address, paths []string) ([]Content, error) {
	for _, path := range paths {
		if err := at.WithPath(path).check(names.CheckPath); err != nil {
			return nil, err
		}
	}
	ctx = WithSameNamespaces(ctx)
	contents, pinned := make([]Content, 0, len(paths)), at
	if names.IsMoving(at.Ref) && len(firstPaths(paths)) < len(paths) {
		var release func()
		pinned, release = c.HoldVersion(ctx, at, "")
		defer release()
	}
	for len(contents) < len(paths) {
		out := batchReply{paths: firstPaths(paths[len(contents):])}
		in := &varvepb.ReadFilesRequest{Namespace: at.Namespace, Ref: pinned.Ref, Paths: out.paths}
		err := c.query(ctx, c.near(at.Namespace), "ReadFiles", in, &out)
		if at.Ref == "" && pinned.Ref != "" && Code(err) == NotFound {
			err = errs.New(Unavailable, "the version that was being read is gone (%s); read the files again", errs.From(err, NotFound).Message)
		}
		if err != nil {
			return contents, err
		}
		pinned = pinned.Pin(out.At)
		for i, content := range out.Contents {
			contents = append(contents, decodeContent(pinned.WithPath(out.paths[i]), out.At, content))
		}
	}
	return contents, nil
}

// firstPaths returns as many as fit in one request.
func firstPaths(paths []string) []string {
	bytes := 0
	for i, path := range paths {
		if bytes += len(path) + pathFramingBytes; i == maxBatchPaths || bytes > maxBatchPathBytes {
			return paths[:i]
		}
	}
	return paths
}

// batchReply decodes only a reply that answers its paths, so that any other is taken for a gateway's failure.
type batchReply struct {
	*varvepb.ReadFilesResponse
	paths []string
}

func (r *batchReply) UnmarshalVT(data []byte) error {
	r.ReadFilesResponse = &varvepb.ReadFilesResponse{}
	if err := r.ReadFilesResponse.UnmarshalVT(data); err != nil {
		return err
	}
	if len(r.Contents) == 0 || len(r.Contents) > len(r.paths) {
		return errors.New("it has too few or too many files")
	}
	for i, content := range r.Contents {
		if content.Error == nil && content.File.GetPath() != r.paths[i] || content.Error != nil && !isCode(content.Error.Code) {
			return errors.New("it has other files than were asked for")
		}
	}
	return nil
}

func decodeContent(file Address, at uint64, content *varvepb.Content) Content {
	stat := Stat{File: decodeFile(content.File), At: at}
	var err error = content.Error
	if content.Error == nil {
		err = checkContent(file, &stat, content.Data)
	}
	if err != nil {
		return Content{Stat: Stat{File: File{Path: file.Path}, At: at}, Err: err}
	}
	return Content{Stat: stat, Data: content.Data}
}

func checkContent(file Address, stat *Stat, data []byte) error {
	if err := checkBlocks(file, stat); err != nil {
		return err
	}
	if int64(len(data)) != stat.Size {
		return errs.New(Damaged, "%s has %d bytes, but %d arrived", file, stat.Size, len(data))
	}
	for _, b := range stat.Blocks {
		if sum := sha256.Sum256(data[:b.Size]); hex.EncodeToString(sum[:]) != b.SHA256 {
			return mismatch(file, stat, b)
		}
		data = data[b.Size:]
	}
	return nil
}
