package commit

import (
	"bytes"
	"strconv"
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

func TestAnUploadWhoseBlocksRepeatLeavesTheQuotaToOthers(t *testing.T) {
	t.Parallel()
	const total = 12 << 20
	for _, size := range []int{total / 4, total / 48} {
		r, data := newRig(t, &varvepb.Settings{QuotaBytes: new(uint64(100 << 20))}, time.Hour), random(size)
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, total)
		must(t, err)
		for i := range total / size {
			must(t, p.Add(putOf(strconv.Itoa(i)), upload.Whole{Reader: bytes.NewReader(data)}))
		}
		_, err = p.Commit(nil)
		must(t, err)
		p.Close()
		r.eventually("its room is free", func() bool { return r.describe().StagedBytes < 1<<20 })
	}
}
