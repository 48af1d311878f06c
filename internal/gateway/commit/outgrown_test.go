package commit

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// streamUnsized uploads so many bytes without telling their number first, and commits nothing.
func (r *rig) streamUnsized(transaction string, size int) error {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: transaction}, upload.UnknownSize)
	must(r.t, err)
	defer p.Close()
	return p.Add(putOf("stream"), upload.Whole{Reader: bytes.NewReader(random(size))})
}

func newSmallCapRig(t *testing.T) *rig {
	return newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(32 * mib)), BlockSize: new(uint32(mib))}, 0)
}

func TestAnUploadOfUnknownSizeThatOutgrowsTheCapIsNotToldToTryAgain(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	r.wantCode("outside a transaction", r.streamUnsized("", 33*mib), errs.Full)

	r = newSmallCapRig(t)
	empty, err := r.transaction(0)
	must(t, err)
	r.wantCode("as the first write of a transaction", r.streamUnsized(empty, 33*mib), errs.Full)
}

// The pieces that it has staged are no longer its lease's, but it would need their room again at every try.
func TestAStreamOfManyFilesThatOutgrowsTheCapIsNotToldToTryAgain(t *testing.T) {
	t.Parallel()
	for range 3 {
		r := newSmallCapRig(t)
		// On a crowded machine a store may be late, which is the next test's case.
		if rewritten, err := r.streamManyFiles(func(*Publish) {}); !rewritten {
			r.wantCode("39 MiB in small files", err, errs.Full)
			return
		}
	}
	t.Fatal("every stream had its packs written again")
}

// Both copies of those packs are staged, so it runs out of room while another try might still fit.
func TestAStreamWhosePacksAreWrittenAgainIsToldToTryAgain(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	rewritten, err := r.streamManyFiles(func(p *Publish) {
		r.editNode(r.written(p)[0].Shards[0].Node, func(n *clusterpb.Node) { n.Incarnation++ })
	})
	if r.wantCode("a stream that has lost a store", err, errs.Overloaded); !rewritten {
		t.Error("no pack was written again")
	}
}

// streamManyFiles goes on until it is refused.
func (r *rig) streamManyFiles(beforeFirstPiece func(*Publish)) (rewritten bool, _ error) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, upload.UnknownSize)
	must(r.t, err)
	defer p.Close()
	add := func(i int) error {
		return p.Add(putOf(strconv.Itoa(i)), upload.Whole{Reader: bytes.NewReader(random(20 << 10))})
	}
	must(r.t, add(0))
	first := p.upload.Lease()
	for i := 1; i < 2000 && err == nil; i++ {
		if err = add(i); i == 900 {
			beforeFirstPiece(p)
		}
	}
	return p.upload.Lease() != first, err
}

func TestAnUploadOfUnknownSizeWaitsForRoomThatOthersHold(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	other, err := r.transaction(8 * mib)
	must(t, err)
	r.wantCode("beside a reservation", r.streamUnsized("", 25*mib), errs.Overloaded)
	_, err = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: other})
	must(t, err)
	r.eventually("it has room", func() bool {
		err := r.streamUnsized("", 25*mib)
		if err != nil {
			r.wantCode("while its last try's lease ends", err, errs.Overloaded)
		}
		return err == nil
	})
}

// Its own tries keep the gateway's shared lease open, and that has the last of the room as spare.
func TestAnUploadJustUnderTheCapSucceeds(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	must(t, r.write("", 30*mib-100<<10))
}
