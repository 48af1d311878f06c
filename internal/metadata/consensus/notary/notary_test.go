package notary

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// quietNotary saves only when the test has it do so.
type quietNotary struct{ *Notary }

func startQuietNotary(disk vfs.FS, mustExist bool) quietNotary {
	return startQuietNotaryAt(3, disk, mustExist)
}

func startQuietNotaryAt(level uint32, disk vfs.FS, mustExist bool) quietNotary {
	n := quietNotary{Open(quietConfig(level, disk, "/", mustExist))}
	n.work()
	return n
}

func quietConfig(level uint32, disk vfs.FS, dir string, mustExist bool) Config {
	return Config{
		FS: disk, Dir: dir, MustExist: mustExist, Log: slog.New(slog.DiscardHandler),
		Deleted: func(uint64) bool { return false }, AtLevelThree: func() bool { return level >= 3 },
	}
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

func TestOneHarmedFileCostsANotaryNothingAndWithTwoItSaysThatItCannotTell(t *testing.T) {
	for _, level := range []uint32{2, 3} {
		harmFilesAt(t, level)
	}
}

func harmFilesAt(t *testing.T, level uint32) {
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
			for index := range uint64(2) { // The second start's records are long enough to rot.
				_, err := startQuietNotaryAt(level, disk, index > 0).tell(4 + index)
				must(t, err)
			}
			for _, file := range files {
				must(t, harm(disk, fmt.Sprint("/notes-", file)))
			}
			for range 2 {
				has, err := startQuietNotaryAt(level, disk, true).tell(0)
				if err != nil || len(files) == 1 && (has.LastTerm != 1 || has.LastIndex != 5) || len(files) == 2 && has.LastTerm != CannotTell {
					t.Errorf("at level %d, with files %v %s it answers %v: %v", level, files, name, has, err)
				}
			}
		}
	}
}

func TestANotaryAnswersAfterOneWriteOfAllItsNotesOnlyIfThatWasSlow(t *testing.T) {
	for _, c := range []struct {
		sync   time.Duration
		writes int
	}{{0, 2}, {slowSave, 1}} {
		synctest.Test(t, func(t *testing.T) {
			disk := disktest.New()
			n, answered, writes := startQuietNotaryAt(2, disk, false), false, 0
			disk.SetHook(func(op disktest.Op, path string) error {
				if op == disktest.Sync && strings.HasPrefix(path, "/notes") {
					time.Sleep(c.sync)
				}
				return nil
			})
			_, err := n.take(&consensuspb.Notes{Notes: []*consensuspb.Note{{Group: 7, LastTerm: 1, LastIndex: 5}}}, func(transport.Message, error) { answered = true })
			for must(t, err); !answered; writes++ {
				n.save()
			}
			if has, err := startQuietNotary(disk.PowerLoss(0, 0), true).tell(0); writes != c.writes || err != nil || has.LastIndex != 5 {
				t.Errorf("%+v: it answered after %d writes, and then had %v: %v", c, writes, has, err)
			}
		})
	}
}

func TestANoteThatRestsOnAnOvertakenStartIsRefusedAlsoAfterARestart(t *testing.T) {
	disk, voter := vfs.NewMem(), transport.Peer{Node: 2, Incarnation: 1}
	send := func(n quietNotary, note *consensuspb.Note) *consensuspb.Note {
		notes := &consensuspb.Notes{Notes: []*consensuspb.Note{note}}
		_, err := n.take(notes, func(_ transport.Message, err error) { must(t, err) })
		must(t, err)
		n.work()
		return notes.Notes[0]
	}
	restingOn := func(start uint64) []*consensuspb.Start { return []*consensuspb.Start{StartToWire(voter, start)} }
	send(startQuietNotary(disk, false), &consensuspb.Note{Group: 7, Starts: restingOn(9)})

	n := startQuietNotary(disk, true)
	refused := send(n, &consensuspb.Note{Group: 7, Term: 1, LastTerm: 1, LastIndex: 5, Starts: restingOn(8)})
	if refused.LastIndex != 0 || len(refused.Starts) != 1 || refused.Starts[0].Number != 9 {
		t.Errorf("a note on the voter's former start gave %v", refused)
	}
	taken := send(n, &consensuspb.Note{Group: 7, Term: 1, LastTerm: 1, LastIndex: 5, Starts: restingOn(9)})
	if taken.LastIndex != 5 || len(taken.Starts) > 0 {
		t.Errorf("a note on its present start gave %v", taken)
	}
}

func TestANotaryNamesEachRemovalOrElseOwnsUpToItsIndex(t *testing.T) {
	disk := vfs.NewMem()
	n := startQuietNotary(disk, false)
	record := func(index uint64, snapshots ...string) {
		note := &consensuspb.Note{Group: 7, Removed: index}
		for _, name := range snapshots {
			note.RemovedNamed = append(note.RemovedNamed, &consensuspb.Removal{Snapshot: name, Index: index})
		}
		_, err := n.take(&consensuspb.Notes{Notes: []*consensuspb.Note{note}}, func(_ transport.Message, err error) { must(t, err) })
		must(t, err)
		n.work()
	}
	want := func(named int, unnamed uint64) {
		t.Helper()
		answer, err := n.tell(0)
		if err != nil || len(answer.RemovedNamed) != named || lastUnnamedRemoval(answer) != unnamed {
			t.Fatalf("want %d names, and no other removal after entry %d, got %v: %v", named, unnamed, answer, err)
		}
	}
	record(10)
	record(20, "draft")
	record(21, "draft")
	want(1, 10)
	record(15)
	want(1, 15)
	for i := range uint64(maxNamedRemovals) {
		record(100+i, fmt.Sprint("s", i))
	}
	want(maxNamedRemovals, 20)

	n = startQuietNotary(disk, true)
	want(0, 99+maxNamedRemovals)
	record(500, "later")
	want(1, 99+maxNamedRemovals)
}
