package mirror_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/mirror"
)

// fallBehind leaves a mirror with five versions and a retention, whose source has let the sixth expire, and keeps the seventh.
func fallBehind(t *testing.T, retention client.Settings) (from, to site) {
	from, to = newPair(t)
	for i := range 5 {
		from.commit(put("a", fmt.Sprint(i)))
	}
	p := to.follow(from)
	to.awaitLevel()
	p.kill()
	to.must(to.UpdateNamespace(t.Context(), "tiles", retention))
	from.commit(put("a", "missed"))
	from.commit(put("a", "last"))
	from.keep(1)
	return from, to
}

// catchUp runs the program until the mirror is level again.
func (s site) catchUp(from site) program {
	p := s.follow(from)
	s.awaitLevel()
	return p
}

func (s site) awaitThinned(count uint64) {
	s.t.Helper()
	s.await(fmt.Sprint(count, " versions behind the oldest"), func(ns client.Namespace) bool { return ns.ThinnedVersions == count })
}

func TestARetentionThatIsRaisedAtTheSourceTooLateCostsTheMirrorNoHistory(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct{ ours, theirs client.Settings }{
		"for ever": {client.Settings{KeepFor: new(year)}, client.Settings{KeepVersions: new(uint64(0))}},
		"by age":   {client.Settings{KeepFor: new(year)}, client.Settings{KeepFor: new(year)}},
		"by count": {client.Settings{KeepVersions: new(uint64(20))}, client.Settings{KeepVersions: new(uint64(100))}},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := fallBehind(t, c.ours)
			from.must(from.UpdateNamespace(t.Context(), "tiles", c.theirs))
			to.catchUp(from)
			if _, err := to.Stat(t.Context(), at("v3", "a")); err != nil {
				t.Errorf("a version that the mirror's retention covers gives %v", err)
			}
		})
	}
}

func TestAMirrorGoesOnPastVersionsThatItWouldHaveLetGoItself(t *testing.T) {
	from, to := fallBehind(t, client.Settings{KeepVersions: new(uint64(2))})
	to.catchUp(from)
	to.awaitThinned(0)
	to.wantClean()
}

func TestAMirrorThatKeepsAllGoesOnAfterItsSourceLetVersionsExpire(t *testing.T) {
	from, to := fallBehind(t, client.Settings{KeepVersions: new(uint64(0))})
	ctx, before := t.Context(), to.log("", "")
	p := to.catchUp(from)
	to.wantThinned("the skip", 5, 4, 3, 2, 1)
	for _, entry := range before {
		data, _, err := to.Read(ctx, at(client.VersionRef(entry.Version), "a"), client.ReadOptions{})
		if err != nil || string(data) != fmt.Sprint(entry.Version-1) {
			t.Errorf("version %d has %q (%v)", entry.Version, data, err)
		}
	}
	_, err := to.Stat(ctx, at("v6", "a"))
	wantError(t, err, client.NotFound, "the nearest that are kept are v5")
	// The mirror cannot know whether its own last version or a missed one stood just before the source's oldest.
	if stat, err := to.Stat(ctx, at(to.log("", "")[0].Time.Add(-time.Millisecond).UTC().Format(time.RFC3339Nano), "a")); client.Code(err) != client.NotFound {
		t.Errorf("a date in the gap gives %+v and %v", stat, err)
	}
	to.must(to.promote(false))
	must(t, p.end())
	to.wantClean()
	to.must(to.UpdateNamespace(ctx, "tiles", client.Settings{KeepVersions: new(uint64(4))}))
	to.awaitThinned(2)
	to.wantThinned("a retention of four", 5, 4)
	to.wantClean()
}

func TestAnHoursLastVersionOutlastsASkipUntilItsOwnTime(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 2)
	from, to := sites[0], sites[1]
	from.createWithPast(3)
	// The third version has stood for months, so an hour has not passed since it was replaced, though its own hour is long over.
	from.commit(put("a", "replaces it"))
	p := to.followForced(from)
	to.awaitLevel()
	p.kill()
	thinning := client.Settings{KeepVersions: new(uint64(1)), KeepHourly: new(time.Minute)}
	from.commit(put("a", "missed"))
	from.commit(put("a", "last"))
	from.keep(1)
	for _, s := range sites {
		s.must(s.UpdateNamespace(t.Context(), "tiles", thinning))
	}
	to.catchUp(from)
	to.must(to.Stat(t.Context(), at("v3", "a")))
}

func TestThinningThatIsTurnedOnAtTheSourceTooLateCostsTheMirrorNoHistory(t *testing.T) {
	century, one := new(100*365*24*time.Hour), new(uint64(1))
	hourly, daily := client.Settings{KeepVersions: one, KeepHourly: century}, client.Settings{KeepVersions: one, KeepDaily: century}
	for name, c := range map[string]struct {
		thinning client.Settings
		late     bool
		kept     []string
	}{
		"hours, late":          {hourly, true, []string{"v3", "v6", "v9", "v11"}},
		"hours, in time":       {hourly, false, []string{"v3", "v6", "v9", "v11"}},
		"days, late":           {daily, true, []string{"v6", "v11"}},
		"days, in time":        {daily, false, []string{"v6", "v11"}},
		"the head alone, late": {client.Settings{KeepVersions: one, KeepHourly: new(2 * time.Hour)}, true, []string{"v11"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sites := newSites(t, 2)
			from, to := sites[0], sites[1]
			from.createWithPast(11)
			p := to.followForced(from)
			to.awaitLevel()
			p.kill()
			to.must(to.UpdateNamespace(t.Context(), "tiles", c.thinning))
			if !c.late {
				from.must(from.UpdateNamespace(t.Context(), "tiles", c.thinning))
			}
			from.commit(put("a", "missed"))
			from.commit(put("a", "last"))
			from.keep(1)
			from.must(from.UpdateNamespace(t.Context(), "tiles", c.thinning))
			to.catchUp(from)
			for _, ref := range c.kept {
				if _, err := to.Stat(t.Context(), at(ref, "a")); err != nil {
					t.Errorf("%s, which the mirror's thinning covers, gives %v", ref, err)
				}
			}
		})
	}
}

func TestAMirrorThatHasMissedNoVersionKeepsItsHistoryAsItWas(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	to.catchUp(from).kill()
	from.commit(put("a", "2"))
	from.keep(1)
	to.catchUp(from)
	if ns := to.describe(); ns.Head != 2 || ns.Oldest > 1 || ns.ThinnedVersions != 0 {
		t.Errorf("the mirror is %+v", ns)
	}
}

func TestAMirrorWithTooManyVersionsToKeepStopsAndLosesNone(t *testing.T) {
	from, to := fallBehind(t, client.Settings{KeepVersions: new(uint64(0))})
	options := mirror.Options{From: from.Client, To: to.Client, Source: "tiles", Name: "tiles", MostKept: 4}
	wantError(t, mirror.Follow(t.Context(), options), client.Conflict, "at most 4 versions")
	if ns := to.describe(); !ns.Mirror.Following.Stopped || len(to.log("", "")) != 5 {
		t.Errorf("the mirror is %+v, with %d versions", ns.Mirror.Following, len(to.log("", "")))
	}
	to.catchUp(from)
	to.wantThinned("a run with more room", 5, 4, 3, 2, 1)
}
