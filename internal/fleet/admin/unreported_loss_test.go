package admin

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestOkToStopSeesALossThatNothingHasReported(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0])
	r.lose(pack, 1, 2)
	knownbug.Expect(t, "ok-to-stop-false-yes", r.whyNotStop(pack.Shards[0]) == "", "the store with a file's last copy may stop")
}
