package mirror_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// watchUpTo returns the versions of a folder that follow one, up to another, which must be among them.
func (s site) watchUpTo(folder string, after, last uint64) (versions []uint64) {
	for version, err := range s.Watch(s.t.Context(), at("", folder), client.WatchOptions{After: &after}) {
		must(s.t, err)
		versions = append(versions, version.Version)
		if version.Version >= last {
			break
		}
	}
	return versions
}

func TestTwoProgramsFollowAThinnedSourceWithFoldersSnapshotsUnderAWatcher(t *testing.T) {
	sites := newSites(t, 2)
	from, to, ctx := sites[0], sites[1], t.Context()
	from.createWithPast(11)
	from.must(from.UpdateNamespace(ctx, "tiles", client.Settings{KeepVersions: new(uint64(100)), KeepHourly: new(time.Hour), KeepDaily: new(48 * time.Hour)}))
	from.keep(1)
	after := uint64(3)
	for _, err := range from.Watch(ctx, at("", ""), client.WatchOptions{After: &after}) {
		wantError(t, err, client.NotFound, "have expired")
		break
	}
	first := to.followForced(from)
	to.awaitLevel()
	second := to.followForced(from)
	to.wantThinned("the first round", 9, 6, 3)

	var inJune []uint64
	for i := range 6 {
		inJune = append(inJune, from.commit(put("june/a", fmt.Sprint("tile ", i)), put("model", fmt.Sprint("checkpoint ", i))))
		from.must(from.CreateFolderSnapshot(ctx, at("", "june/"), fmt.Sprint("cited-", i)))
		from.commit(folder(fmt.Sprint("run", i), 1+i*300)...)
		if i%2 == 0 {
			to.awaitLevel()
		}
	}
	if watched := to.watchUpTo("june/", 11, inJune[5]); !slices.Equal(watched, inJune) {
		t.Errorf("the mirror's watcher is given %v, want %v", watched, inJune)
	}
	to.awaitLevel()
	head := to.describe().Head
	from.await("expiry at the source", func(ns client.Namespace) bool { return ns.Oldest == head })
	first.kill()
	report, err := to.promote(false)
	must(t, err)
	must(t, second.end())
	if report.Snapshots != 6 {
		t.Errorf("the report is %+v", report)
	}
	to.keep(1)
	for i := range 6 {
		wantEqual(t, "a folder's snapshot", from, to, func(s site) []client.File { return s.files(fmt.Sprint("cited-", i)) })
	}
	to.wantClean()
}
