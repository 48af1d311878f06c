package commit

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// keyed is a rig as one key uses it.
type keyed struct {
	*rig
	ctx context.Context
}

func (r *rig) withKey(name string) keyed { return keyed{r, admit.WithCaller(r.t.Context(), name)} }

func (k keyed) transaction(bytes uint64) string {
	begun, err := k.BeginTransaction(k.ctx, &varvepb.BeginTransactionRequest{Namespace: tiles, Bytes: bytes})
	must(k.t, err)
	return begun.Transaction
}

// upload sends so many bytes of those that it announces, and leaves the publish open.
func (k keyed) upload(transaction string, announced int64, size int) (*Publish, error) {
	p, err := k.Begin(k.ctx, Destination{Namespace: tiles, Transaction: transaction}, announced)
	must(k.t, err)
	data := random(size)
	if err = p.Add(putOf(fmt.Sprintf("%x", data[:8])), upload.Whole{Reader: bytes.NewReader(data)}); err != nil {
		p.Close()
	}
	return p, err
}

func (k keyed) write(transaction string, size int) error {
	p, err := k.upload(transaction, int64(size), size)
	if err == nil {
		defer p.Close()
		_, err = p.Commit(nil)
	}
	return err
}

func TestOneKeysTransactionsLeaveRoomForAnothersLargeUpload(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	greedy := r.withKey("greedy")
	// The small ones could go under the shared lease, which belongs to no key.
	for _, size := range []int{4 * mib, 300 << 10, 200 << 10, 20 << 10} {
		var err error
		for err == nil {
			err = greedy.write(greedy.transaction(0), size)
		}
		r.wantCode("a new transaction beyond the key's share", err, errs.Overloaded)
	}
	must(t, greedy.write("", 100<<10))
	must(t, r.withKey("modest").write("", mib))
}

func TestOneKeysUploadsLeaveRoomForAnothers(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	for {
		p, err := r.withKey("greedy").upload("", mib, 100)
		if err != nil {
			r.wantCode("beyond the key's share", err, errs.Overloaded)
			break
		}
		defer p.Close()
	}
	must(t, r.withKey("modest").write("", mib))
}

func TestALoneJobOfAKeyHasTheWholeCap(t *testing.T) {
	t.Parallel()
	t.Run("a transaction with two uploads at once", func(t *testing.T) {
		lone := newSmallCapRig(t).withKey("lone")
		lone.transaction(0)
		only := lone.transaction(0)
		must(t, lone.write(only, 10*mib))
		p, err := lone.upload(only, 10*mib, 100)
		must(t, err)
		defer p.Close()
		must(t, lone.write(only, 9*mib))
		must(t, lone.write(only, 200<<10))
		must(t, lone.write(only, 200<<10))
		must(t, lone.write(only, 200<<10))
	})
	t.Run("a stream in an implicit transaction", func(t *testing.T) {
		lone := newSmallCapRig(t).withKey("lone")
		p, err := lone.Begin(lone.ctx, Destination{Namespace: tiles}, upload.UnknownSize)
		must(t, err)
		defer p.Close()
		for i := range 1480 {
			must(t, p.Add(putOf(strconv.Itoa(i)), upload.Whole{Reader: bytes.NewReader(random(20 << 10))}))
		}
	})
}

func TestAtItsKeysShareTheYoungestFailsAndAReservationHolds(t *testing.T) {
	t.Parallel()
	lab := newSmallCapRig(t).withKey("lab")
	sized, older, younger := lab.transaction(4*mib), lab.transaction(0), lab.transaction(0)
	must(t, lab.write(older, 12*mib))
	must(t, lab.write(younger, 11*mib))
	lab.wantCode("the older", lab.write(older, 2*mib), errs.Overloaded)
	lab.wantCode("the younger", lab.write(younger, 2*mib), errs.Full)
	must(t, lab.withKey("other").write("", 2*mib))
	must(t, lab.write(sized, 4*mib))
	_, err := lab.AbortTransaction(lab.ctx, &varvepb.TransactionRequest{Namespace: tiles, Transaction: younger})
	must(t, err)
	must(t, lab.write(older, 2*mib))
}

// writeWithoutEnd stands for so many other gateways whose commands keep their shared leases open.
func (r *rig) writeWithoutEnd(gateways int) {
	var writers sync.WaitGroup
	r.t.Cleanup(writers.Wait)
	ctx, ns := r.t.Context(), r.maps.Map().Namespace(tiles)
	for range gateways {
		keeper := leases.NewKeeper(r.meta, 10*time.Second, slog.New(slog.DiscardHandler))
		r.t.Cleanup(keeper.Close)
		write := func() error {
			l, err := keeper.Acquire(ctx, ns)
			if err == nil {
				defer l.Release()
				_, err = keeper.Propose(ctx, ns, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{}}}, new(route.Doubt))
			}
			return err
		}
		must(r.t, write())
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_ = write()
			}
		})
	}
}

func TestAnUploadJustUnderTheCapGetsInWhileManyGatewaysWrite(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	r.writeWithoutEnd(12)
	var p *Publish
	r.eventually("it has room", func() bool {
		var err error
		if p, err = r.withKey("large").upload("", 30*mib, 100); err != nil {
			r.wantCode("while gateways have its room", err, errs.Overloaded)
		}
		return err == nil
	})
	defer p.Close()
	must(t, r.write("", 256<<10))
}

func TestTheLargestSmallPublishFindsRoomUnderTheSmallestCap(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(16 * mib))}, 0)
	_, err := r.transaction(15 * mib)
	must(t, err)
	for range 8 {
		must(t, r.write("", 256<<10))
	}
}

// The other key's transaction is the youngest of all, but its end would not help.
func TestAKeysTransactionsDoNotWaitForEachOtherAtItsShare(t *testing.T) {
	t.Parallel()
	lab := newSmallCapRig(t).withKey("lab")
	older, younger := lab.transaction(0), lab.transaction(0)
	must(t, lab.write(older, 14*mib))
	must(t, lab.write(younger, 13*mib))
	other := lab.withKey("other")
	must(t, other.write(other.transaction(0), 1000))
	lab.wantCode("the older", lab.write(older, 2*mib), errs.Overloaded)
	lab.wantCode("the younger", lab.write(younger, 2*mib), errs.Full)
}
