package mirror

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// A mirror numbers its own versions from a place that its source gives it, and that its ID records. A source has some places that
// no other namespace of its family gives (era/family.go). When those are used up, or a recovery may have forgotten which it has
// given, it draws one by chance, and two mirrors could then give one version number to different trees. That takes Force.

// takePlace returns the ID of a new mirror.
func (j *job) takePlace(ctx context.Context) (uint64, error) {
	place, err := j.From.TakeMirrorPlace(j.source.bind(ctx), j.Source)
	switch {
	case errs.Is(err, errs.Denied):
		return 0, j.source.blamed(errs.New(errs.Denied, "a mirror needs an access key that may read %s, even if that is public, "+
			"since no version numbers are set aside for it otherwise; `varve get -r` and `varve put -r` copy one version", j.Source))
	case err != nil:
		return 0, j.source.blamed(err)
	case place == nil:
		return 0, j.source.blamed(errs.New(errs.Full, "no more version numbers are set aside for this access key's mirrors; use another key, or mirror one of the mirrors"))
	}
	return era.AtPlace(era.InFamily(rand.Uint64()>>1|1<<33, j.source.id), *place), nil
}

// returnPlace gives back that of a mirror which was refused, since an access key gets only so many. Another run may have made the mirror meanwhile.
func (j *job) returnPlace(ctx context.Context, id uint64) {
	made, err := j.mirror.describe(ctx)
	if errs.Is(err, errs.NotFound) || err == nil && made.Id != id {
		_ = j.From.ReturnMirrorPlace(j.source.bind(ctx), j.Source, era.PlaceOf(id)) // Otherwise it stays unused.
	}
}

// checkPlace refuses one that the source has drawn by chance. It asks after the place was given, so that it misses no recovery before that.
func (j *job) checkPlace(ctx context.Context, place uint32) error {
	if j.Force {
		return nil
	}
	source, err := j.source.describe(ctx)
	if err != nil {
		return err
	}
	keys, err := j.source.listKeys(ctx, &pb.KeysPlace{})
	if err != nil {
		return err
	}
	beganAsMirror := source.Mirror != nil || keys.WasMirror
	own := era.Founders(era.FamilyOf(source.Id), 0)
	if beganAsMirror {
		own = era.Heirs(era.FamilyOf(source.Id), era.PlaceOf(source.Id))
	}
	switch {
	case wasRecovered(source, beganAsMirror):
		return errByChance("has been recovered, and may have forgotten which version numbers it had set aside for mirrors")
	case !slices.Contains(own, place):
		return errByChance("has no more version numbers of its own to set aside for mirrors")
	}
	return nil
}

// wasRecovered passes over the recoveries that a mirror lists only because they came with its source's versions.
func wasRecovered(ns *pb.Namespace, beganAsMirror bool) bool {
	ownOffset := era.Offset(era.AfterMirror(0, ns.Id))
	return slices.ContainsFunc(ns.Recoveries, func(r *pb.Recovery) bool {
		beforeItsFinish := r.ResumedVersion == r.LastVersion+1 // That leaves no gap, so no feed passes it on.
		afterItsFinish := era.Offset(r.ResumedVersion) == ownOffset
		return !beganAsMirror || beforeItsFinish || afterItsFinish
	})
}

func errByChance(reason string) error {
	return errs.New(errs.Conflict, "the source %s; nothing was applied. With --force they are drawn by chance, and if this mirror and a related one are both written, "+
		"one number may come to mean two trees", reason)
}
