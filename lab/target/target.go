// Package target is the seam between the load generator and the store under load. Its packages varve, etcd
// and s3 each translate these calls, and judge nothing.
//
// Errors carry the codes of package errs. A write's error without a code leaves the write in doubt.
package target

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/tidewater-imaging/varve/lab/workload"
)

var (
	// ErrCannot means that the store has no way to express the operation. Nothing was applied.
	ErrCannot = errors.New("the target cannot express this")
	// ErrPastEnd means that a range starts at or after the end of its file.
	ErrPastEnd = errors.New("the range starts past the end of the file")
)

// MovedOnError is the errs.NotFound of a later page of a listing. The first page had been
// answered from version At.
type MovedOnError struct {
	At  uint64
	Err error
}

func (e *MovedOnError) Error() string { return e.Err.Error() }
func (e *MovedOnError) Unwrap() error { return e.Err }

// Target is a store.
type Target interface {
	Abilities() Abilities
	// Connect returns a client with connections of its own, of which it keeps at most maxIdle between calls.
	Connect(ctx context.Context, maxIdle int) (Conn, error)
	// Metrics says where the servers publish their figures.
	Metrics(ctx context.Context) (Metrics, error)
}

// Abilities says what a store can express.
type Abilities struct {
	Name string
	// Versioned is set if commits are atomic and numbered in order, and can have conditions and keys, and
	// if earlier versions can be read and pinned.
	Versioned bool
	// Consecutive is set if a namespace's versions have no gaps.
	Consecutive bool
	// Expires is set if the store acts on a namespace's retention.
	Expires bool
	// Transactions is set if it can Abandon, and Diffs if it can Diff.
	Transactions, Diffs bool
	// Adoptable is set if another process can find its snapshots, and its listings have sizes.
	Adoptable bool
	// BatchFiles and BatchBytes are the size of a commit that loads the store well.
	BatchFiles int
	BatchBytes int64
	// MaxFileBytes is the largest file that it can hold, or 0 for any.
	MaxFileBytes int64
	// Notes tell the reader of a report how the workload was translated.
	Notes []string
}

// Metrics locates Prometheus pages.
type Metrics struct {
	URLs []string
	// Elections names the counter of elections. If ElectionsShared, every server counts each of them.
	Elections       string
	ElectionsShared bool
	// Overdue names the gauge of how far a server's upkeep is behind, in seconds, if the store has upkeep.
	Overdue string
}

// Conn is one job's client. It need not be safe for concurrent use.
type Conn interface {
	// Create makes a namespace. It is no error if that exists already.
	Create(ctx context.Context, namespace string, settings Settings) error
	// Warm does what a client does only once for a namespace, such as connecting.
	Warm(ctx context.Context, namespace string) error
	// Commit fails with errs.Conflict, which names paths and the head, if a condition is false, and with
	// errs.NotFound if it would change nothing.
	Commit(ctx context.Context, commit *Commit) (Outcome, error)
	// Abandon uploads a commit's files into a new transaction, which it then neither commits nor aborts.
	Abandon(ctx context.Context, commit *Commit) error
	// Diff returns all that differs between a version and the head. It fails with errs.NotFound if the version is absent.
	Diff(ctx context.Context, namespace string, from uint64) (*Diff, error)
	// Read fails with errs.NotFound if the file or the version is absent.
	Read(ctx context.Context, read Read) (*File, error)
	// List returns the first `limit` files under a prefix, at any depth.
	List(ctx context.Context, namespace string, at Ref, prefix string, limit int) (*Listing, error)
	// Snapshot pins the head and returns its version.
	Snapshot(ctx context.Context, namespace, name string) (uint64, error)
	DeleteSnapshot(ctx context.Context, namespace, name string) error
	Close()
}

// Retrying is a Conn that tries again by itself when it is refused.
type Retrying interface {
	// OnRefusal has each refused attempt reported, with the time that it took.
	OnRefusal(func(took time.Duration))
}

// Routed is a Conn that can say where its operations go.
type Routed interface {
	// Home names the servers that keep a namespace.
	Home(ctx context.Context, namespace string) (string, error)
	// Gateway names the server that answered the last Commit, or is empty if none did.
	Gateway() string
}

// Settings are a namespace's own. The zero value leaves the store's defaults.
type Settings struct {
	BlockSize uint32
	Retain    workload.Retain
}

// Commit is a set of changes that make one version.
type Commit struct {
	Namespace string
	Changes   []Change
	IfHead    *uint64
	// Key makes a second sending a replay.
	Key string
	// Protection is "", "replicated" or "erasure".
	Protection string
	// TTL is how long the transaction of an Abandon may idle. 0 leaves that to the store.
	TTL time.Duration
}

// Change deletes a path if Delete is set, copies to it if From is, and otherwise puts Data there.
// An absent path is no error to delete or to copy.
type Change struct {
	Path   string
	Delete bool
	From   string
	Data   io.ReaderAt
	Size   int64
	// Label is kept with the file, and goes with a copy.
	Label string
	// IfVersion is the version that the path must have, 0 for absent.
	IfVersion *uint64
}

// Bytes returns the size of the files that the commit carries.
func (c *Commit) Bytes() int64 {
	var n int64
	for i := range c.Changes {
		n += c.Changes[i].Size
	}
	return n
}

// Open returns the bytes of a put, from their start.
func (c *Change) Open() *io.SectionReader { return io.NewSectionReader(c.Data, 0, c.Size) }

// Outcome is the answer to a commit that was applied.
type Outcome struct {
	Version  uint64
	Replayed bool
}

// Ref picks a version. The zero Ref is the head. A snapshot's Ref also holds the version that it pins.
type Ref struct {
	Pinned   bool
	Version  uint64
	Snapshot string
}

// Read asks for a file, or if Length is above 0 for a range, which is clipped to the file's end.
type Read struct {
	Namespace, Path string
	At              Ref
	Offset, Length  int64
	// Large says that the file is expected to be of 1 MiB or more.
	Large bool
}

// File is the answer to a Read. The caller closes Body.
type File struct {
	// At is the namespace's version that was read, and Version the one that wrote the file.
	At, Version uint64
	// Size is that of the whole file.
	Size  int64
	Label string
	Body  io.ReadCloser
}

// Listing is the answer to List.
type Listing struct {
	At    uint64
	Files []Entry
}

// Entry is one file of a Listing. Its Size is negative if the store does not say.
type Entry struct {
	Path    string
	Version uint64
	Size    int64
}

// Diff is the answer to Conn.Diff: how version To differs from version From.
type Diff struct {
	From, To uint64
	Paths    []Difference
}

// Difference is one path of a Diff. A size is negative where the path is absent.
type Difference struct {
	Path                  string
	SizeBefore, SizeAfter int64
}
