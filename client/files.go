package client

import (
	"bytes"
	"context"
	"iter"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// File describes a file. In a listing it may be a folder, which has only a Path.
type File struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Version is the version that last wrote the path, and 0 for what a transaction has written itself.
	Version     uint64 `json:"version"`
	ContentType string `json:"content_type,omitempty"`
	// Metadata is left out of listings that do not ask for it.
	Metadata map[string]string `json:"metadata,omitempty"`
	// S3Headers are those that the S3 door keeps, such as Content-Encoding. In listings they come with the metadata.
	S3Headers map[string]string `json:"s3_headers,omitempty"`
	// Modified is the wall-clock time of that commit, for people. It decides nothing.
	Modified time.Time `json:"modified,omitzero"`
	// ETag is equal for equal contents, and only for those. It is left out of listings.
	ETag string `json:"etag,omitempty"`
	// Blocks are in a Stat, and in a listing that asks for them, where each has only its hash and size.
	Blocks []Block `json:"blocks,omitzero"`

	written uint64
}

// IsSameWrite reports whether two looks at one path found the same write of it, in a transaction or a branch too.
func (f File) IsSameWrite(other File) bool {
	return f.Version == other.Version && f.written == other.written
}

// IsFolder reports whether the entry stands for all that lies under its path.
func (f File) IsFolder() bool { return strings.HasSuffix(f.Path, "/") }

// Block is one piece of a file, and where it is stored.
type Block struct {
	// SHA256 is in hexadecimal.
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	// Protection is such as "6+3" or "3x".
	Protection string `json:"protection,omitempty"`
	// Nodes are names, in shard order.
	Nodes []string `json:"nodes,omitzero"`
	// SliceHashes has 16 bytes for each SliceBytes of a larger block: their XXH3 of 128 bits, in big-endian order. With it a range
	// can be checked without the whole block. Only a Stat has it, and not for every block.
	SliceHashes []byte `json:"-"`
}

// SliceBytes is how much of a block each of its SliceHashes covers.
const SliceBytes = 2 << 20

// Stat is a file with its blocks.
type Stat struct {
	File
	// At is the version of the namespace that was read.
	At uint64 `json:"at"`
}

// Stat describes one file.
func (c *Client) Stat(ctx context.Context, file Address) (Stat, error) {
	if err := file.check(names.CheckPath); err != nil {
		return Stat{}, err
	}
	in := &varvepb.StatRequest{Namespace: file.Namespace, Ref: file.Ref, Path: file.Path}
	var out varvepb.StatResponse
	if err := c.query(ctx, c.briefRead(file.Namespace), "Stat", in, &out); err != nil {
		return Stat{}, err
	}
	stat := Stat{File: decodeFile(out.File), At: out.At}
	stat.Blocks = make([]Block, len(out.Blocks))
	for i, b := range out.Blocks {
		stat.Blocks[i] = Block{SHA256: b.Sha256, Size: int64(b.Size), Protection: b.Protection, Nodes: orEmpty(b.Nodes), SliceHashes: b.SliceHashes}
	}
	return stat, nil
}

// ListOptions shape a listing.
type ListOptions struct {
	// Recursive lists every file. Without it, all that lies beyond the next "/" is shown as one folder.
	Recursive bool
	// Blocks asks for the hash and size of each file's blocks.
	Blocks bool
	// Metadata asks for each file's.
	Metadata bool
	// Limit bounds a page: at most 10,000, and 0 means 1,000.
	Limit int
	// From is the Next of the page before. The address must then be pinned to that page's At.
	From []byte
}

// nextSeparator parts a namespace from a path in Page.Next. No path has it.
const nextSeparator = "//"

// Page is part of a listing. It may be short, even empty, and still not be the last.
type Page struct {
	// Files are in byte order of their paths.
	Files []File
	// At is the version of the namespace that was read.
	At uint64
	// Folder is set if the ref is a snapshot of only that folder. It says nothing of other paths, and version At may have expired.
	Folder string
	// Next is empty on the last page. It names the namespace too, so that a listing never goes on in another of the same name.
	Next []byte
}

// List returns one page of the paths that start with the address's path, which may be none. To list what an address
// names, as `varve ls` does, Resolve it first.
func (c *Client) List(ctx context.Context, prefix Address, options ListOptions) (Page, error) {
	if err := prefix.check(names.CheckPrefix); err != nil {
		return Page{}, err
	}
	ctx = WithSameNamespaces(ctx)
	same := ctx.Value(sameKey{}).(*sameNamespaces)
	if began, from, named := bytes.Cut(options.From, []byte(nextSeparator)); named {
		if err := same.hear(string(began)); err != nil {
			return Page{}, err
		}
		options.From = from
	}
	in := &varvepb.ListRequest{
		Namespace: prefix.Namespace, Ref: prefix.Ref, Prefix: prefix.Path,
		Recursive: options.Recursive, From: options.From, Limit: uint32(options.Limit), Blocks: options.Blocks, Metadata: options.Metadata,
	}
	var out varvepb.ListResponse
	if err := c.query(ctx, c.near(prefix.Namespace), "List", in, &out); err != nil {
		return Page{}, err
	}
	page := Page{Files: make([]File, len(out.Files)), At: out.At, Folder: out.Folder}
	if len(out.Next) > 0 {
		page.Next = append([]byte(same.named(prefix.Namespace)+nextSeparator), out.Next...)
	}
	for i, file := range out.Files {
		page.Files[i] = decodeFile(file)
	}
	return page, nil
}

// Pages yields a whole listing, all of it at the version of its first page. An error ends it.
// If the ref moves with the head, it holds that version meanwhile, unless Limit is 1, as it is for a look at the first file.
func (c *Client) Pages(ctx context.Context, prefix Address, options ListOptions) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		prefix, options := prefix, options
		page, err := c.List(ctx, prefix, options)
		if err == nil && len(page.Next) > 0 && names.IsMoving(prefix.Ref) && options.Limit != 1 {
			held, release := c.HoldVersion(ctx, prefix, "")
			defer release()
			if held.Ref != prefix.Ref && held.Ref != VersionRef(page.At) {
				page, err = c.List(ctx, held, options)
			}
		}
		for yield(page, err) && err == nil && len(page.Next) > 0 {
			prefix, options.From = prefix.Pin(page.At), page.Next
			page, err = c.List(ctx, prefix, options)
		}
	}
}

// Files is Pages, a file at a time.
func (c *Client) Files(ctx context.Context, prefix Address, options ListOptions) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		for page, err := range c.Pages(ctx, prefix, options) {
			if err != nil {
				yield(File{}, err)
				return
			}
			for _, file := range page.Files {
				if !yield(file, nil) {
					return
				}
			}
		}
	}
}

func decodeFile(f *varvepb.File) File {
	file := File{
		Path: f.GetPath(), Size: int64(f.GetSize()), Version: f.GetVersion(), ETag: f.GetEtag(),
		ContentType: f.GetContentType(), Metadata: f.GetMetadata(), Modified: decodeTime(f.GetModifiedUnixMs()),
		S3Headers: f.GetS3Headers(), written: f.GetWritten(),
	}
	for _, b := range f.GetBlocks() {
		file.Blocks = append(file.Blocks, Block{SHA256: b.Sha256, Size: int64(b.Size)})
	}
	return file
}

func decodeTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

// orEmpty makes a list of nothing [] in JSON, instead of null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
