package raftlog

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestWhatIsAcknowledgedAfterAFailedSyncAndARestartSurvivesAReboot(t *testing.T) {
	t.Parallel()
	disk := disktest.NewPageCache()
	l, err := Open(config(disk))
	must(t, err)
	must(t, l.Update(1, func(s *State) bool { s.Replica = 7; return true }))
	must(t, add(l, 1, 1, 1, 1, 100))
	disk.FailNextSync(segmentSuffix)
	if add(l, 1, 2, 2, 1, 12<<10) == nil {
		t.Fatal("an entry was acknowledged although its sync failed")
	}
	must(t, l.Close())

	l, err = Open(config(disk))
	must(t, err)
	must(t, add(l, 1, 3, 3, 1, 100))
	must(t, l.Close())
	must(t, disk.Reboot())
	wantTerms(t, open(t, disk), 1, 1, 1, 1, 1)
}
