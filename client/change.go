package client

import (
	"io"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Source gives the bytes of a file. The zero Source is an empty file.
type Source struct {
	data []byte
	open func() (io.ReadCloser, error)
	// size is negative if it is not known.
	size int64
	once bool
	// blocks is nil unless the hashes are known.
	blocks []Block
	// rechecked is set if its bytes may change under the reader.
	rechecked bool
}

// Bytes is a source in memory. It must not change until the publish returns.
func Bytes(data []byte) Source { return Source{data: data, size: int64(len(data))} }

// Opener is a source that can be read again, so that an upload survives the loss of its gateway. It is
// opened only when its turn comes. Unless size is negative, any other number of bytes is Invalid.
func Opener(size int64, open func() (io.ReadCloser, error)) Source {
	return Source{open: open, size: size}
}

// Stream is a source that can be read only once, with a negative size if that is not known. Once its first
// byte is read, the publish cannot move to another gateway. A publish that fails does not wait for a Read that blocks.
func Stream(size int64, r io.Reader) Source {
	return Source{open: func() (io.ReadCloser, error) { return io.NopCloser(r), nil }, size: size, once: true}
}

type operation uint8

const (
	opPut operation = iota
	opDelete
	opCopy
	opMove
	opRestore
)

// Change is one part of a commit: a Put, Delete, Copy, Move or Restore. The order of changes does not matter.
// Sources are read as they were before the commit, a path may be written only once, and a write wins over a deletion.
type Change struct {
	op           operation
	recursive    bool
	missingOK    bool
	hasIfVersion bool
	path         string
	from         string
	fromRef      string
	source       Source
	contentType  string
	metadata     map[string]string
	s3Headers    map[string]string
	// ifVersion counts only if hasIfVersion is set.
	ifVersion uint64
	ifSeen    *varvepb.Seen
}

// Put writes a file, whose type is the ContentTypeOf its path.
func Put(path string, source Source) Change {
	return Change{op: opPut, path: path, source: source, contentType: ContentTypeOf(path)}
}

// Delete removes a file.
func Delete(path string) Change { return Change{op: opDelete, path: path} }

// Copy gives a file of the same namespace a second path. No bytes move.
func Copy(from, to string) Change { return Change{op: opCopy, from: from, path: to} }

// Move renames a file.
func Move(from, to string) Change { return Change{op: opMove, from: from, path: to} }

// Restore makes a folder just what it was at a version or snapshot, and changes only what differs.
// It takes no condition, and makes a version even if nothing differs.
func Restore(folder, fromRef string) Change {
	return Change{op: opRestore, path: folder, fromRef: fromRef, recursive: true}
}

// Path returns the path that the change writes or deletes.
func (c Change) Path() string { return c.path }

// Recursive makes a Delete, Copy or Move act on all that is in a folder. A folder is "" or ends in "/".
func (c Change) Recursive() Change { c.recursive = true; return c }

// MissingOK lets a Delete, Copy or Move find nothing. A commit that changes nothing at all is still NotFound.
func (c Change) MissingOK() Change { c.missingOK = true; return c }

// FromRef makes a Copy read an older version or a snapshot.
func (c Change) FromRef(ref string) Change { c.fromRef = ref; return c }

// WithContentType sets the media type of a Put. With "" it has none.
func (c Change) WithContentType(contentType string) Change { c.contentType = contentType; return c }

// WithMetadata sets the user's own metadata of a Put.
func (c Change) WithMetadata(metadata map[string]string) Change { c.metadata = metadata; return c }

// WithS3Headers gives a Put those of the File that it is a copy of.
func (c Change) WithS3Headers(headers map[string]string) Change { c.s3Headers = headers; return c }

// IfVersion makes the commit a Conflict unless each path that the change writes or deletes was last
// written by that version. 0 means absent.
func (c Change) IfVersion(version uint64) Change {
	c.ifVersion, c.hasIfVersion = version, true
	return c
}

// IfAbsent makes the commit a Conflict if a path that the change writes exists.
func (c Change) IfAbsent() Change { return c.IfVersion(0) }

// IfSeen is for a Put or Delete of one file in a transaction or a branch. It makes the write a Conflict if the path has been
// written there since a Stat or a listing gave that File, which is the zero File for an absent path. Unlike IfVersion, it
// does not stand in the way of Ours when the transaction is committed.
func (c Change) IfSeen(file File) Change {
	c.ifSeen = &varvepb.Seen{Version: file.Version, Written: file.written}
	return c
}

// check finds a bad path before any byte is uploaded.
func (c *Change) check() error {
	checkPath := names.CheckPath
	if c.recursive {
		checkPath = names.CheckFolder
	}
	switch {
	case c.op == opPut && c.recursive:
		return invalid("the put of %q cannot be recursive", c.path)
	case c.op == opRestore && c.fromRef == "":
		return invalid("the restore of %q needs a version or a snapshot", c.path)
	case c.op != opCopy && c.op != opRestore && c.fromRef != "":
		return invalid("only a copy can read from another version, and the change of %q is none", c.path)
	case c.op == opCopy || c.op == opMove:
		if err := checkPath(c.from); err != nil {
			return err
		}
	}
	return checkPath(c.path)
}

// encodedChange has room for a put, so that one can be encoded without an allocation.
type encodedChange struct {
	change          varvepb.Change
	op              varvepb.Change_Put
	put             varvepb.Put
	size, ifVersion uint64
}

func (c *Change) encode() *varvepb.Change { return c.encodeIn(new(encodedChange)) }

func (c *Change) encodeIn(e *encodedChange) *varvepb.Change {
	e.change = varvepb.Change{Path: c.path, Recursive: c.recursive, IfSeen: c.ifSeen}
	if c.hasIfVersion {
		e.change.IfVersion, e.ifVersion = &e.ifVersion, c.ifVersion
	}
	switch c.op {
	case opPut:
		e.put = varvepb.Put{ContentType: c.contentType, Metadata: c.metadata, S3Headers: c.s3Headers}
		if c.source.size >= 0 {
			e.put.Size, e.size = &e.size, uint64(c.source.size)
		}
		e.change.Op, e.op.Put = &e.op, &e.put
	case opDelete:
		e.change.Op = &varvepb.Change_Delete{Delete: &varvepb.Delete{MissingOk: c.missingOK}}
	case opCopy, opMove:
		e.change.Op = &varvepb.Change_Copy{Copy: &varvepb.Copy{
			From: c.from, FromRef: c.fromRef, Move: c.op == opMove, MissingOk: c.missingOK,
		}}
	case opRestore:
		e.change.Op = &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: c.fromRef}}
	}
	return &e.change
}
