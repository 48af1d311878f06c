package mirror

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// clockSlack lets a mirror go on whose retention equals its source's, although their clocks differ and the source's expiry moves on.
const clockSlack = time.Minute

// checkSkip refuses to go on past versions that the source has let expire, if that would cost the mirror history which its owner
// keeps: a skip lets all before it expire here too.
func (j *job) checkSkip(ctx context.Context, source, mirror *pb.Namespace) error {
	if mirror.Mirror.GetFollowing().GetLevelUnixMs() == 0 || mirror.Head == mirror.GetOrigin() {
		return nil
	}
	outlived, err := j.hasOutlivedHead(ctx, source, mirror)
	if err != nil || outlived {
		return err
	}
	flags := "--keep-versions 1 --keep-for 0"
	if thinsLess(source.Settings, mirror.Settings) {
		flags += " --keep-hourly 0 --keep-daily 0"
	}
	return halt{errs.New(errs.Conflict, "the source's versions after %d expired before they were brought, and to go on past them, the mirror would have to let go of "+
		"all up to there that no snapshot keeps. Allow that with `varve ns set %s %s`, and set its retention back once it has caught up. "+
		"Or keep it as it is, and make another mirror", mirror.Head, j.Name, flags)}
}

func thinsLess(theirs, ours *pb.Settings) bool {
	return ours.GetKeepHourlyMs() > theirs.GetKeepHourlyMs() || ours.GetKeepDailyMs() > theirs.GetKeepDailyMs()
}

// hasOutlivedHead reports whether the mirror's own retention would have let its head go, had the later versions come. It goes by those
// versions, since the source's retention may have been raised after they expired.
func (j *job) hasOutlivedHead(ctx context.Context, source, mirror *pb.Namespace) (bool, error) {
	count, age := mirror.Settings.GetKeepVersions(), time.Duration(mirror.Settings.GetKeepForMs())*time.Millisecond
	switch {
	case count == 0 && age == 0, count > leastAfter(source, mirror.Head), thinsLess(source.Settings, mirror.Settings):
		return false, nil
	case age <= clockSlack:
		return true, nil
	}
	moment := time.Now().Add(clockSlack - age).UTC().Format(time.RFC3339)
	then, err := ask[pb.ListResponse](ctx, j.source, "List", &pb.ListRequest{Namespace: j.Source, Ref: moment, Prefix: "/"})
	if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged) {
		return false, nil
	}
	return err == nil && then.At > mirror.Head, err
}

// leastAfter returns how many versions are known to follow one that has expired. Only within an era do numbers count them.
func leastAfter(ns *pb.Namespace, version uint64) uint64 {
	switch era.Of(ns.Head) {
	case era.Of(version):
		return ns.Head - version
	case era.Of(ns.Oldest):
		return ns.Head - ns.Oldest + 1
	}
	return 1
}
