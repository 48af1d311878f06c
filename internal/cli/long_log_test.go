package cli

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestALogOfLongMessagesComesWholeInSeveralPages(t *testing.T) {
	const commits = 40
	s, options := newShell(t), client.PublishOptions{}
	options.Message = strings.Repeat("m", 16<<10)
	for range commits {
		_, err := s.client.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes(nil))}, options)
		must(t, err)
	}
	var pages atomic.Int64
	counted := s.meddled(func(route string) {
		if strings.HasSuffix(route, "Log") {
			pages.Add(1)
		}
	})
	if log := result[[]client.LogEntry](counted, "log", "-n", "1000", "varve://tiles"); len(log) != commits || pages.Load() < 2 {
		t.Errorf("%d entries came in %d pages", len(log), pages.Load())
	}
}
