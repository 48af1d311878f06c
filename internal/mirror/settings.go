package mirror

import (
	"context"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// The default protection survives so many losses.
const usualCopiesParity, usualStripeParity = 2, 3

// stagedBytes is the cap until the mirror is finished. What stopped runs have sent must not count against the next.
const stagedBytes = 256 << 40

func (j *job) create(ctx context.Context, source *pb.Namespace) error {
	if err := j.checkNamesFit(ctx); err != nil {
		return err
	}
	id, err := j.takePlace(ctx)
	if err != nil {
		return err
	}
	err = j.checkPlace(ctx, era.PlaceOf(id))
	if err == nil {
		err = j.createAs(ctx, id, source)
	}
	if err != nil && !errs.Is(err, errs.Unknown) {
		j.returnPlace(ctx, id)
	}
	return err
}

// createAs tries this cluster's default protection first. Under auto, schemes that are no stronger than the usual were most likely
// fitted to the source's cluster.
func (j *job) createAs(ctx context.Context, id uint64, source *pb.Namespace) error {
	ctx, options, s := j.mirror.bind(ctx), j.Create, source.Settings
	options.MaxStagedBytes = stagedBytes
	if namesProtection(options.Settings) {
		return j.To.CreateMirror(ctx, j.Name, id, source, options)
	}
	if s.GetProtection() == "auto" && s.GetCopies().GetParity() <= usualCopiesParity && s.GetStripe().GetParity() <= usualStripeParity {
		if err := j.To.CreateMirror(ctx, j.Name, id, source, options); !errs.Is(err, errs.Invalid) {
			return err
		}
	}
	// A commit can choose the scheme that the default leaves unused. So that comes too, unless this cluster is too small for it.
	both := options
	both.Protection, both.Copies, both.Stripe = s.GetProtection(), 1+s.GetCopies().GetParity(), client.Stripe{Data: s.GetStripe().GetData(), Parity: s.GetStripe().GetParity()}
	if err := j.To.CreateMirror(ctx, j.Name, id, source, both); !errs.Is(err, errs.Invalid) {
		return err
	}
	options.Protection = s.GetProtection()
	if options.Protection != "erasure" {
		options.Copies = both.Copies
	}
	if options.Protection != "replicated" {
		options.Stripe = both.Stripe
	}
	return j.To.CreateMirror(ctx, j.Name, id, source, options)
}

// checkNamesFit refuses a name that is too long beside a snapshot's or a branch's, which could then be neither removed nor reached through S3.
func (j *job) checkNamesFit(ctx context.Context) error {
	if len(j.Name) <= len(j.Source) {
		return nil
	}
	named, err := j.source.listNamed(ctx)
	check := func(name string) {
		if names.CheckSnapshot(j.Source, name) == nil && names.CheckSnapshot(j.Name, name) != nil {
			err = errs.New(errs.Invalid, "%s--%s is too long for an S3 bucket; give the mirror a shorter name", j.Name, name)
		}
	}
	for _, snapshot := range named.snapshots {
		if !snapshot.Removed {
			check(snapshot.Name)
		}
	}
	for _, branch := range named.branches {
		check(branch.Ref)
	}
	return err
}

// limitsOf returns the settings that a mirror gets only as it is finished. A quota that its own admin has given stays, if the source has none.
// One that has followed keeps its own retention, since the source's could cost it history that nothing else has.
func (j *job) limitsOf(s *pb.Settings) *pb.Settings {
	limits := s.CloneVT()
	limits.Protection, limits.Copies, limits.Stripe = nil, nil, nil
	if j.following {
		limits.KeepVersions, limits.KeepForMs, limits.KeepHourlyMs, limits.KeepDailyMs = nil, nil, nil, nil
	}
	if !limits.GetProtected() {
		limits.Protected = nil
	}
	if limits.GetQuotaBytes() == 0 {
		limits.QuotaBytes = nil
	}
	return limits
}
