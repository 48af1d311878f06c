// Package check records what clients send to a cluster and get back while its nodes fail, and checks that
// record against lab/check/promises.md.
//
// It knows Varve only as a user does, through the HTTP API, the metrics and the Go client. It opens no socket but through its
// transport and no file until a record is kept, so it runs unchanged on simulated time. The check is exact and needs no
// search: every commit signs the version that it makes, so the cluster's own history says which order it claims,
// and every answer is then held against a plain model that is run in that order. Porcupine then looks for an order by itself.
//
//	run, err := check.Start(ctx, config)
//	// Faults fall.
//	record := run.Finish(ctx)
//	verdict := check.Check(record, check.FloorsOf(record))
package check

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	recordFormat = 5

	// signaturePath is an empty file that every commit rewrites, with its Write's ID in the content type.
	signaturePath   = "signature"
	signaturePrefix = "application/x-write-"
	// ledgerFolder takes the signatures where versions expire. Each commit leaves an empty file of its own there,
	// so the head alone tells who made every version, and no two transactions conflict over it.
	ledgerFolder = "z/"
)

// The kinds of Call.
const (
	kindWrite  = "write"
	kindSettle = "settle"
	kindRead   = "read"
	kindStat   = "stat"
	kindList   = "list"
	kindDiff   = "diff"
	kindLog    = "log"
	kindShow   = "show"
	kindAudit  = "audit"
)

// The ways in which a Write ends a transaction.
const (
	endCommit = "commit"
	endAbort  = "abort"
)

// The codes of a Call, beside those of the API.
const (
	CodeOK = "ok"
	// codeLost is a single attempt that got no whole reply. It may still be on its way.
	codeLost = "lost"
	// codeMalformed is a reply that breaks the API, such as an error with no code.
	codeMalformed = "malformed"
	// CodeSendBytes is any error that asks for the bytes of a skipped block.
	CodeSendBytes = "send_bytes"
)

// What a probe expects, given the nodes that are out at the time.
const (
	ExpectSuccess = "success"
	ExpectRefusal = "refusal"
)

// Record is all that Check needs. Its times are on one monotonic clock, from the start of the run.
type Record struct {
	Format int
	Seed   uint64
	// Epoch is the start of the run by the wall clock, and LoadEnded when the jobs were told to stop.
	Epoch     time.Time
	Load      Load
	LoadEnded time.Duration
	// Untold says that any fault within the promises may have fallen, noted or not. Then disks may be full, calls slow, packs
	// crowded into a zone and audits unclean, until the cluster has been whole again. AllNoted says that Faults has them all.
	Untold, AllNoted bool
	// Waits are those of AwaitWhole, and Work is how far the nodes' counters were seen to rise.
	Waits []Wait             `json:",omitempty"`
	Work  map[string]float64 `json:",omitempty"`
	// CutShort says that the last waits ran out of Config.WaitAtMost, so that healing and collection may not have been seen.
	CutShort bool `json:",omitempty"`
	// Zones gives each node's zone.
	Zones  map[string]string
	Faults []Fault
	// Wiped are the nodes that lost their disks, in the last fault.
	Wiped      []string
	Namespaces []*History
	// Surveys are taken only in the runs that heal, in which nodes may also have Joined.
	Surveys []*Survey `json:",omitempty"`
	Joined  []string  `json:",omitempty"`
}

// Fault is a time during which nodes were out.
type Fault struct {
	Kind  string
	Nodes []string
	// Begun is before the first node went, and Ended after the last came back.
	Begun, Ended time.Duration
	// From and Until bound the time in which all the nodes were surely out: none could vote, or reach another node.
	// Leave them unset for a fault that does less, such as a slow disk or a partition whose sides work.
	From, Until time.Duration
	// Dead says that they ran no code in that time, so that none can have taken a shard.
	Dead bool `json:",omitempty"`
	// NewLeaders counts the namespaces that had another leader afterwards, and NewCollectors those whose versions expire.
	NewLeaders, NewCollectors int
	// Erased counts the shards of expiring namespaces that were on the disks before it, and not even in the trash after it.
	Erased      int
	ErasedBytes int64 `json:",omitempty"`
	// Replicas are the namespaces' as the nodes went, in runs where they move. Without them, an Untold run goes by the Seats.
	Replicas map[string][]string `json:",omitempty"`
	// Crashed was started again, after a kill or a stop, while the others were out. A group that has no majority with it
	// waits for Awaited among them (rule 8).
	Crashed, Awaited string `json:",omitempty"`
	// AllStopped says that the whole cluster had stopped cleanly.
	AllStopped bool `json:",omitempty"`
	// Beyond says that more was lost than is covered, after the read-back. Nothing has to heal then.
	Beyond bool `json:",omitempty"`
	// Harm is set if the cluster has to heal afterwards.
	Harm *Harm `json:",omitempty"`
}

// History is the record of one namespace.
type History struct {
	Name, Protection string
	Replicas         []string
	// Copies and Stripe are 3 and 6+3 if they are unset.
	Copies uint32
	Stripe client.Stripe
	// Seats are where the group was seen to be, in the order of their ends.
	Seats []Seat `json:",omitempty"`
	// Versions expire if KeepVersions is set.
	KeepVersions uint64
	KeepFor      time.Duration
	QuotaBytes   uint64 `json:",omitempty"`
	// Thins keeps the last version of each hour too, and Thinned is what came of that.
	Thins   bool     `json:",omitempty"`
	Thinned *Thinned `json:",omitempty"`
	// Writes are indexed by their IDs.
	Writes []*Write `json:"-"`
	Calls  []*Call  `json:"-"`
	// Head and Snapshots are what the namespace held once all had ended. The calls marked Final read them back.
	Head      uint64
	Snapshots map[string]uint64
	// Labels are those of the snapshots that have any.
	Labels map[string]map[string]string `json:",omitempty"`
	// Unread is what cut the read-back short.
	Unread string `json:",omitempty"`
}

// Seat is one look at a namespace's group.
type Seat struct {
	Start, End time.Duration
	Leader     string
	Replicas   []string
}

// Wait is one for the cluster to be whole. If that did not come, Lack says how the Last survey fell short.
type Wait struct {
	Start, End time.Duration
	Lack       string `json:",omitempty"`
	Last       *Survey
}

// Write is one commit, or one step in the life of a snapshot or transaction, however often it is sent.
type Write struct {
	ID      int
	Changes []Change `json:",omitempty"`
	IfHead  *uint64  `json:",omitempty"`
	Key     string   `json:",omitempty"`
	// Protection overrides the namespace's. Only the Go client sends it.
	Protection string `json:",omitempty"`
	// StolenKey says that another write, with other contents, had already succeeded under the key.
	StolenKey bool `json:",omitempty"`
	// Snapshot is a name for version Of, or for the newest if that is 0.
	Snapshot string `json:",omitempty"`
	Of       uint64 `json:",omitempty"`
	Remove   bool   `json:",omitempty"`

	// Ledger signs in ledgerFolder. Skip does not upload large blocks that the namespace may have.
	Ledger, Skip bool `json:",omitempty"`
	// TTL begins a transaction, at version Of if that is set.
	TTL      time.Duration `json:",omitempty"`
	ReadOnly bool          `json:",omitempty"`
	// Branch is the name, if it begins one. Its TTL is then endless, and is not sent.
	Branch string `json:",omitempty"`
	// In is the ID of the Write that began transaction Ref. The changes go into it, or End ends it. With neither, it is signed.
	In       int    `json:",omitempty"`
	Ref, End string `json:",omitempty"`
	// OnConflict is for a commit that follows one which lost.
	OnConflict string `json:",omitempty"`
	// IfState is that of the review which a merge follows. Late is a write to the branch after that review.
	IfState string `json:",omitempty"`
	Late    bool   `json:",omitempty"`

	// Labelled gives a commit or a snapshot labels.
	Labelled bool `json:",omitempty"`
	// Limited is sent with a folder's access key, and Beyond says that this does not allow it.
	Limited, Beyond bool `json:",omitempty"`

	// S3 goes through that door, once, and signs the file that it puts. IfMatch is the ETag of the version in its condition.
	S3, Multipart bool   `json:",omitempty"`
	IfMatch       string `json:",omitempty"`
}

// Change is a put if it has Content, a copy or move if it has From, and otherwise a delete.
// A Path that ends in "/" makes it recursive, and then it may find nothing. Restore makes it what it was at FromVersion.
type Change struct {
	Path          string
	Content       *Content `json:",omitempty"`
	From          string   `json:",omitempty"`
	FromVersion   uint64   `json:",omitempty"`
	Move, Restore bool     `json:",omitempty"`
	IfVersion     *uint64  `json:",omitempty"`
}

// Call is one HTTP attempt, or one call of the Go client, and its answer.
type Call struct {
	Kind string
	// Gateway is empty for the Go client, which picks its own.
	Gateway    string `json:",omitempty"`
	S3         bool   `json:",omitempty"`
	Start, End time.Duration
	Expect     string `json:",omitempty"`
	Final      bool   `json:",omitempty"`

	// Write is an ID. Calls with the same Request carried the same request ID.
	Write, Request int `json:",omitempty"`
	// A read asks for a Snapshot, else for version Pin, else for the newest. A Length of 0 is the whole file.
	Snapshot, Path string `json:",omitempty"`
	Pin            uint64 `json:",omitempty"`
	Offset, Length int64  `json:",omitempty"`
	// Or it asks transaction Ref, which Write In began. The answer to a begin has its Ref too.
	In  int    `json:",omitempty"`
	Ref string `json:",omitempty"`
	// Short is a listing of the top folder that stops before the sheaves and the ledger.
	Short bool `json:",omitempty"`
	// Member is the file to read, if Path is a sheaf. A diff goes from the snapshot or Pin to version To.
	Member int    `json:",omitempty"`
	To     uint64 `json:",omitempty"`
	// Label filters a log.
	Label string `json:",omitempty"`
	// Limited and Beyond are as in a Write.
	Limited, Beyond bool `json:",omitempty"`

	Code    string
	Message string `json:",omitempty"`
	// Version is the one that was made, named or read. In a conflict it is the head.
	Version                  uint64 `json:",omitempty"`
	Replayed, Settled, Stale bool   `json:",omitempty"`
	// Files were listed, read or, in a conflict, blamed.
	Files  []File  `json:",omitempty"`
	Digest string  `json:",omitempty"`
	Blocks []Block `json:",omitempty"`
	// Tag is a hash of the ETag that a single attempt at a read was given.
	Tag uint64 `json:",omitempty"`
	// Signature is the content type, in a listing, of the file that signs the version.
	Signature string `json:",omitempty"`
	// State is that of a review, whose Version is the branch's base, and whose Files are its conflicts.
	State string `json:",omitempty"`
	// etag is the one that an S3 read was given.
	etag string
	// Reached is the version that a listing was on when it failed.
	Reached      uint64              `json:",omitempty"`
	SkippedBytes int64               `json:",omitempty"`
	Differences  []client.Difference `json:",omitempty"`
	Usage        *Usage              `json:",omitempty"`
	Audit        *client.Audit       `json:",omitempty"`
}

// Usage is what a namespace says that it keeps.
type Usage struct {
	Oldest, Transactions, StoredBytes, ReclaimableBytes uint64
	RawBytes                                            uint64 `json:",omitempty"`
	// AtRest says that the load had stopped, and that collection had had its time. Then Cited are the snapshots' versions.
	AtRest bool     `json:",omitempty"`
	Cited  []uint64 `json:",omitempty"`
	// Parts are the versions of those that have only one folder. Cited also has those that thinning keeps.
	Parts []uint64 `json:",omitempty"`
}

// File is a path as an answer described it.
type File struct {
	Path    string
	Version uint64
	Size    int64
}

// Block is a piece of a file as a stat described it.
type Block struct {
	Size       int64
	Protection string
	Nodes      []string
}

// uniqueSeeds is the least seed that no two writes share.
const uniqueSeeds = 1 << 48

// Content stands for bytes that can be made again.
type Content struct {
	Seed uint64
	Size int64
	// Kept has the sizes, with spaces between them, of the first blocks, which an append names and does not send.
	Kept string `json:",omitempty"`
}

// Bytes makes them.
func (c Content) Bytes() []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], c.Seed)
	data := make([]byte, c.Size)
	_, _ = rand.NewChaCha8(key).Read(data) // It never fails.
	return data
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:12])
}

func (c *Call) isWrite() bool { return c.Kind == kindWrite || c.Kind == kindSettle }

func (c *Call) isFreshRead() bool { return !c.isWrite() && c.Snapshot == "" && c.Pin == 0 && c.In == 0 }

// isCommit reports whether the write is to make a version.
func (w *Write) isCommit() bool {
	return w.Snapshot == "" && w.TTL == 0 && (w.In == 0 || w.End == endCommit)
}

func (w *Write) sentTTL() time.Duration {
	if w.Branch != "" {
		return 0
	}
	return w.TTL
}

func (h *History) expires() bool { return h.KeepVersions != 0 }

func (c *Call) inDoubt() bool { return c.Code == codeLost || c.Code == "unknown" }

// TakesMajority reports whether the fault's nodes are most of the replicas.
func (f Fault) TakesMajority(replicas []string) bool {
	left := slices.DeleteFunc(slices.Clone(replicas), func(node string) bool { return slices.Contains(f.Nodes, node) })
	return 2*len(left) <= len(replicas)
}

// WithCrashed counts the node that crashed as out too.
func (f Fault) WithCrashed() Fault { return Fault{Nodes: append(slices.Clone(f.Nodes), f.Crashed)} }

// replicasOf returns where the namespace's replicas were during the fault.
func (f Fault) replicasOf(h *History) []string {
	if f.Replicas != nil {
		return f.Replicas[h.Name]
	}
	return h.Replicas
}

// span is all the time in which the fault may have been in force.
func (f Fault) span() (from, until time.Duration) {
	until = max(f.Begun, f.Ended, f.Until)
	if f.Harm != nil {
		until = max(until, f.Harm.Ended)
	}
	return f.Begun, until
}
