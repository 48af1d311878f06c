package commit

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const mib = 1 << 20

func (r *rig) transaction(bytes uint64) (string, error) {
	begun, err := r.BeginTransaction(r.t.Context(), &varvepb.BeginTransactionRequest{Namespace: tiles, Bytes: bytes})
	return begun.GetTransaction(), err
}

// write publishes so many new bytes, into a transaction if one is named.
func (r *rig) write(transaction string, size int) error {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: transaction}, int64(size))
	must(r.t, err)
	defer p.Close()
	data := random(size)
	if err := p.Add(putOf(fmt.Sprintf("%x", data[:8])), upload.Whole{Reader: bytes.NewReader(data)}); err != nil {
		return err
	}
	_, err = p.Commit(nil)
	return err
}

func (r *rig) wantCode(what string, err error, code string) {
	r.t.Helper()
	if errs.Code(err) != code || code == "" && err != nil {
		r.t.Fatalf("%s: got %v, want %q", what, err, code)
	}
}

func TestATransactionGetsWhatItReservedAndOfTheOthersTheYoungestFails(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib))}, 0)
	sized, err := r.transaction(10 * mib)
	must(t, err)
	_, err = r.transaction(25 * mib)
	r.wantCode("a second reservation", err, errs.Overloaded)
	_, err = r.transaction(31 * mib)
	r.wantCode("a reservation that can never fit", err, errs.Full)

	older, err := r.transaction(0)
	must(t, err)
	younger, err := r.transaction(0)
	must(t, err)
	must(t, r.write(older, 7*mib))
	must(t, r.write(younger, 7*mib))
	r.wantCode("the older at the cap", r.write(older, 7*mib), errs.Overloaded)
	r.wantCode("the younger at the cap", r.write(younger, 7*mib), errs.Full)
	must(t, r.write(sized, 5*mib))
	must(t, r.write(sized, 5*mib))
	r.wantCode("beyond the reservation", r.write(sized, 7*mib), errs.Overloaded)

	_, err = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: younger})
	must(t, err)
	must(t, r.write(older, 7*mib))
}

func TestAbandonedWritesOfAnySizeLeaveRoomForSmallPublishes(t *testing.T) {
	t.Parallel()
	const limit = 16 * mib
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(limit))}, 0)
	abandoned, err := r.transaction(0)
	must(t, err)
	// Each small publish tops up the shared lease, which the abandoned writes must not draw on.
	for _, size := range []int{2 * mib, 300 << 10, 64 << 10, 15 << 10} {
		for tries := 0; tries < 20; must(t, r.write("", 1000)) {
			if r.write(abandoned, size) != nil {
				tries++
			}
		}
	}
	open, err := r.ListTransactions(t.Context(), &varvepb.ListTransactionsRequest{Namespace: tiles})
	if must(t, err); open.Transactions[0].StagedBytes > limit-limit/32 || open.Transactions[0].StagedBytes < limit*2/3 {
		t.Fatalf("the transaction has staged %d of %d", open.Transactions[0].StagedBytes, limit)
	}
}

// stalling calls `stall` once its first part has been read.
func stalling(first []byte, stall func() error, rest []byte) upload.Content {
	return upload.Whole{Reader: io.MultiReader(bytes.NewReader(first), readerFunc(stall), bytes.NewReader(rest))}
}

type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) {
	if err := f(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

func TestAnUploadThatStallsLosesItsStagingRoomAndMayStillFinish(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib)), BlockSize: new(uint32(mib))}, 0)
	data := random(20 * mib)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, int64(len(data)))
	must(t, err)
	defer p.Close()
	must(t, p.Add(putOf("slow"), stalling(data[:3*mib+1], func() error {
		r.wantCode("beside an upload that moves", r.write("", 12*mib), errs.Overloaded)
		must(t, p.Stalled())
		return r.write("", 12*mib)
	}, data[3*mib+1:])))
	_, err = p.Commit(nil)
	must(t, err)
	r.wantFile("slow", data)
}

func TestLargeUploadsLeaveASmallPublishItsMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	ctx, stop := context.WithCancel(t.Context())
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer stop()
	for key := range 60 {
		p, err := r.Begin(admit.WithCaller(ctx, fmt.Sprint(key)), Destination{Namespace: tiles}, 100*mib)
		must(t, err)
		uploads.Go(func() {
			defer p.Close()
			_ = p.Add(putOf("large"), stalling(nil, func() error { <-ctx.Done(); return ctx.Err() }, nil))
		})
	}
	r.eventually("some wait for memory", r.limits.LargeUploads.Wanted)
	for i := range 40 {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 200<<10)
		must(t, err)
		defer p.Close()
		must(t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: bytes.NewReader(random(200 << 10))}))
	}
	if refused := r.limits.Refusals()["memory"]; refused > 0 {
		t.Fatalf("the small publishes outwaited %d of them", refused)
	}
}
