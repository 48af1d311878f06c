package commit

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestFailedUploadsLeaveTheQuotaToOthers(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	r := newRig(t, &varvepb.Settings{QuotaBytes: new(uint64(100 << 20))}, time.Hour)
	for _, sends := range []bool{true, false} {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, size)
		must(t, err)
		change, data := putOf("a"), random(size)
		if change.IfVersion, change.GetPut().Size = new(uint64(9)), new(uint64(size)); sends {
			must(t, p.Add(change, upload.Whole{Reader: bytes.NewReader(data)}))
			_, err = p.Commit(nil)
			r.wantCode("a put on a false condition", err, errs.Conflict)
		} else {
			r.wantCode("a put that breaks off", p.Add(change, upload.Whole{Reader: bytes.NewReader(data[:3])}), errs.Invalid)
		}
		p.Close()
		r.eventually("its room is free", func() bool { return r.describe().StagedBytes < size })
	}
}
