package mirror_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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

// goesOn reports false if the program stops instead of catching up.
func (s site) goesOn(from site) bool {
	p := s.follow(from)
	s.await("its end, or the source's head", func(ns client.Namespace) bool {
		return ns.Head == from.describe().Head || ns.Mirror.Following.Stopped
	})
	if s.describe().Head == from.describe().Head {
		return true
	}
	wantError(s.t, p.end(), client.Conflict, "expired before they were brought")
	return false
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
			to.goesOn(from)
			if _, err := to.Stat(t.Context(), at("v3", "a")); err != nil {
				t.Errorf("a version that the mirror's retention covers gives %v", err)
			}
		})
	}
}

func TestAMirrorGoesOnPastVersionsThatItWouldHaveLetGoItself(t *testing.T) {
	from, to := fallBehind(t, client.Settings{KeepVersions: new(uint64(2))})
	if !to.goesOn(from) {
		t.Error("it has stopped")
	}
}

func TestAMirrorThatKeepsAllGoesOnAfterItsSourceLetVersionsExpire(t *testing.T) {
	from, to := fallBehind(t, client.Settings{KeepVersions: new(uint64(0))})
	knownbug.Expect(t, "expiry-stops-a-mirror", !to.goesOn(from), "the program stops, and asks for an operator")
	if got := len(to.log("", "")); got != 5 {
		t.Errorf("the mirror has %d versions", got)
	}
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
		"aged out, late":       {client.Settings{KeepVersions: one, KeepHourly: new(time.Minute)}, true, nil},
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
			if went, want := to.goesOn(from), !c.late || c.kept == nil; went != want {
				t.Errorf("the mirror goes on: %v, want %v", went, want)
			}
			for _, ref := range c.kept {
				if _, err := to.Stat(t.Context(), at(ref, "a")); err != nil {
					t.Errorf("%s, which the mirror's thinning covers, gives %v", ref, err)
				}
			}
		})
	}
}
