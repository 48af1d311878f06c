package cli

import (
	"strings"
	"sync"
	"testing"
	"time"
)

func TestADiffOfTheLastCommitOutlastsTheExpiryOfTheVersionsThatItFirstFound(t *testing.T) {
	s := newShell(t)
	s.want(0, "ns", "set", "tiles", "--keep-versions", "2", "--keep-for", "0", "--yes")
	s.put("a", "1")
	var overtake sync.Once
	output := s.meddled(func(route string) {
		if route != "BeginTransaction" {
			return
		}
		overtake.Do(func() {
			s.put("b", "1")
			for last := s.put("c", "1"); t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				if ns, err := s.client.GetNamespace(t.Context(), "tiles"); err != nil || ns.Oldest == last-1 {
					return
				}
			}
		})
	}).want(0, "diff", "varve://tiles")
	if !strings.Contains(output, "c") {
		t.Errorf("the diff is %q", output)
	}
}
