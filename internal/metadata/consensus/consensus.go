// Package consensus runs many Raft groups on one node. They share a log, its syncs, the tables and the
// links to each peer. It knows no command: a Machine gives each group's entries their meaning.
//
// It promises that a command reported as applied is on a majority's disks, and is applied once by every
// replica; that every call ends in bounded time with a true answer, if only "unknown"; and that a
// replica which may have forgotten something does not run, or is in recovery until that can do no harm.
//
// One goroutine, the loop, owns every Raft state machine, and never waits for a sync or an apply:
//
//	Propose, Fresh, peers ──▶ loop ──▶ peers
//	                          │ ▲
//	                          ▼ │
//	         the log's writer, the appliers, snapshot streams
//
// Beside them, the reclaimer flushes the tables and retires the log's oldest segments, and checkers
// hash rows and scrub files (digest.go, damage.go).
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// MaxCommandBytes bounds one command, so that an entry always fits in a message.
const MaxCommandBytes = 12 << 20

// ReplicaID is a Raft ID.
type ReplicaID = quorum.ReplicaID

// NewReplicaID names the replica of that generation on a peer.
func NewReplicaID(p transport.Peer, generation uint32) ReplicaID {
	return quorum.NewReplicaID(p, generation)
}

// Machine is a group's state machine. Calls for one group never overlap.
type Machine interface {
	// Apply runs one committed command, which it must not change. Many commands share one batch, which is
	// committed with the applied index. The result goes to the local proposer, if there is one.
	// A failed batch stops this replica, and only this one, for good.
	Apply(batch *tables.Batch, index uint64, command []byte) (result any)
	// Finish writes what Apply kept in memory, before the batch commits.
	Finish(batch *tables.Batch)
	// Applied is called after the batch has committed, and before results and fresh reads are released.
	Applied()
}

// Config says where a host keeps its groups, and how it reaches its peers.
type Config struct {
	// Stages, if not nil, is told where checked proposals and fresh reads have waited.
	Stages *stages.Times

	FS  vfs.FS
	Dir string
	Net *transport.Net
	Log *slog.Logger
	// Open makes a group's machine from its rows: after Found, at each start, and again after a snapshot has
	// replaced them. It is not called for a replica that has no state yet. It must not keep the rows.
	Open func(group uint64, rows *tables.Reader) (Machine, error)
	// Parts, Unordered, History, Passing and MemoryBytes are those of tables.Options.
	Parts       []string
	Unordered   []byte
	History     []byte
	Passing     []byte
	MemoryBytes int64
	// Tick is Raft's unit of time; 0 means 50 ms. A heartbeat is sent every 2, and an election follows 10 to 20 without one.
	Tick time.Duration
	// Beat is the least that a host which is short of cores gathers proposals and fresh reads for (beat.go). With 0 nothing waits.
	Beat time.Duration
	// MaxLogBytes bounds the shared log, but while it is stretched for a follower's snapshot; 0 means 256 MiB.
	MaxLogBytes int64
	// KeptLogBytes is how much more it may keep for followers that are away or behind (kept_log.go). 0 means none.
	KeptLogBytes int64
	// SpareBytes, if set, says how much of the disk is free beyond its reserve. It must not block.
	SpareBytes func() int64
	// AtLevelThree reports whether every node knows the messages and files of that level. It must not block, and nil means that they may not.
	AtLevelThree func() bool
	// MustExist says that a host has been opened here before, so that a blank Dir is a loss and not a beginning.
	MustExist bool
	// Heal has Open set a damaged log and tables aside, where it would fail. It keeps a small file beside Dir.
	// The node then needs no operator; no gain was measured. It is off for a host with no peers to refill it, as in tests.
	// Turn it on where peers can, as a node does (journal 28).
	Heal bool
	// CompareEvery is how often a group that has changed compares its replicas' rows, and ScrubEvery how often one
	// that has not. The files are scrubbed at the shorter of the two. A CompareEvery of 0 means none of it.
	CompareEvery, ScrubEvery time.Duration
	// Recovering says that the disk may be an older image, so every replica found on it starts in recovery.
	Recovering bool
	// Directory may be nil.
	Directory Directory
	// Uptime, if set, is kept by this host.
	Uptime *Uptime
	// Outage, if set, hears of Uptime in which a group could decide nothing. It runs on the loop, and must not block.
	Outage func(group uint64, lasted time.Duration)
	// Elected, if set, hears that a replica here leads in another's place. It runs on the loop, and must not block.
	Elected func(group uint64, leader, former ReplicaID)
}

const (
	defaultTick        = 50 * time.Millisecond
	defaultMaxLogBytes = 256 << 20
	leastMaxLogBytes   = 256 << 10

	heartbeatTicks = 2
	electionTicks  = 10
)

// NotLeader refuses a request that only the leader can serve. Nothing was done, and nothing will be.
type NotLeader struct {
	Leader ReplicaID // a hint, or 0
}

func (e *NotLeader) Error() string {
	if e.Leader == 0 {
		return "this replica is not the leader, and knows of none"
	}
	return fmt.Sprintf("this replica is not the leader; %v may be", e.Leader)
}

// ErrNoGroup says that the node has no replica of the group.
var ErrNoGroup = errors.New("this node has no replica of the group")

// Status is what one replica knows of its group.
type Status struct {
	Self, Leader     ReplicaID
	Term, Applied    uint64
	Commit           uint64 // no peer has been told of a higher one
	Voters, Learners []ReplicaID
	Notaries         []ReplicaID // a Notaries
	CaughtUp         []ReplicaID // on the leader: itself, and those that answer and keep pace
	Fed              uint64      // on the leader: it rises for as long as a learner is catching up
	Idle             bool
	// InStep has CaughtUp, and those that get each commit within an election's time. A slow disk keeps a busy group's follower
	// out of CaughtUp for good, and yet the group could go on with it at once.
	InStep []ReplicaID
	// JustElected says of a leader that its followers have had too little time to get in step.
	JustElected bool
	// Incoming and Outgoing are the two voters that share a vote, or 0.
	Incoming, Outgoing ReplicaID
	// Unaided says of a leader that no other voter is about to apply what it has committed: each is away, lacks entries, or has very much to apply.
	Unaided bool
	// Disputed says that the replica differs from another, and that no majority has said which is right.
	// It says so once no crash can undo that. InDoubt says so at once, and is for whoever would believe the rows.
	Disputed, InDoubt bool
	// Origin is the replica whose mistakes this one's rows would share: itself, unless they are an unconfirmed copy.
	Origin ReplicaID
	// Recovering says that the replica takes no part in its group yet.
	Recovering bool
	// WaitingFor names the voters, or else the notaries, whose answers would end its recovery; or after that, while the group has no
	// leader, the one with a newer log than this replica's, below which it will not vote. On a leader or
	// candidate whose notaries do not answer, it names the voters without whom nothing can be decided.
	WaitingFor []ReplicaID
	// Early says that it is too soon to take that for a wait: they have had no time to answer, or the notaries to do so for them.
	Early bool
	// LacksCommits says that the notaries know of commits that no voter has. Only a newer disk or a new era ends that.
	LacksCommits bool
	// BehindNotes says that no voter which has answered has them, though one that is waited for may.
	BehindNotes bool
	Stopped     error // why the replica does not run, or nil
}
