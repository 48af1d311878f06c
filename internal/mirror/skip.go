package mirror

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// A skip past versions that the source has let expire moves the mirror's oldest version too. So a mirror that follows first has its
// own history kept one version at a time, as thinning keeps an hour's last. Its own retention then ages those (journal 443).

const (
	// clockSlack is how far the clocks of the two clusters and of this program may differ. It only ever keeps more, and claims less.
	clockSlack = time.Minute
	// mostKept bounds the versions that are kept so, since each takes about 50 bytes of every replica's memory.
	mostKept = 1_000_000
)

// keepOwn must follow the beginning of the skip's transaction. A recovery of the mirror that loses this work then ends the skip too.
func (j *job) keepOwn(ctx context.Context) error {
	source, mirror, err := j.describe(ctx)
	if err != nil || !hasOwnHistory(mirror) {
		return err
	}
	kept, err := j.listOwn(ctx, source, mirror)
	for err == nil && len(kept) > 0 {
		some := kept[:min(len(kept), keptAtOnce)]
		_, err = j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Kept{Kept: &pb.ImportKept{Listed: some}}})
		switch {
		case err == nil:
			kept = kept[len(some):]
		case errs.Is(err, errs.NotFound):
			kept, err = j.withoutExpired(ctx, kept, err)
		}
	}
	return err
}

// hasOwnHistory is false while a first copy still goes from one of the source's snapshots to the next.
func hasOwnHistory(mirror *pb.Namespace) bool {
	following := mirror.Mirror.GetFollowing()
	if following == nil || mirror.Head == mirror.GetOrigin() {
		return false
	}
	return following.LevelUnixMs != 0 || mirror.Oldest < mirror.Head
}

// withoutExpired drops those that the mirror's own retention has passed since they were listed. If there are none, it returns `met`.
func (j *job) withoutExpired(ctx context.Context, kept []*pb.Kept, met error) ([]*pb.Kept, error) {
	mirror, err := j.mirror.describe(ctx)
	if err != nil {
		return nil, err
	}
	if kept[0].Version >= mirror.Oldest {
		return nil, met
	}
	return slices.DeleteFunc(kept, func(each *pb.Kept) bool { return each.Version < mirror.Oldest }), nil
}

// listOwn returns, in order, the versions from the mirror's oldest on that its retention may still cover.
func (j *job) listOwn(ctx context.Context, source, mirror *pb.Namespace) (kept []*pb.Kept, _ error) {
	var next *pb.LogEntry
	var untilMs int64
	for from := mirror.Head; from != 0 && from >= mirror.Oldest; {
		page, err := ask[pb.LogResponse](ctx, j.mirror, "Log", &pb.LogRequest{Namespace: j.Name, From: from, Limit: keptAtOnce})
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if entry.Version < mirror.Oldest || entry.Version <= mirror.GetOrigin() {
				break
			}
			switch {
			case next == nil:
				// Nobody knows when the head was replaced, so it may be its day's last. It stood until the mirror was last level.
				untilMs = max(entry.UnixMs+1, mirror.Mirror.Following.LevelUnixMs-clockSlack.Milliseconds())
				kept = append(kept, &pb.Kept{Version: entry.Version, Daily: true, UntilUnixMs: untilMs})
			case mayCover(mirror.Settings, source, entry, next):
				kept = append(kept, &pb.Kept{Version: entry.Version, Daily: !inOnePeriod(entry, next, 24*time.Hour), UntilUnixMs: untilMs})
			}
			next, untilMs = entry, min(untilMs, entry.UnixMs)
		}
		if uint64(len(kept))+mirror.ThinnedVersions > cmp.Or(j.MostKept, mostKept) {
			return nil, j.errTooManyToKeep(mirror)
		}
		from = page.Next
	}
	slices.Reverse(kept)
	return kept, nil
}

// mayCover reports whether settings might keep a version, had all the source's later ones come. The mirror's log has the last word.
func mayCover(s *pb.Settings, source *pb.Namespace, entry, next *pb.LogEntry) bool {
	count, ageMs := s.GetKeepVersions(), s.GetKeepForMs()
	sinceReplacedMs := uint64(max(0, time.Now().Add(-clockSlack).UnixMilli()-next.UnixMs))
	switch {
	case count == 0 && ageMs == 0:
		return true
	case count > leastAfter(source, entry.Version), ageMs > sinceReplacedMs:
		return true
	}
	return thins(s) && !inOnePeriod(entry, next, time.Hour)
}

func thins(s *pb.Settings) bool { return s.GetKeepHourlyMs() > 0 || s.GetKeepDailyMs() > 0 }

func inOnePeriod(a, b *pb.LogEntry, period time.Duration) bool {
	return time.UnixMilli(a.UnixMs).Truncate(period).Equal(time.UnixMilli(b.UnixMs).Truncate(period))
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

func (j *job) errTooManyToKeep(mirror *pb.Namespace) error {
	return halt{errs.New(errs.Conflict, "the source's versions after %d expired before they were brought, and a mirror can keep at most %d versions from "+
		"before such a gap. Shorten its retention with `varve ns set %s`, and set that back once it has caught up. "+
		"Or keep it as it is, and make another mirror", mirror.Head, cmp.Or(j.MostKept, mostKept), j.Name)}
}
