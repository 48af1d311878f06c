package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// quietNotary saves only when the test has it do so.
type quietNotary struct{ *notary }

func startQuietNotary(disk vfs.FS, mustExist bool) quietNotary {
	n := quietNotary{openNotary(NotaryConfig{
		FS: disk, Dir: "/", MustExist: mustExist, Log: slog.New(slog.DiscardHandler), Deleted: func(uint64) bool { return false },
	})}
	n.work()
	return n
}

func (n quietNotary) work() {
	for len(n.wake) > 0 {
		<-n.wake
		n.save()
	}
}

// tell sends a note of an entry of group 7, or with 0 a question.
func (n quietNotary) tell(index uint64) (answer *consensuspb.Note, err error) {
	notes := &consensuspb.Notes{Notes: []*consensuspb.Note{{Group: 7, LastTerm: min(index, 1), LastIndex: index}}}
	_, err = n.take(notes, func(_ transport.Message, failure error) { err = failure })
	n.work()
	return notes.Notes[0], err
}

func TestANotaryWritesAgainWhatAFailedSyncHasLeftInMemory(t *testing.T) {
	disk := disktest.NewPageCache()
	n := startQuietNotary(disk, false)
	disk.FailNextSync(notesFile)
	if _, err := n.tell(5); err == nil {
		t.Fatal("the failure went unnoticed")
	}
	_, err := startQuietNotary(disk, true).tell(5)
	must(t, errors.Join(err, disk.Reboot()))
	if has, err := startQuietNotary(disk, true).tell(0); err != nil || has.LastIndex != 5 {
		t.Fatalf("it had confirmed entry 5, and has %v: %v", has, err)
	}
}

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

func TestOneHarmedFileCostsANotaryNothingAndWithTwoItSaysThatItCannotTell(t *testing.T) {
	overwrite := func(with []byte, at int64) func(vfs.FS, string) error {
		return func(disk vfs.FS, path string) error {
			f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.WriteAt(with, at)
			return errors.Join(err, f.Close())
		}
	}
	harms := map[string]func(vfs.FS, string) error{
		"rotten": overwrite([]byte("rot"), 20), "zeroed": overwrite(make([]byte, 512), 0), "missing": vfs.FS.Remove,
		"emptied": func(disk vfs.FS, path string) error {
			return errors.Join(disk.Remove(path), overwrite(nil, 0)(disk, path))
		},
	}
	for name, harm := range harms {
		for _, files := range [][]int{{0}, {1}, {0, 1}} {
			disk := vfs.NewMem()
			_, err := startQuietNotary(disk, false).tell(5)
			must(t, err)
			for _, file := range files {
				must(t, harm(disk, fmt.Sprint("/notes-", file)))
			}
			for range 2 {
				has, err := startQuietNotary(disk, true).tell(0)
				if err != nil || len(files) == 1 && (has.LastTerm != 1 || has.LastIndex != 5) || len(files) == 2 && has.LastTerm != cannotTell {
					t.Errorf("with files %v %s it answers %v: %v", files, name, has, err)
				}
			}
		}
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
		tells := func(o *office) bool { return o.tell(&consensuspb.Note{Group: 1}).LastTerm != cannotTell }
		if err == nil || slices.ContainsFunc(o, tells) {
			t.Fatalf("a leader that nobody confirms has renewed the note: %v", err)
		}
	})
}
