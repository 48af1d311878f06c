// Package mirror brings a namespace from one cluster to another, with its numbers, times, snapshots and branches (docs/mirrors.md).
//
// It is a client of both and keeps nothing. How far it has come is in the mirror's own log, which applies a version only to
// the one before it. So it can stop at any moment, and can run twice at once.
//
// A round reads the source's feed (feed.go), cuts that into batches (batches.go),
// sends each batch's missing blocks (blocks.go), and imports the batches in order (transfer.go). Snapshots (named.go) and branches
// (branches.go) follow, and all is compared with the source (shortfall.go) before the finish (finish.go).
// A mirror that follows repeats those steps (follow.go) until it is promoted (promote.go).
package mirror

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxFruitless is how often in a row work is begun again, after a change on either side, without getting further.
const maxFruitless = 5

// Options say what is to be mirrored where.
type Options struct {
	// From needs only the right to read. To needs the cluster's admin.
	From, To *client.Client
	// Source is the namespace at From, and Name the mirror at To.
	Source, Name string
	// Where tells people which cluster the source is in.
	Where string
	// Create shapes the mirror if it is new. Unless it says something of protection, that is the source's.
	Create client.CreateOptions
	// Force makes a mirror even if only chance keeps its version numbers from those of another (place.go),
	// or its source is an unfinished mirror (keys.go).
	Force bool
	// Begun, if set, is called once there is a mirror to go on with.
	Begun func()
	// Sent, if set, is told of the bytes of each upload.
	Sent func(bytes int64)
	// OnLevel and OnTrouble, if set, are told by Follow of the head after each round, and of each new fault that it waits out.
	OnLevel   func(head uint64)
	OnTrouble func(error)
	// OnMissed, if set, is told that the source let the versions between two expire before a mirror that follows had them.
	OnMissed func(after, before uint64)
	// SnapshotGrace, unless it is 0, replaces the 30 s for which a mirror that follows keeps each version, whatever its retention.
	SnapshotGrace time.Duration
	// MostKept, unless it is 0, replaces the million versions that such a mirror can keep from before a skip.
	MostKept uint64
}

// Report is what a finished mirror has.
type Report struct {
	Name string `json:"name"`
	Head uint64 `json:"head"`
	// SourceHead is above Head if the source is still being written.
	SourceHead uint64 `json:"source_head"`
	Snapshots  uint64 `json:"snapshots"`
	Branches   uint64 `json:"branches"`
	// LevelAt is set by a forced promotion: the last moment of which the mirror has all that its source had.
	LevelAt time.Time `json:"level_at,omitzero"`
	// SentBytes counts the blocks that this run has sent.
	SentBytes int64 `json:"sent_bytes"`
	// LostFiles counts those that the mirror has lost for good, as it has all that its source had lost.
	LostFiles uint64   `json:"lost_files"`
	Notes     []string `json:"notes"`
}

type job struct {
	Options
	source, mirror *site
	// sourceIsUnfinished is set if the source is itself a mirror that is still being filled. It may then lack idempotency keys and
	// ended branches, and cannot tell what has been written to an open one.
	sourceIsUnfinished bool
	// finished is set once the mirror is known to be. healing are the transactions that this run has then begun.
	finished bool
	healing  sync.Map
	// following is set if the mirror has begun to follow its source, and so has a retention of its own. keysFrom is then the
	// source's logged time before which it has all idempotency keys, and sourceHead the newest version that was seen there.
	following  bool
	keysFrom   uint64
	sourceHead atomic.Uint64
	// reached is the source's head that this run has last caught up with.
	reached uint64
	// created is set if this run has made the mirror.
	created     bool
	agreed      agreed
	protections protections
	sentBytes   atomic.Int64
	// steps counts what has been imported, by which a failure is known to have followed progress.
	steps atomic.Int64
}

func newJob(options Options) *job {
	return &job{
		Options: options,
		source:  &site{Client: options.From, name: options.Source, blame: "at the source: "},
		mirror:  &site{Client: options.To, name: options.Name},
	}
}

// Once makes the mirror or goes on with it, until it has all that the source had at the call. Then it makes it writable.
// After an error, another call goes on where this one stopped.
func Once(ctx context.Context, options Options) (Report, error) {
	j := newJob(options)
	mirror, err := j.open(ctx)
	if err != nil {
		return Report{}, err
	}
	j.finished = mirror.Mirror == nil
	if j.finished {
		return j.repeat(ctx)
	}
	if j.Begun != nil {
		j.Begun()
	}
	following := mirror.Mirror.Following
	j.following, j.keysFrom = following != nil, following.GetRound().GetKeysLoggedMs()
	report, err := j.catchUpAndEnd(ctx, func(ctx context.Context, finish *pb.ImportFinish) error {
		_, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Finish{Finish: finish}})
		return err
	})
	if err == nil {
		j.endHold(ctx, following.GetContact().GetSourceHold())
	}
	return report, err
}

// catchUpAndEnd gives `finish` the step that makes the mirror writable, once that has all that the source had at the call.
func (j *job) catchUpAndEnd(ctx context.Context, finish func(context.Context, *pb.ImportFinish) error) (Report, error) {
	owed, err := j.source.listTransactions(ctx, true)
	if err != nil {
		return Report{}, err
	}
	// A source that is still being written is followed for as long as the distance halves.
	for distance := uint64(math.MaxUint64); ; {
		if err := j.catchUp(ctx); err != nil {
			return Report{}, err
		}
		source, mirror, err := j.describe(ctx)
		if err != nil {
			return Report{}, err
		}
		left := source.Head - min(source.Head, mirror.Head)
		if left == 0 || left > distance/2 {
			break
		}
		distance = left
	}
	return (&ending{job: j, owed: owed, finish: finish}).run(ctx)
}

// open finds both namespaces, and makes the mirror if there is none.
func (j *job) open(ctx context.Context) (mirror *pb.Namespace, _ error) {
	source, err := j.source.describe(ctx)
	if err != nil {
		return nil, err
	}
	j.source.id, j.sourceIsUnfinished = source.Id, source.Mirror != nil
	j.source.takesLabels = source.ClusterLevel > 0 // Until the mirror is found, nothing that is read is imported.
	j.source.givesTickets = source.ClusterLevel > 0
	if err := j.checkLevels(ctx, source); err != nil {
		return nil, err
	}
	mirror, err = j.mirror.describe(ctx)
	isNew := errs.Is(err, errs.NotFound)
	willFill := isNew || mirror.GetMirror() != nil
	if willFill && j.sourceIsUnfinished && !j.Force {
		return nil, errUnfinishedSource()
	}
	if willFill && j.following {
		if err := j.checkFollowable(ctx); err != nil {
			return nil, err
		}
	}
	if isNew {
		if err := j.create(ctx, source); err != nil {
			return nil, err
		}
		j.created = true
		mirror, err = j.mirror.describe(ctx)
	}
	if err != nil {
		return nil, err
	}
	j.mirror.id = mirror.Id
	j.source.takesLabels, j.mirror.takesLabels = source.ClusterLevel > 0 && mirror.ClusterLevel > 0, mirror.ClusterLevel > 0
	if err := j.learnProtections(ctx, source.Settings, mirror.Settings); err != nil || mirror.Mirror == nil {
		return mirror, err
	}
	_, err = j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Source{Source: j.Source + " at " + j.Where}})
	return mirror, err
}

func (j *job) apply(ctx context.Context, step *pb.ImportRequest) (*pb.Outcome, error) {
	if j.finished && step.GetLost() != nil {
		return &pb.Outcome{}, nil // It knows that they are.
	}
	step.Namespace, step.SourceId = j.Name, j.source.id
	return j.To.Import(j.mirror.bind(ctx), step)
}

// describe asks the mirror first, so that the source is never seen behind it, unless it has gone back.
func (j *job) describe(ctx context.Context) (source, mirror *pb.Namespace, err error) {
	mirror, err = j.mirror.describe(ctx)
	if err == nil {
		source, err = j.source.describe(ctx)
	}
	switch {
	case err != nil:
	case mirror.Mirror == nil:
		err = errs.New(errs.Conflict, "somebody else has finished the mirror %s meanwhile", j.Name)
	case hasLost(source, mirror.Head):
		err = halt{errs.New(errs.Conflict, "the mirror has version %[1]d, which the source has since lost; keep what it has with `varve mirror promote %[2]s --force`, "+
			"or begin again after `varve mirror rm %[2]s`", mirror.Head, j.Name)}
	}
	return source, mirror, err
}

func hasLost(source *pb.Namespace, version uint64) bool {
	return version > source.Head || slices.ContainsFunc(source.Recoveries, func(r *pb.Recovery) bool { return r.LastVersion < version && version < r.ResumedVersion })
}

// persist repeats work that has met a change: a version has expired, a block has lost a shard, or another run has come first.
// The clients have already waited out what faults they can.
func (j *job) persist(ctx context.Context, work func() error) error {
	for fruitless := 0; ; fruitless++ {
		before := j.steps.Load()
		err := work()
		if j.steps.Load() != before {
			fruitless = 0
		}
		if !metChange(err) || fruitless == maxFruitless || ctx.Err() != nil {
			return err
		}
	}
}

func metChange(err error) bool {
	if halts(err) {
		return false
	}
	return errs.Is(err, errs.NotFound) || errs.Is(err, errs.Conflict) || errs.From(err, "").GetSendBytes()
}
