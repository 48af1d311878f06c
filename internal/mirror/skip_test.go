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
