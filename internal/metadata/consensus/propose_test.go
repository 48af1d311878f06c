package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestProposalsWaitOutsideTheLogOnlyWhileTheApplierHasEnoughToDo(t *testing.T) {
	t.Parallel()
	const small, sent = aheadBytes / 32, 100
	proposals := func(count, bytes int, left time.Duration) (list []*proposal) {
		for range count {
			list = append(list, &proposal{data: make([]byte, bytes), deadline: time.Now().Add(left)})
		}
		return list
	}
	for _, c := range []struct {
		name                     string
		unapplied                uint64
		inLog, bytes, old, enter int
	}{
		{name: "only replication is slow", inLog: 64, bytes: small, enter: sent},
		{name: "there is some room", unapplied: 1, inLog: 20, bytes: small, enter: 12},
		{name: "there is none", unapplied: 1, inLog: 32, bytes: small},
		{name: "a few large commands", unapplied: 1, inLog: 3, bytes: aheadBytes, enter: aheadEntries - 3},
		{name: "some have waited long", unapplied: 1, inLog: 32, bytes: small, old: 7, enter: 7},
	} {
		r := &replica{commit: 5 + c.unapplied, seen: &consensuspb.Applied{Index: 5}, proposed: proposals(c.inLog, c.bytes, 0)}
		r.waiting = append(proposals(c.old, small, answerWait-longestHold-time.Millisecond), proposals(sent-c.old, small, time.Hour)...)
		if got := r.countDue(); got != c.enter {
			t.Errorf("%s: %d enter the log, not %d", c.name, got, c.enter)
		}
	}
}
