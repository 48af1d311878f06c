// Package mirror brings a namespace from one cluster to another, with its numbers, times, snapshots and branches (docs/operating.md).
//
// It is a client of both and keeps nothing. How far it has come is in the mirror's own log, which applies a version only to
// the one before it. So it can stop at any moment, and can run twice at once.
//
// A round reads the source's feed (feed.go, or old_feed.go for builds that have none), cuts that into batches (batches.go),
// sends each batch's missing blocks (blocks.go), and imports the batches in order (transfer.go).
package mirror

import (
	"context"
	"fmt"
	"hash"
	"math"
	"slices"
	"sync/atomic"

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
	// RemovedSnapshots names those that the source has had. An earlier release does not list them, so for one it must not be nil.
	RemovedSnapshots []string
	// Begun, if set, is called once there is a mirror to go on with.
	Begun func()
	// Sent, if set, is told of the bytes of each upload.
	Sent func(bytes int64)
}

// Report is what a finished mirror has.
type Report struct {
	Name string `json:"name"`
	Head uint64 `json:"head"`
	// SourceHead is above Head if the source is still being written.
	SourceHead uint64 `json:"source_head"`
	Snapshots  uint64 `json:"snapshots"`
	Branches   uint64 `json:"branches"`
	// SentBytes counts the blocks that this run has sent.
	SentBytes int64 `json:"sent_bytes"`
	// LostFiles counts those that the mirror has lost for good, as it has all that its source had lost.
	LostFiles uint64   `json:"lost_files"`
	Notes     []string `json:"notes"`
}

type job struct {
	Options
	source, mirror *site
	feed           feed
	// old is set if the source runs an earlier release.
	old bool
	// byChance is set if this run has made the mirror, and the source gave it no place.
	byChance    bool
	agreed      agreed
	protections protections
	sentBytes   atomic.Int64
	// steps counts what has been imported, by which a failure is known to have followed progress.
	steps atomic.Int64
}

// Once makes the mirror or goes on with it, until it has all that the source had at the call. Then it makes it writable.
// After an error, another call goes on where this one stopped.
func Once(ctx context.Context, options Options) (Report, error) {
	j := &job{
		Options: options,
		source:  &site{Client: options.From, name: options.Source, blame: "at the source: "},
		mirror:  &site{Client: options.To, name: options.Name},
	}
	source, mirror, err := j.open(ctx)
	if err != nil {
		return Report{}, err
	}
	if mirror.Mirror == nil {
		if err := j.checkFinished(ctx, source); err != nil {
			return Report{}, err
		}
		return j.report(ctx, source, mirror)
	}
	if j.Begun != nil {
		j.Begun()
	}
	// A source that is still being written is followed for as long as the distance halves.
	for distance := uint64(math.MaxUint64); ; {
		if err := j.catchUp(ctx); err != nil {
			return Report{}, err
		}
		if source, mirror, err = j.describe(ctx); err != nil {
			return Report{}, err
		}
		left := source.Head - min(source.Head, mirror.Head)
		if left == 0 || left > distance/2 {
			break
		}
		distance = left
	}
	var report Report
	err = j.persist(ctx, func() (err error) {
		report, err = j.finish(ctx)
		return err
	})
	return report, err
}

// open finds both namespaces, and makes the mirror if there is none.
func (j *job) open(ctx context.Context) (source, mirror *pb.Namespace, err error) {
	if source, err = j.source.describe(ctx); err != nil {
		return nil, nil, err
	}
	j.source.id, j.old = source.Id, source.Origin == nil
	if err := j.checkRemoved(ctx); err != nil {
		return nil, nil, err
	}
	if mirror, err = j.mirror.describe(ctx); errs.Is(err, errs.NotFound) {
		if err = j.create(ctx, source); err == nil {
			mirror, err = j.mirror.describe(ctx)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	j.mirror.id = mirror.Id
	if j.feed = (ownFeed{j.source, j.mirror}); j.old {
		j.feed = oldFeed{j.source, j.mirror}
	}
	if mirror.Mirror != nil {
		if err := j.learnProtections(ctx, source.Settings, mirror.Settings); err != nil {
			return nil, nil, err
		}
		_, err = j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Source{Source: j.Source + " at " + j.Where}})
	}
	return source, mirror, err
}

func (j *job) apply(ctx context.Context, step *pb.ImportRequest) (*pb.Outcome, error) {
	step.Namespace, step.SourceId = j.Name, j.source.id
	return j.To.Import(j.mirror.bind(ctx), step)
}

// describe asks the mirror first, so that the source is never seen behind it, unless it has gone back.
func (j *job) describe(ctx context.Context) (source, mirror *pb.Namespace, err error) {
	if mirror, err = j.mirror.describe(ctx); err == nil {
		source, err = j.source.describe(ctx)
	}
	switch {
	case err != nil:
	case mirror.Mirror == nil:
		err = errs.New(errs.Conflict, "somebody else has finished the mirror %s meanwhile", j.Name)
	case hasLost(source, mirror.Head):
		err = errs.New(errs.Conflict, "the mirror has version %d, which the source has since lost; save what you need of it, and begin again after `varve mirror rm %s`",
			mirror.Head, j.Name)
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
		changed := errs.Is(err, errs.NotFound) || errs.Is(err, errs.Conflict) || errs.From(err, "").GetSendBytes()
		if !changed || fruitless == maxFruitless || ctx.Err() != nil {
			return err
		}
	}
}

// finish brings what has no place among the versions, and makes the mirror writable.
func (j *job) finish(ctx context.Context) (Report, error) {
	source, mirror, err := j.describe(ctx)
	if err != nil {
		return Report{}, err
	}
	named, err := j.source.listNamed(ctx, source)
	if err == nil {
		err = j.bringSnapshots(ctx, j.withRemoved(named.snapshots), mirror.Head)
	}
	if err == nil && mirror.Mirror.LacksDeletions && !j.old {
		err = j.bringDeletions(ctx, mirror.Oldest, mirror.Mirror.DeletionsNext)
	}
	if err != nil {
		return Report{}, err
	}
	finish := &pb.ImportFinish{Head: mirror.Head, Settings: limitsOf(source.Settings)}
	if finish.BranchIds, err = j.bringBranches(ctx, named.branches, mirror.Head); err != nil {
		return Report{}, err
	}
	if err := j.bringHealed(ctx, source, &named); err != nil {
		return Report{}, err
	}
	if source, mirror, err = j.describe(ctx); err != nil {
		return Report{}, err
	}
	mirror.Branches = uint64(len(finish.BranchIds))
	report, err := j.report(ctx, source, mirror)
	if err == nil {
		_, err = j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Finish{Finish: finish}})
	}
	return report, err
}

// checkFinished is for a namespace that is no mirror now. A repeat succeeds only if there is still nothing to bring.
func (j *job) checkFinished(ctx context.Context, source *pb.Namespace) error {
	directory, err := ask[pb.ListNamespacesResponse](ctx, j.mirror, "ListNamespaces", &pb.ListNamespacesRequest{})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(directory.Namespaces, func(ns *pb.Namespace) bool { return ns.Id == j.mirror.id && ns.Mirror.GetSourceId() == source.Id }) {
		return errs.New(errs.Conflict, "namespace %s exists already, and is no mirror of that source", j.Name)
	}
	level, err := j.isLevel(ctx, source)
	if err == nil && !level || errs.Is(err, errs.NotFound) {
		return errs.New(errs.Conflict, "the mirror %[1]s is finished, and cannot take the versions, snapshots or branches of the source that it lacks; "+
			"`varve mirror create NEW --source %[2]s` makes another", j.Name, j.Source)
	}
	return err
}

// isLevel may say not_found for false.
func (j *job) isLevel(ctx context.Context, source *pb.Namespace) (bool, error) {
	named, err := j.source.listNamed(ctx, source)
	if err != nil {
		return false, err
	}
	lacking, err := j.lacking(ctx, named.snapshots)
	if err != nil || len(versionsOf(lacking)) > 0 {
		return false, err
	}
	for _, branch := range named.branches {
		equal, err := j.sumBoth(ctx, func(ctx context.Context, s *site, sum hash.Hash) error { return sumBranch(ctx, s, branch, sum) })
		if err != nil || !equal {
			return false, err
		}
	}
	return true, j.mirror.checkRetained(ctx, source.Head)
}

func (j *job) report(ctx context.Context, source, mirror *pb.Namespace) (Report, error) {
	r := Report{
		Name: j.Name, Head: min(mirror.Head, source.Head), SourceHead: source.Head, Snapshots: mirror.Snapshots, Branches: mirror.Branches,
		SentBytes: j.sentBytes.Load(), Notes: append([]string{}, mirror.Notes...),
	}
	if r.SourceHead > r.Head {
		r.Notes = append(r.Notes, "the source is still being written, and its later versions were not brought")
	} else if source.Snapshots > mirror.Snapshots || source.Branches > mirror.Branches {
		r.Notes = append(r.Notes, "the source is still being written, and its latest snapshots or branches were not brought")
	}
	if source.Mirror != nil {
		r.Notes = append(r.Notes, "the source is itself a mirror that is not finished, and may lack versions and snapshots of its own source")
	}
	if j.old {
		r.Notes = append(r.Notes, "the source's release does not tell S3's ETags and folder markers, the deletions of expired versions, or what a branch has moved, "+
			"deleted as a folder or written on a condition; see \"From earlier releases\" in docs/operating.md before you give the source up")
	}
	if source.Public && !mirror.Public {
		r.Notes = append(r.Notes, "the source is public, and this is not; `varve ns set "+j.Name+" --public` opens it")
	}
	if j.protections.weaker.Load() {
		r.Notes = append(r.Notes, "some files chose a protection at the source that this namespace has no equal of, and are weaker here; `varve ns set "+j.Name+"` raises it")
	}
	if j.byChance {
		r.Notes = append(r.Notes, "the source has set no version numbers aside for this mirror, so only chance keeps it from those of its other mirrors")
	}
	var err error
	if r.LostFiles, err = j.mirror.countLost(ctx); r.LostFiles > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("files whose bytes are lost for good (%d) are here without them; `varve lost %s` lists them, "+
			"and each heals when the same content is uploaded", r.LostFiles, j.Name))
	}
	return r, err
}
