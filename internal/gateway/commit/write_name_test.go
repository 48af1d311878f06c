package commit

import (
	"context"
	"strings"
	"testing"
	"time"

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
		"neither has one": {nil, nil, false},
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
			request.askable, request.id.BirthMs = true, 0
			r.clocks.Store(p.ns.Id, &clock{p.ns.Id, 2 * oldRequestMs, time.Now(), p.ns.Era})
			again := errs.From(p.errStillReading(request, p.readings[0].reading), "")
			if !again.InProgress || again.StaleRequest != (c.first != nil) {
				t.Fatalf("a write with an old ID is told %v", again)
			}
			r.clocks.Delete(p.ns.Id)
			r.rotCopies(data[wholeBlock-100:])
			_, err = r.publish(to, &varvepb.CommitOptions{WriteName: c.second}, &pb.Change{Change: copyOf("d/", "e/", false)}, nil)
			if c.takesOver && err != nil || !c.takesOver && !errs.Is(err, errs.Damaged) {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestAWriteWithoutNameOrIDLeavesNoReadingWhenItsClientHangsUp(t *testing.T) {
	t.Parallel()
	r, disks := newQueuedRig(t)
	r.manyPacks("d/")
	r.put(Destination{}, "d/z", random(wholeBlock))
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	p, err := r.Begin(ctx, Destination{Namespace: tiles, Transaction: r.beginRef("branch")}, 0)
	must(t, err)
	must(t, p.Add(copyOf("d/", "e/", false), nil))
	queued := disks.serve(true)
	go func() { <-queued; hangUp() }()
	if _, err := p.Commit(nil); err == nil {
		t.Fatal("the write did not wait for the stores")
	}
	p.Close()
	r.readings.mu.Lock()
	defer r.readings.mu.Unlock()
	if len(r.readings.open) > 0 {
		t.Fatal("a reading is left, which no attempt of its own write can come back for")
	}
}

func TestAWriteWithoutANameIsToldWhenItsReadingOutlastsAnID(t *testing.T) {
	t.Parallel()
	err := new(Publish).errStillReading(&request{askable: true}, &reading{began: time.Now().Add(-2 * namelessReadingLimit)})
	if !errs.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "write_name") {
		t.Fatalf("got %v", err)
	}
}

func TestAGatewayMakesNoRequestIDByTheClockOfAnotherEra(t *testing.T) {
	t.Parallel()
	const aheadMs = 1 << 40
	r := newCopiesRig(t)
	ns := r.maps.Map().Namespace(tiles)
	r.clocks.Store(ns.Id, &clock{ns.Id, aheadMs, time.Now(), ns.Era + 1})
	request, err := r.newRequest(t.Context(), ns, nil)
	if must(t, err); request.id.BirthMs >= aheadMs {
		t.Errorf("the ID is born at %d", request.id.BirthMs)
	}
}
