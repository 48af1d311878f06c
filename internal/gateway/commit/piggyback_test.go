package commit

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/gateway/read"
)

func TestAReadLeavesWithTheNextBatchOrWhenThatIsOverdue(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	r.put(Destination{}, "a", random(100))
	peek := func(within time.Duration) chan error {
		r.namespaces.SendQueries(within)
		done := make(chan error, 1)
		go func() {
			_, err := r.Peek(t.Context(), read.Address{Namespace: tiles, Path: "a"})
			done <- err
		}()
		return done
	}
	held := peek(time.Hour)
	select {
	case err := <-held:
		t.Fatalf("a read has left without the batch, and ended with %v", err)
	case <-time.After(100 * time.Millisecond):
	}
	r.put(Destination{}, "b", random(100))
	must(t, <-held)
	must(t, <-peek(100*time.Millisecond))
}
