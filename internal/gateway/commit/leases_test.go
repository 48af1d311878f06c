package commit

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/gateway/upload"
)

// It does not run beside the other tests, whose large files would slow its publishes.
func TestLeasesRotateInThePublishesOwnEntriesAndEndOnceThoseStop(t *testing.T) {
	const life = 2 * time.Second
	r := newRig(t, nil, life)
	// A lease's ID is the index of the entry that opened it, so these count the entries.
	leases, lastLease, sinceOpened := 0, uint64(0), uint64(0)
	// A renewal rides once a lease is a tenth of its life old, and goes by itself at a third. So two publishes in a row that
	// take longer than the difference may rightly cost an entry, which is excused.
	const slow = life/3 - life/10
	began, judged, excused := []time.Time{time.Now()}, 0, uint64(0)
	for i := 0; judged < 2; i++ {
		if began = append(began, time.Now()); time.Since(began[0]) > 2*time.Minute {
			t.Fatal("the publishes were never quick for long enough")
		}
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 100)
		must(t, err)
		must(t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: bytes.NewReader(random(100))}))
		lease := p.upload.Lease().NextPack().Lease
		_, err = p.Commit(nil)
		must(t, err)
		p.Close()
		spells := uint64(time.Since(began[i]) / slow)
		excused += spells
		if lease != lastLease {
			if leases++; leases > 2 {
				if excused == 0 {
					judged++
				}
				if lease < lastLease+sinceOpened || lease > lastLease+sinceOpened+excused {
					t.Fatalf("%d publishes under lease %d took %d entries", sinceOpened, lastLease, lease-lastLease)
				}
			}
			lastLease, sinceOpened, excused = lease, 0, spells
		}
		sinceOpened++
		time.Sleep(life / 20)
	}
	r.eventually("the last lease has ended", func() bool { return r.describe().StagedBytes == 0 })
}
