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
	if err == nil && outlived {
		outlived, err = j.bringsThinned(ctx, mirror)
	}
	if err != nil || outlived {
		return err
	}
	flags := "--keep-versions 1 --keep-for 0"
	if thins(mirror.Settings) {
		flags += " --keep-hourly 0 --keep-daily 0"
	}
	return halt{errs.New(errs.Conflict, "the source's versions after %d expired before they were brought, and to go on past them, the mirror would have to let go of "+
		"all up to there that no snapshot keeps. Allow that with `varve ns set %s %s`, and set its retention back once it has caught up. "+
		"Or keep it as it is, and make another mirror", mirror.Head, j.Name, flags)}
}

func thins(s *pb.Settings) bool { return s.GetKeepHourlyMs() > 0 || s.GetKeepDailyMs() > 0 }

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
	then, err := j.sourceAt(ctx, time.Now().Add(clockSlack-age))
	return then > mirror.Head, err
}

// sourceAt returns the version that a moment names at the source, or 0 if that is not kept.
func (j *job) sourceAt(ctx context.Context, moment time.Time) (uint64, error) {
	then, err := ask[pb.ListResponse](ctx, j.source, "List", &pb.ListRequest{Namespace: j.Source, Ref: moment.UTC().Format(time.RFC3339Nano), Prefix: "/"})
	if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged) {
		return 0, nil
	}
	return then.GetAt(), err
}

// bringsThinned reports whether the source still has the hours' and days' last versions that the mirror's expiry has yet to pass, and
// would keep. A skip keeps only those that the source lists, whose thinning may have been turned on after they expired.
func (j *job) bringsThinned(ctx context.Context, mirror *pb.Namespace) (bool, error) {
	now := time.Now()
	replaced := now
	for from := mirror.Head; thins(mirror.Settings) && from != 0 && from >= mirror.Oldest; {
		page, err := ask[pb.LogResponse](ctx, j.mirror, "Log", &pb.LogRequest{Namespace: j.Name, From: from, Limit: keptAtOnce})
		if err != nil {
			return false, err
		}
		for _, entry := range page.Entries {
			if entry.Version < mirror.Oldest || entry.Version <= mirror.GetOrigin() {
				return true, nil
			}
			made := time.UnixMilli(entry.UnixMs)
			for _, end := range thinnedEnds(mirror.Settings, made, replaced, now) {
				then, err := j.sourceAt(ctx, end)
				if err != nil || then < entry.Version {
					return false, err
				}
			}
			replaced = made
		}
		from = page.Next
	}
	return true, nil
}

// thinnedEnds returns the last moment of the first hour, and of the first day, that the settings still cover and that a version outlasted.
func thinnedEnds(s *pb.Settings, made, replaced, now time.Time) (ends []time.Time) {
	for period, lifeMs := range map[time.Duration]uint64{time.Hour: s.GetKeepHourlyMs(), 24 * time.Hour: s.GetKeepDailyMs()} {
		sinceMs := now.Add(clockSlack).UnixMilli()
		covered := time.UnixMilli(sinceMs - int64(min(lifeMs, uint64(sinceMs))))
		if made.After(covered) {
			covered = made
		}
		end := covered.Truncate(period).Add(period)
		if lifeMs > 0 && !end.After(replaced) {
			ends = append(ends, end.Add(-time.Millisecond))
		}
	}
	return ends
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
