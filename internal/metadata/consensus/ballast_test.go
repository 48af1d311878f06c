package consensus

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/ballast"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// bound restarts a node on a disk that can fill, with so much ballast.
func (s *stage) bound(n int, ballastBytes uint64) *disktest.Bounded {
	disk := disktest.Bound(s.nodes[n].fs, 1<<30)
	held := ballast.New(disk, "/ballast")
	must(s.t, held.Grow(ballastBytes, 1<<30))
	s.stop(n)
	s.nodes[n].wrap = func(vfs.FS) vfs.FS { return held.Behind(disk) }
	s.restart(n, true)
	s.commit(1, 1, 0)
	s.eventually("it is settled", s.host(n).Settled)
	return disk
}

// What the older record of the starts gives back is taken at once, as by a snapshot of the file system.
func TestAVoterOnAFullDiskThatGivesNothingElseBackSavesTheStartsInItsBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 3, Config{}, 1, 2, 3)
		disk := s.bound(1, 4<<20)
		s.stop(2)
		s.stop(3)
		s.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
			if op == disktest.Create {
				disk.Leave(0)
			}
			return nil
		})
		disk.CopyOnWrite()
		disk.Leave(0)
		s.restart(2, true)
		s.restart(3, true)
		s.commit(1, 1, 0)
		s.verify(1, 1, 2, 3)
	})
}

// The longer log may have been committed with the voter that is down. So nothing can be read until the other full one has stored it.
func TestAFullVoterTakesTheEntriesThatItLacksIntoItsBallastAndItsLeaderReads(t *testing.T) {
	for _, ballastBytes := range []uint64{0, 4 << 20} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, 3, Config{MaxLogBytes: segmentsPerLog * 64 << 10}, 1, 2, 3)
			ahead, behind := s.bound(1, ballastBytes), s.bound(2, ballastBytes)
			s.mesh.Cut(2)
			s.commit(1, 200, 1<<10)
			s.verify(1, 1, 3)
			s.stop(3)
			s.eventually("the leader is gone", func() bool { return s.status(1, 1).Leader == 0 })
			ahead.Leave(0)
			behind.Leave(0)
			s.mesh.Heal(2)
			reads := func() bool { return s.fresh(1, 1) == nil || s.fresh(2, 1) == nil }
			if ballastBytes == 0 {
				s.passTicks(1, 10*electionTicks)
				if reads() {
					t.Fatal("a read is answered, though the follower has nowhere to store what it lacks")
				}
				ahead.Leave(1 << 30)
				behind.Leave(1 << 30)
			}
			s.eventually("it reads", reads)
			s.verify(1, 1, 2)
		})
	}
}
