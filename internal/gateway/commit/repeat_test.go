package commit

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (r *rig) runJob(key string, data []byte, mostBytes int64) (*varvepb.Outcome, error) {
	begun, err := r.BeginTransaction(r.t.Context(), &varvepb.BeginTransactionRequest{Namespace: tiles, IdempotencyKey: key})
	must(r.t, err)
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: begun.Transaction}, mostBytes)
	must(r.t, err)
	if err = p.Add(putOf("a"), upload.Whole{Reader: bytes.NewReader(data)}); err == nil {
		_, err = p.Commit(nil)
	}
	if p.Close(); err != nil {
		return nil, err
	}
	return r.CommitTransaction(r.t.Context(), &varvepb.CommitTransactionRequest{Namespace: tiles, Transaction: begun.Transaction})
}

func TestAJobThatSendsItsBytesAgainIsReplayedAtAFullQuota(t *testing.T) {
	t.Parallel()
	for _, size := range []int{300_000, 5*mib + 7} {
		for _, announced := range []int64{int64(size), upload.UnknownSize} {
			t.Run(fmt.Sprint(size, "/", announced), func(t *testing.T) {
				t.Parallel()
				r, data := newRig(t, &varvepb.Settings{QuotaBytes: new(uint64(size * 3 / 2)), BlockSize: new(uint32(mib))}, 0), random(size)
				for _, again := range []bool{false, true, true} {
					outcome, err := r.runJob("job", data, announced)
					if must(t, err); outcome.Version != 1 || outcome.Replayed != again {
						t.Fatalf("the outcome is %v", outcome)
					}
				}
				_, err := r.runJob("job", random(size), announced)
				r.wantCode("other bytes", err, errs.Full)
				_, err = r.runJob("another", data, announced)
				r.wantCode("another job", err, errs.Full)
				r.wantFile("a", data)
			})
		}
	}
}
