package commit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/beat"
)

func noStrain() float64 { return 0 }

// queueOf has just had a round that took so much longer than its least.
func queueOf(delay time.Duration) (q beat.Queue) {
	const least = 20 * time.Millisecond
	q.Note(time.Now().Add(-time.Second), least)
	q.Note(time.Now(), least+delay)
	return q
}

// afterBatches returns a batcher that has just sent the last of many batches, whose rounds were slow enough to double its beat.
func afterBatches(size int) *batcher {
	b := &batcher{usual: DefaultBeat, strain: noStrain}
	b.inside.Store(100)
	for range b.sent {
		time.Sleep(2 * DefaultBeat)
		b.waiting = make([]*member, size)
		b.take()
	}
	b.logs = queueOf(DefaultBeat)
	return b
}

func TestAGatewayWhoseBeatHasDoubledIsStillBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := afterBatches(steadyBatch)
		if time.Sleep(4 * DefaultBeat); !b.busy() {
			t.Error("one beat without a batch has made it quiet")
		}
		if time.Sleep(2 * time.Second); b.busy() {
			t.Error("it is busy two seconds after its last batch")
		}
	})
}

func TestFullBlocksWaitOnlyForABatchThatIsSureToFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if wait := afterBatches(steadyBatch - 1).untilNextBatch(); wait > 0 {
			t.Errorf("beside few publishes they wait %v", wait)
		}
		b := afterBatches(steadyBatch)
		if time.Sleep(time.Millisecond); b.untilNextBatch() != 2*DefaultBeat-time.Millisecond {
			t.Errorf("a millisecond after a batch they wait %v", b.untilNextBatch())
		}
		if time.Sleep(time.Second); b.untilNextBatch() > 0 {
			t.Errorf("long after the last batch they wait %v", b.untilNextBatch())
		}
	})
}
