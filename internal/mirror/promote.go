package mirror

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// Only the program that follows knows where the source is. So a promotion asks it, through the mirror's log, to compare the two and
// prepare the finish. But whoever has asked sends that finish, so a promotion that has failed or was interrupted never happens later.

const (
	promotionPoll = 100 * time.Millisecond
	// offerFor is how long the program stands still for a finish that it has prepared.
	offerFor = 10 * time.Second
)

// PromoteOptions say which mirror is to become an ordinary namespace.
type PromoteOptions struct {
	// To needs the cluster's admin.
	To   *client.Client
	Name string
	// Force goes on from what the mirror has, without a word from the source.
	Force bool
	// SilenceTimeout is how long the program that follows may give no sign of life. It is at least two of its contacts.
	SilenceTimeout time.Duration
}

// Promote makes a mirror writable. It succeeds again for one that has been promoted.
func Promote(ctx context.Context, options PromoteOptions) (Report, error) {
	j := newJob(Options{To: options.To, Name: options.Name})
	mirror, err := j.mirror.describe(ctx)
	if err != nil {
		return Report{}, err
	}
	j.mirror.id, j.source.id = mirror.Id, mirror.Mirror.GetSourceId()
	j.mirror.takesLabels = mirror.ClusterLevel > 0
	switch {
	case mirror.Mirror == nil:
		return j.reportPromoted(ctx, mirror)
	case options.Force:
		return j.promoteByForce(ctx, mirror)
	case mirror.Mirror.Following == nil:
		return Report{}, errs.New(errs.Conflict, "no program follows the source of %s; %s", j.Name, j.promotionAdvice())
	}
	offer, err := j.askPromotion(ctx, max(options.SilenceTimeout, 2*contactEvery+time.Second))
	if err != nil {
		return Report{}, err
	}
	if _, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Finish{Finish: offer.Finish}}); err != nil {
		return Report{}, err
	}
	return j.reportOn(ctx, Report{Head: offer.Finish.GetHead(), SourceHead: offer.SourceHead, Notes: offer.Notes}), nil
}

func (j *job) promotionAdvice() string {
	return fmt.Sprintf("nothing was applied. If the source answers, `varve mirror create %[1]s --from CONFIG --once` brings the rest and finishes the mirror. "+
		"If it is gone, `varve mirror promote %[1]s --force` goes on from what the mirror has", j.Name)
}

func (j *job) askPromotion(ctx context.Context, silenceTimeout time.Duration) (*pb.Promotion, error) {
	asked := rand.Uint64() | 1
	if _, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_AskPromotion{AskPromotion: asked}}); errs.Is(err, errs.Unknown) {
		return nil, errs.New(errs.Unavailable, "the mirror did not answer; nothing was applied")
	} else if err != nil {
		return nil, err
	}
	var contactMs int64
	for heard, untroubled := time.Now(), time.Now(); ; background.Sleep(ctx, promotionPoll) {
		mirror, err := j.mirror.describe(ctx)
		if err != nil {
			return nil, err
		}
		state := mirror.Mirror.GetFollowing()
		if state.GetContactUnixMs() != contactMs {
			contactMs, heard = state.GetContactUnixMs(), time.Now()
		}
		trouble := state.GetContact().GetTrouble()
		if trouble == "" {
			untroubled = time.Now()
		}
		switch offer := state.GetPromotion(); {
		case offer.GetAsked() == asked && offer.Error != nil:
			return nil, offer.Error
		case offer.GetAsked() == asked:
			return offer, nil
		case state.GetPromotionAsked() != asked:
			return nil, errs.New(errs.Conflict, "another promotion of %s has come between; nothing was applied by this one", j.Name)
		case state.Contact.GetStopped():
			return nil, errs.New(errs.Conflict, "the mirror has stopped following (%s); %s", trouble, j.promotionAdvice())
		case time.Since(heard) > silenceTimeout:
			return nil, errs.New(errs.Unavailable, "the program that follows the source gives no sign of life; %s", j.promotionAdvice())
		case time.Since(untroubled) > silenceTimeout:
			return nil, errs.New(errs.Unavailable, "the mirror cannot catch up (%s); %s", trouble, j.promotionAdvice())
		}
	}
}

// preparePromotion is the following program's part. It returns once the mirror has been promoted, or whoever asked seems to have gone.
func (f *follower) preparePromotion(ctx context.Context, asked uint64) error {
	offer := &pb.Promotion{Asked: asked}
	report, err := f.catchUpAndEnd(ctx, func(_ context.Context, finish *pb.ImportFinish) error {
		offer.Finish, finish.Promotion = finish, asked
		return nil
	})
	f.seen = seen{}
	offer.SourceHead, offer.Notes = report.SourceHead, report.Notes
	if err != nil {
		offer.Finish, offer.Error = nil, errs.New(errs.Unavailable, "%s; nothing was applied", troubleOf(err))
		if code := errs.Code(err); code != errs.Unknown && code != "" {
			offer.Error.Code = code
		}
	}
	if _, err := f.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Promotion{Promotion: offer}}); err != nil {
		return err
	}
	for began := time.Now(); err == nil && time.Since(began) < offerFor; background.Sleep(ctx, promotionPoll) {
		var mirror *pb.Namespace
		mirror, err = f.mirror.describe(ctx)
		if err == nil && mirror.Mirror.GetFollowing().GetPromotion().GetAsked() != asked {
			break
		}
	}
	return err
}

func (j *job) promoteByForce(ctx context.Context, mirror *pb.Namespace) (Report, error) {
	branches, err := j.mirror.listTransactions(ctx, true)
	if err != nil {
		return Report{}, err
	}
	outcome, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Finish{Finish: &pb.ImportFinish{Forced: true}}})
	if err != nil {
		return Report{}, err
	}
	state := mirror.Mirror.Following
	r := Report{Head: outcome.Version, SourceHead: max(outcome.Version, state.GetContact().GetSourceHead())}
	r.Notes = append(r.Notes, fmt.Sprintf("any version that the source made after %d is missing here, and reads as lost", r.Head))
	if r.SourceHead > r.Head {
		r.Notes = append(r.Notes, fmt.Sprintf("the source is known to have reached version %d", r.SourceHead))
	}
	if levelMs := state.GetLevelUnixMs(); levelMs == 0 {
		r.Notes = append(r.Notes, "the mirror never had all that its source had, so any snapshot, branch or idempotency key may be missing: a job that is repeated here may commit again")
	} else {
		r.LevelAt = time.UnixMilli(levelMs).UTC()
		r.Notes = append(r.Notes, "snapshots, idempotency keys and what was done in branches after "+r.LevelAt.Format(time.RFC3339)+
			" may be missing: such a snapshot's name can be given again here, and such a job commits again if it is repeated")
	}
	r.Notes = append(r.Notes, notesOnNamed(state.GetRound().GetLacking(), branches)...)
	return j.reportOn(ctx, r), nil
}

func notesOnNamed(lacking []string, branches []*pb.Transaction) (notes []string) {
	var dropped, mixed []string
	for _, branch := range branches {
		if branch.BroughtAsOf == 0 {
			dropped = append(dropped, branch.Ref)
		} else if branch.PartlyBrought {
			mixed = append(mixed, branch.Ref)
		}
	}
	note := func(text string, names []string) {
		if len(names) > 0 {
			notes = append(notes, text+": "+strings.Join(names, ", "))
		}
	}
	note("these snapshots or branches could not be brought as the source had them", lacking)
	note("these branches had not come whole, and are left out", dropped)
	note("these branches have only a part of their last writes; look at them before they are merged", mixed)
	return notes
}

// reportOn adds what the promoted namespace says of itself. The promotion stands even if that cannot be asked.
func (j *job) reportOn(ctx context.Context, r Report) Report {
	r.Name, r.Notes = j.Name, append([]string{}, r.Notes...)
	now, err := j.mirror.describe(ctx)
	if err == nil {
		r.Snapshots, r.Branches = now.Snapshots, now.Branches
		r.LostFiles, err = j.mirror.countLost(ctx)
	}
	if err != nil {
		r.Notes = append(r.Notes, "its snapshots, branches and lost files could not be counted")
	}
	return r
}

// reportPromoted is for a repeat. Listing the snapshots waits for the finish to be backed up, as the first answer did.
func (j *job) reportPromoted(ctx context.Context, mirror *pb.Namespace) (Report, error) {
	directory, err := ask[pb.ListNamespacesResponse](ctx, j.mirror, "ListNamespaces", &pb.ListNamespacesRequest{})
	if err != nil {
		return Report{}, err
	}
	if !slices.ContainsFunc(directory.Namespaces, func(ns *pb.Namespace) bool { return ns.Id == mirror.Id && ns.Mirror != nil }) {
		return Report{}, errs.New(errs.Conflict, "namespace %s is no mirror, and never was one; nothing was applied", j.Name)
	}
	if _, err := j.mirror.listSnapshots(ctx); err != nil {
		return Report{}, err
	}
	return j.reportOn(ctx, Report{Head: mirror.Head, Notes: []string{"it had been promoted already, and nothing was changed"}}), nil
}
