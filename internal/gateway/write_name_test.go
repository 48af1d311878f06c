package gateway

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The source rots after the first reading, so only a write that takes that over is acknowledged.
func TestAReadingOutlastsTheIDOfANamedWriteAndServesNoOther(t *testing.T) {
	t.Parallel()
	one, other := random(16), random(16)
	for name, c := range map[string]struct {
		first, second []byte
		takesOver     bool
	}{
		"the same name": {one, one, true}, "another name": {one, other, false}, "the first has none": {nil, one, false}, "the second has none": {one, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, data := newCopiesRig(t), random(wholeBlock)
			r.manyPacks("d/")
			r.put(Destination{}, "d/z", data)
			to := Destination{Namespace: tiles, Transaction: r.beginRef("branch")}
			p, err := r.Begin(t.Context(), to, 0)
			must(t, err)
			defer p.Close()
			must(t, p.Add(copyOf("d/", "e/", false), nil))
			request, err := r.newRequest(t.Context(), p.ns, nil)
			must(t, err)
			request.writeName = c.first
			_, err = p.confirmPiece(request, false)
			must(t, err)
			p.readings[0].expiry.Stop()
			p.leaveReadings()
			r.rotCopies(data[wholeBlock-100:])
			_, err = r.publish(to, &varvepb.CommitOptions{WriteName: c.second}, &pb.Change{Change: copyOf("d/", "e/", false)}, nil)
			if c.takesOver && err != nil || !c.takesOver && !errs.Is(err, errs.Damaged) {
				t.Fatalf("got %v", err)
			}
		})
	}
}
