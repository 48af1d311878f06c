package admin

import "testing"

func TestOkToStopSeesALossThatNothingHasReported(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0])
	r.lose(pack, 1, 2)
	if r.whyNotStop(pack.Shards[0]) == "" {
		t.Error("the store with a file's last copy may stop")
	}
}
