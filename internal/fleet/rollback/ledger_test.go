package rollback

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

func raised(ledger *pb.Ledger, run uint64, times int) *pb.Mark {
	for range times {
		advance(ledger, run)
	}
	return ledger.Runs[len(ledger.Runs)-1]
}

func TestALedgerHasEveryMarkOfItsOwnPastHoweverOld(t *testing.T) {
	ledger := &pb.Ledger{}
	var marks []*pb.Mark
	for run := range uint64(3 * maxRuns) {
		marks = append(marks, raised(ledger, run+1, 1), raised(ledger, run+1, 2))
		for _, mark := range marks {
			if lacks(ledger, mark) {
				t.Fatalf("after run %d the ledger lacks its own %v", run+1, mark)
			}
		}
	}
	if len(ledger.Runs) != maxRuns {
		t.Fatalf("the ledger has %d runs", len(ledger.Runs))
	}
}

func TestAnOldLedgerCannotCountOrRestartItsWayPastAMark(t *testing.T) {
	ledger := &pb.Ledger{}
	raised(ledger, 1, 5)
	image := ledger.CloneVT()
	missed := []*pb.Mark{raised(ledger, 1, 1), raised(ledger, 2, 1)}
	for run := range uint64(10) {
		for _, mark := range missed {
			if !lacks(image, mark) {
				t.Fatalf("after %d runs the image passes for having had %v", run, mark)
			}
		}
		raised(image, 100+run, 1000)
	}
}

func TestAWatcherKeepsAnotherRunsMarkUntilTheVisitorHasSeenIt(t *testing.T) {
	kept := &pb.Mark{Run: 1, Count: 5}
	for name, c := range map[string]struct {
		visit *pb.Visit
		want  bool
	}{
		"a question":               {&pb.Visit{Checked: kept}, false},
		"the same run, later":      {&pb.Visit{Mark: &pb.Mark{Run: 1, Count: 6}}, true},
		"the same run, overtaken":  {&pb.Visit{Mark: &pb.Mark{Run: 1, Count: 4}, Checked: kept}, false},
		"another run, unchecked":   {&pb.Visit{Mark: &pb.Mark{Run: 2, Count: 99}}, false},
		"another run, out of date": {&pb.Visit{Mark: &pb.Mark{Run: 2, Count: 99}, Checked: &pb.Mark{Run: 1, Count: 4}}, false},
		"another run, checked":     {&pb.Visit{Mark: &pb.Mark{Run: 2, Count: 6}, Checked: kept}, true},
	} {
		if supersedes(c.visit, kept) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestANewIncarnationIsNotShownTheMarkOfTheLast(t *testing.T) {
	ledger, old, next := &pb.Ledger{}, transport.Peer{Node: 7, Incarnation: 1}, transport.Peer{Node: 7, Incarnation: 2}
	entryOf(ledger, old).Mark = &pb.Mark{Run: 1, Count: 5}
	if entryOf(ledger, next).Mark != nil || entryOf(ledger, old) != nil || len(ledger.Watched) != 1 {
		t.Fatalf("the ledger is %v", ledger)
	}
}

func TestALedgerThatOpensAndCannotBeReadBeginsANewLineage(t *testing.T) {
	disk := vfs.NewMem()
	if err := membership.SaveRecord(disk, "/", ledgerFile, &pb.Ledger{Lineage: 2}); err != nil {
		t.Fatal(err)
	}
	unread := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	}))
	w := &Witness{Config: Config{FS: unread, Dir: "/", HasRun: true, Log: slog.New(slog.DiscardHandler)}}
	if err := errors.Join(w.load(), w.save(true)); err != nil || w.synced.GetLineage()%2 != 1 {
		t.Fatalf("its mark is %v: %v", w.synced, err)
	}
}
