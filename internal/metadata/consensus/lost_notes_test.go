package consensus

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestAHostWritesAgainTheStartsThatAFailedSyncHasLeftInMemory(t *testing.T) {
	disk, peer := disktest.NewPageCache(), id(2).Peer()
	config := Config{FS: disk, Dir: "/meta", Net: transporttest.New(t, 1).Net(1)}.withDefaults()
	start := func() *Host {
		h := newHost(config, false)
		h.loadStarts()
		return h
	}
	h := start()
	disk.FailNextSync(startsSuffix)
	h.starts.note(peer, 7)
	if h.saveStarts(); h.starts.saved[peer] != 0 {
		t.Fatal("the failure went unnoticed")
	}
	counted := start().starts.saved[peer]
	must(t, disk.Reboot())
	if kept := start().starts.of(peer); counted != 7 || kept != 7 {
		t.Fatalf("start %d counted as saved, and the disk has %d", counted, kept)
	}
}

func TestNobodyIsPassedOverOnTheWordOfANotaryThatHasLostItsNotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newNotarisedStage(t, 3, Config{})
		s.stop(3)
		image := s.image(2)
		s.commit(1, 5, 0)
		s.cutOff(1)
		o.loseNotes()
		s.rollBack(2, image, true)
		s.restart(3, true)
		o.awaitAsked(2)
		s.staysInRecovery(2)
		s.deliverAll()
		s.verify(1, 1, 2, 3)
	})
}

func TestANotaryAnswersForASilentVoterAgainOnceItsNotesAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newNotarisedStage(t, 3, Config{})
		o.loseNotes()
		must(t, s.host(1).RenewNotes(t.Context()))
		s.stop(1)
		s.restartTogether(2, 3)
		s.commit(1, 1, 0)
	})
}

// Node 1 has no ticks, so it leads for as long as it hears nothing else.
func TestADeposedLeaderRenewsNoNote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newNotarisedStage(t, 3, Config{Tick: time.Hour})
		s.cutOff(1)
		o.loseNotes()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := s.host(1).RenewNotes(ctx)
		tells := func(o *office) bool { return o.tell(&consensuspb.Note{Group: 1}).LastTerm != notary.CannotTell }
		if err == nil || slices.ContainsFunc(o, tells) {
			t.Fatalf("a leader that nobody confirms has renewed the note: %v", err)
		}
	})
}
