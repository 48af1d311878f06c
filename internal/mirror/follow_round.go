package mirror

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// snapshotGrace is how long after a version has come its snapshot may be made, whatever the mirror's own retention.
	snapshotGrace = 30 * time.Second
	healEvery     = 10 * time.Minute
	mostLacking   = 20
)

// seen is what this run's rounds have brought. It holds only while the mirror's last round is this run's too: otherwise another
// run has been at work, or the mirror has been recovered.
type seen struct {
	roundID  uint64
	recorded time.Time
	// levelAt is when the last round began that brought the branches too.
	levelAt time.Time
	// These are the source's moments up to which all has come, and its snapshots, and its branches.
	asOf, snapshotsAsOf, branchesAsOf uint64
	hasSnapshots, branchesOwed        bool
	lackingSnapshots, lackingBranches []string
	endedDigest                       string
	branchesDue, healingDue           time.Time
	// graceHead was the source's at graceBegan.
	graceHead  uint64
	graceBegan time.Time
}

func (s *seen) lacksBranchesOf(at *pb.FeedPosition) bool {
	return s.branchesOwed || s.branchesAsOf != at.AsOf
}

// round brings all that the source has backed up, and then has the mirror record that.
func (f *follower) round(ctx context.Context) error {
	began := time.Now()
	source, mirror, err := f.describe(ctx)
	if err != nil {
		return err
	}
	state := mirror.Mirror.Following
	if state == nil { // A recovery has gone back to before the first contact.
		return f.contact(ctx)
	}
	f.sourceHead.Store(source.Head)
	if state.Round.GetId() != f.seen.roundID {
		f.seen, f.agreed = seen{roundID: state.Round.GetId()}, agreed{}
	}
	if err := f.tendHold(ctx); err != nil {
		return err
	}
	// A branch that is not listed here has ended before the position, so its merge comes before it is dropped.
	open, err := f.source.listTransactions(ctx, true)
	if err != nil {
		return err
	}
	at, err := f.source.backedUp(ctx)
	if err != nil {
		return err
	}
	isIdle := at.AsOf == f.seen.asOf && !f.seen.lacksBranchesOf(at)
	if !isIdle || time.Since(f.seen.recorded) > contactEvery {
		skipsBranches := f.seen.lacksBranchesOf(at) && time.Now().Before(f.seen.branchesDue)
		err = f.bringUpTo(ctx, at, source, mirror)
		if err == nil && f.seen.lacksBranchesOf(at) && !skipsBranches {
			err = f.followBranches(ctx, at, open)
		}
		if err == nil && !skipsBranches {
			f.seen.levelAt = began
		}
		if err == nil {
			err = f.record(ctx, at, source, state.Round)
		}
	}
	if err != nil || state.PromotionAsked == 0 {
		return err
	}
	return f.preparePromotion(ctx, state.PromotionAsked)
}

// bringUpTo leaves out the branches.
func (f *follower) bringUpTo(ctx context.Context, at *pb.FeedPosition, source, mirror *pb.Namespace) error {
	if err := f.learnProtections(ctx, source.Settings, mirror.Settings); err != nil {
		return err
	}
	if err := f.reach(ctx, at.Head); err != nil {
		return err
	}
	if at.AsOf != f.seen.asOf {
		f.keysFrom = mirror.Mirror.Following.Round.GetKeysLoggedMs()
		if err := f.bringListed(ctx, at.Head); err != nil {
			return err
		}
	}
	if !f.seen.hasSnapshots || at.SnapshotsAsOf != f.seen.snapshotsAsOf {
		if err := f.followSnapshots(ctx, at); err != nil {
			return err
		}
	}
	if mirror.Mirror.LacksDeletions {
		if err := f.resumeDeletions(ctx); err != nil {
			return err
		}
	}
	return f.healIfDue(ctx, source)
}

// followSnapshots leaves those of later versions to the next round. They were made after the position, so that has another.
func (f *follower) followSnapshots(ctx context.Context, at *pb.FeedPosition) error {
	theirs, err := f.source.listSnapshots(ctx)
	if err == nil {
		err = f.bringSnapshots(ctx, theirs, at.Head)
	}
	if err != nil {
		return err
	}
	ours, err := f.mirror.listSnapshots(ctx)
	if err != nil {
		return err
	}
	missed := map[string]bool{}
	for _, snapshot := range ours {
		missed[snapshot.Name] = snapshot.Removed
	}
	f.seen.hasSnapshots, f.seen.snapshotsAsOf, f.seen.lackingSnapshots = true, at.SnapshotsAsOf, nil
	for _, snapshot := range theirs {
		if missed[snapshot.Name] && !snapshot.Removed {
			f.seen.lackingSnapshots = append(f.seen.lackingSnapshots, snapshot.Name)
		}
	}
	return nil
}

// resumeDeletions is for a skip whose run was cut off before those had come.
func (f *follower) resumeDeletions(ctx context.Context) error {
	mirror, err := f.mirror.describe(ctx)
	if err != nil || !mirror.Mirror.GetLacksDeletions() {
		return err
	}
	return f.bringDeletions(ctx, mirror.Oldest, mirror.Mirror.DeletionsNext)
}

func (f *follower) healIfDue(ctx context.Context, source *pb.Namespace) error {
	if time.Now().Before(f.seen.healingDue) {
		return nil
	}
	// It is not tried again sooner if it fails, since versions must go on coming beside a file that neither side can read.
	f.seen.healingDue = time.Now().Add(healEvery)
	named, err := f.source.listNamed(ctx)
	if err != nil {
		return err
	}
	return f.bringHealed(ctx, source, &named)
}

func (f *follower) record(ctx context.Context, at *pb.FeedPosition, source *pb.Namespace, last *pb.ImportRound) error {
	lacking := slices.Concat(f.seen.lackingSnapshots, f.seen.lackingBranches)
	round := &pb.ImportRound{
		AfterId: last.GetId(), Id: rand.Uint64() | 1<<63, TookMs: uint64(time.Since(f.seen.levelAt).Milliseconds()), KeysLoggedMs: at.LoggedMs,
		KeepFrom: f.keepFrom(at, source, last), Limits: f.limitsOf(source.Settings), Lacking: lacking[:min(len(lacking), mostLacking)],
	}
	_, err := f.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Round{Round: round}})
	if err != nil {
		return err
	}
	f.seen.roundID, f.seen.recorded, f.seen.asOf = round.Id, time.Now(), at.AsOf
	f.steps.Add(1)
	if f.OnLevel != nil {
		f.OnLevel(at.Head)
	}
	return nil
}

// keepFrom frees the versions that can get no new name at the source, and those whose grace is over.
func (f *follower) keepFrom(at *pb.FeedPosition, source *pb.Namespace, last *pb.ImportRound) uint64 {
	from := last.GetKeepFrom()
	if at.AsOf != f.seen.branchesAsOf {
		return from // A branch has yet to come, and needs its base.
	}
	if time.Since(f.seen.graceBegan) >= cmp.Or(f.SnapshotGrace, snapshotGrace) {
		from = max(from, f.seen.graceHead)
		f.seen.graceHead, f.seen.graceBegan = at.Head, time.Now()
	}
	return max(from, min(source.Oldest, at.Head))
}

// backedUp returns the namespace's present position, once no recovery from its backup can go back before it.
func (s *site) backedUp(ctx context.Context) (*pb.FeedPosition, error) {
	page, err := ask[pb.FeedResponse](ctx, s, "Feed", &pb.FeedRequest{Namespace: s.name, BackedUp: true})
	if err == nil && page.Position == nil {
		err = s.blamed(errs.New(errs.Unavailable, "the feed has given no position"))
	}
	return page.Position, err
}
