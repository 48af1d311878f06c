package commit

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Logged time leaves an outage out, so after one a clock that was read before it is ahead.
func TestALargePublishGoesOnAfterAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{}, 0)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	for i := range 1100 {
		must(t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: bytes.NewReader(nil)}))
	}
	before := *p.clock
	before.heard = before.heard.Add(-10 * time.Minute)
	p.clock = &before
	_, err = p.Commit(nil)
	if must(t, err); r.describe().Files != 1100 {
		t.Errorf("%d files are there", r.describe().Files)
	}
}
