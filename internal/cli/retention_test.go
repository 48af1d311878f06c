package cli

import (
	"strings"
	"testing"
	"time"
)

func TestACountOfVersionsThatTurnsExpiryOnKeepsTenMinutesToo(t *testing.T) {
	s := newShell(t, "--keep-versions", "3")
	wantKept := func(after string, versions uint64, length time.Duration) {
		t.Helper()
		ns, err := s.client.GetNamespace(t.Context(), "tiles")
		must(t, err)
		if *ns.Settings.KeepVersions != versions || *ns.Settings.KeepFor != length {
			t.Errorf("after %s it keeps %s", after, formatRetention(ns.Settings))
		}
	}
	wantKept("its creation", 3, 10*time.Minute)
	for _, step := range []struct {
		flags    string
		versions uint64
		length   time.Duration
	}{
		{"--keep-for 1h", 3, time.Hour},
		{"--keep-versions 2", 2, time.Hour},
		{"--keep-for 0", 2, 0},
		{"--keep-versions 5", 5, 0},
		{"--keep-versions 0", 0, 0},
		{"--keep-versions 1", 1, 10 * time.Minute},
		{"--keep-versions 0 --keep-for 0", 0, 0},
		{"--keep-versions 1 --keep-for 0", 1, 0},
	} {
		s.want(0, strings.Fields("ns set tiles --yes "+step.flags)...)
		wantKept(step.flags, step.versions, step.length)
	}
}
