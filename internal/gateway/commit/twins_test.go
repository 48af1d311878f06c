package commit

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestTwinsInOneBatchApplyOnce(t *testing.T) {
	t.Parallel()
	for _, refused := range []bool{false, true} {
		t.Run(fmt.Sprint("refused by the gate ", refused), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, nil, 0)
			ns, b := r.maps.Map().Namespace(tiles), &r.batches
			clock, err := r.readClock(t.Context(), ns)
			must(t, err)
			id, data := clock.mint(), random(100)
			b.mu.Lock()
			b.lastSent, b.lastSize = time.Now().Add(time.Hour), 0
			b.mu.Unlock()
			var commits sync.WaitGroup
			var outcomes [6]*varvepb.Outcome
			var failures [6]error
			var lease uint64
			for i := range outcomes {
				// Each pair has the same request ID, the same key, or the same condition. All have the same bytes.
				change := putOf(fmt.Sprint(i / 2))
				options := []*varvepb.CommitOptions{{RequestId: id}, {IdempotencyKey: "key"}, {}}[i/2]
				if i/2 == 2 {
					change.IfVersion = new(uint64(0))
				}
				p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, int64(len(data)))
				must(t, err)
				t.Cleanup(p.Close)
				must(t, p.Add(change, upload.Whole{Reader: bytes.NewReader(data)}))
				lease = p.upload.Lease().NextPack().Lease
				commits.Go(func() { outcomes[i], failures[i] = p.Commit(options) })
			}
			r.eventually("all have joined", func() bool {
				b.mu.Lock()
				defer b.mu.Unlock()
				return len(b.waiting) == len(outcomes)
			})
			if refused {
				_, err := r.meta.Propose(t.Context(), ns, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: lease}}}, new(route.Doubt))
				must(t, err)
			}
			b.onBeat()
			commits.Wait()
			for i := 0; i < 4; i += 2 {
				must(t, failures[i])
				must(t, failures[i+1])
				if outcomes[i].Version != outcomes[i+1].Version {
					t.Errorf("twins got %v and %v", outcomes[i], outcomes[i+1])
				}
			}
			if errs.Is(failures[4], errs.Conflict) == errs.Is(failures[5], errs.Conflict) {
				t.Errorf("rivals got %v and %v", failures[4], failures[5])
			}
			if head := r.describe().Head; head != 3 {
				t.Errorf("three pairs have made %d versions", head)
			}
			for path := range 3 {
				r.wantFile(fmt.Sprint(path), data)
			}
		})
	}
}
