package commit

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Every try keeps a shared lease open, whose spare room takes the last of the cap. So waiting for that would never end.
func TestTheYoungestFailsAlsoWhenItFillsTheCapWithSmallFiles(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib))}, 0)
	older, err := r.transaction(0)
	must(t, err)
	younger, err := r.transaction(0)
	must(t, err)
	must(t, r.write(older, 14*mib))
	must(t, r.write(younger, 7*mib))
	r.eventually("the youngest is told to give up", func() bool {
		err := r.write(younger, 300<<10)
		if err != nil && !errs.Is(err, errs.Overloaded) {
			r.wantCode("the younger at the cap", err, errs.Full)
		}
		return errs.Is(err, errs.Full)
	})
	r.wantCode("the older at the cap", r.write(older, 7*mib), errs.Overloaded)
	_, err = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: younger})
	must(t, err)
	must(t, r.write(older, 7*mib))
}

// keepSharedLeases stands for so many other gateways that never stop writing small files.
func (r *rig) keepSharedLeases(gateways int) {
	for range gateways {
		keeper := leases.NewKeeper(r.meta, time.Hour, slog.New(slog.DiscardHandler))
		r.t.Cleanup(keeper.Close)
		_, err := keeper.Acquire(r.t.Context(), r.maps.Map().Namespace(tiles))
		must(r.t, err)
	}
}

func TestTheYoungestFailsHoweverManyGatewaysHoldSpareRoom(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{12, 40} {
		r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(64 * mib))}, 0)
		r.keepSharedLeases(gateways)
		only, err := r.transaction(0)
		must(t, err)
		for err == nil {
			err = r.write(only, 2*mib)
		}
		r.wantCode("the only transaction at the cap", err, errs.Full)
	}
}

// Else `full` would come when it has little of the cap.
func TestADozenGatewaysLeaveATransactionMostOfASmallCap(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(64 * mib))}, 0)
	r.keepSharedLeases(12)
	only, err := r.transaction(0)
	must(t, err)
	must(t, r.write(only, 40*mib))
}

func TestTheYoungestFailsAlsoWhenAllThatTheyHoldIsReserved(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib))}, 0)
	older, err := r.transaction(14 * mib)
	must(t, err)
	younger, err := r.transaction(14 * mib)
	must(t, err)
	r.wantCode("the older, beyond its reservation", r.write(older, 18*mib), errs.Overloaded)
	r.wantCode("the younger, beyond its reservation", r.write(younger, 18*mib), errs.Full)
	_, err = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: younger})
	must(t, err)
	must(t, r.write(older, 18*mib))
}

// A small write may go under the shared lease, whose refusal does not know of the transaction.
func TestTheYoungestFailsAlsoWhenItsWritesMayShareALease(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(16 * mib))}, 0)
	only, err := r.transaction(0)
	must(t, err)
	must(t, r.write(only, 12*mib))
	r.eventually("it is told to give up", func() bool { return errs.Is(r.write(only, 150<<10), errs.Full) })
}

func TestTheYoungestFailsAlsoWhenItsUploadHasNoKnownSize(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib)), BlockSize: new(uint32(mib))}, 0)
	only, err := r.transaction(0)
	must(t, err)
	must(t, r.write(only, 20*mib))
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles, Transaction: only}, upload.UnknownSize)
	must(t, err)
	defer p.Close()
	r.wantCode("a stream that fills the cap", p.Add(putOf("stream"), upload.Whole{Reader: bytes.NewReader(random(15 * mib))}), errs.Full)
}
