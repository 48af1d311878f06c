package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// history is a namespace whose versions are known by their places in a list, so that it can be compared with one that has other numbers.
type history struct {
	*rig
	*rand.Rand
	gapped   bool
	versions []uint64
	unixMs   int64
	oldTimes tree.OldTimes
	seen     []string
}

// The same seed does the same to two namespaces, but only one of them has the gaps of mirrors and recoveries.
func TestRandomHistoriesAreTheSameWithGapsAsWithout(t *testing.T) {
	for seed := range uint64(60) {
		var seen [2][]string
		for i := range seen {
			h := &history{rig: newRig(t), Rand: rand.New(rand.NewPCG(seed, 0)), gapped: i == 1, versions: []uint64{0}, unixMs: 100_000}
			h.machine.pieceWork = 400
			for range 50 {
				h.act()
				h.look()
			}
			rows := h.db.View(h.group)
			faults := audit.Recount(t.Context(), rows)
			if rows.Close(); len(faults) > 0 {
				t.Fatalf("seed %d: %v", seed, faults)
			}
			seen[i] = h.seen
		}
		for i, want := range seen[0] {
			if got := seen[1][i]; got != want {
				t.Fatalf("seed %d: with gaps, %s; without, %s", seed, got, want)
			}
		}
	}
}

func (h *history) note(format string, args ...any) {
	h.seen = append(h.seen, fmt.Sprintf(format, args...))
}

func (h *history) place(version uint64) int { return slices.Index(h.versions, version) }

// run also carries out the large work that a command leaves, and all the collection that is due.
func (h *history) run(command *pb.Command) *pb.Result {
	result := h.step(command)
	for more := true; more; {
		more = h.step(advancing()).More || h.machine.Progress().Urgent
	}
	return result
}

func (h *history) step(command *pb.Command) *pb.Result {
	entry := h.entry(command)
	entry.UnixMs = h.unixMs
	result, header := h.applyEntry(fuzztest.Encode(entry)).CloneVT(), h.machine.header
	if h.place(header.Head) < 0 {
		h.versions = append(h.versions, header.Head)
	}
	if h.place(header.Oldest) < 0 {
		h.t.Fatalf("the oldest version is %d, which was never made", header.Oldest)
	}
	return result
}

func (h *history) write(transaction string, files int) {
	var changes []*pb.Change
	for i := range files {
		changes = append(changes, put(fmt.Sprint("d/", i)))
	}
	command := h.request(nil, changes...)
	command.GetCommit().Transaction = transaction
	h.wantCode(h.run(command).Error, "")
}

func (h *history) act() {
	h.nowMs += h.Uint64N(4) * 3000
	h.unixMs += h.Int64N(1000) - 150
	switch h.IntN(8) {
	case 0:
		settings := &varvepb.Settings{KeepVersions: new(h.Uint64N(3) * h.Uint64N(4)), KeepForMs: new(h.Uint64N(3) * 5000)}
		h.wantCode(h.run(&pb.Command{Request: h.newID(), Op: &pb.Command_Configure{Configure: settings}}).Error, "")
	case 1, 2:
		h.endMirror()
	case 3:
		h.recover()
	case 4:
		ref := h.run(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 60_000}}}).Outcome.Transaction
		h.write(ref, 200)
		h.run(h.committing(ref))
	case 5:
		h.write("", 2*tree.MaxListedChanges)
	default:
		h.write("", 1+h.IntN(3))
	}
}

func (h *history) nextEra() uint32 {
	header := h.machine.header
	last := max(header.Head, h.index)
	if n := len(header.Gaps); n > 0 {
		last = max(last, header.Gaps[n-1].Recovery.ResumedVersion)
	}
	return era.Of(last) + 1
}

func (h *history) endMirror() {
	if header := h.machine.header; h.gapped && len(schema.PassedGaps(header)) == len(header.Gaps) {
		header.Mirror = &varvepb.Mirror{SourceId: sourceID}
		finish := &varvepb.ImportRequest{SourceId: sourceID, Step: &varvepb.ImportRequest_Finish{Finish: &varvepb.ImportFinish{Head: header.Head}}}
		imported := &pb.Import{Request: finish, NextVersion: era.Start(h.nextEra()) + 1000}
		h.wantCode(h.step(&pb.Command{Request: h.newID(), Op: &pb.Command_Import{Import: imported}}).Error, "")
	}
	h.run(advancing())
}

// recover makes a version that changes nothing.
func (h *history) recover() {
	restore := &varvepb.Change{Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: fmt.Sprint("v", h.machine.header.Head)}}}
	command := h.request(nil, &pb.Change{Change: restore})
	if h.gapped {
		h.index, command = era.Start(h.nextEra())-1, &pb.Command{Op: &pb.Command_BeginEra{BeginEra: &varvepb.Recovery{Complete: true}}}
	}
	h.wantCode(h.run(command).Error, "")
}

func (h *history) look() {
	h.note("of %d versions, the oldest is %d", len(h.versions), h.place(h.describe().Oldest))
	for back := range 4 {
		version, err := h.resolved(fmt.Sprint("~", back))
		h.note("~%d is %d (%s)", back, h.place(version), err.GetCode())
	}
	for _, path := range []string{"", "d/", "d/2"} {
		var places []int
		for _, entry := range h.ask(&pb.Query{Op: &pb.Query_Log{Log: &pb.Log{Path: path}}}).Log.Entries {
			places = append(places, h.place(entry.Version))
		}
		h.note("the log of %q has %v", path, places)
	}
	rows := h.db.View(h.group)
	defer rows.Close()
	for range 4 {
		unixMs := h.unixMs - h.Int64N(3000)
		checked := checkDateIn(rows, &h.oldTimes, unixMs)
		version := checked.DatedVersion
		if version == 0 {
			version, _ = tree.LastMadeBy(rows, schema.ReadHeader(rows), unixMs)
		}
		h.note("the moment %d names %d (%s)", unixMs, h.place(version), checked.Error.GetCode())
	}
}

func TestADateThatALostVersionMayHaveHadIsDamaged(t *testing.T) {
	b, _ := gappedRig(t)
	for day, want := range map[int]string{10: "", 11: errs.Damaged, 12: "", 13: errs.Damaged, 16: ""} {
		b.wantCode(b.ask(&pb.Query{Op: &pb.Query_CheckDate{CheckDate: &pb.CheckDate{UnixMs: dayOf(day) + 1000}}}).Error, want)
	}
}
