package commit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// These files are too long for the short question, and so go the way of those for which it has timed out.
func TestACopyThatAsksAllStoresIsNotRefusedForAnotherFilesUnseenRot(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	files := r.putTogether(block.Replicated, 3, store.SmallBytes+1000)
	r.rotEverywhere(files[2][store.SmallBytes:])
	must(t, r.change("", copyOf("0", "sound", false)))
	r.wantFile("sound", files[0])
	if err := r.change("", copyOf("2", "rotten", false)); !errs.Is(err, errs.Damaged) {
		t.Fatalf("got %v", err)
	}
}

// wantRefusal wants an error that names one file, or its copy: a commit of several pieces has staged that by the time that it asks the stores.
func (r *rig) wantRefusal(err error, code, path string) {
	r.t.Helper()
	if !errs.Is(err, code) || len(errs.From(err, "").Paths) != 1 || strings.TrimSuffix(errs.From(err, "").Paths[0].Path, "-copy") != path {
		r.t.Fatalf("got %v, and not %s for %q", err, code, path)
	}
}

// The rig has no repair, which would move the sound files to a new pack. So their copies are put off for good.
func TestOnlyTheRottenFileOfALostPackIsCalledDamaged(t *testing.T) {
	t.Parallel()
	ways := map[string]func(r *rig, copies ...*varvepb.Change) error{
		"a commit": func(r *rig, copies ...*varvepb.Change) error {
			_, err := r.commitChanges("", copies...)
			return err
		},
		"a branch": func(r *rig, copies ...*varvepb.Change) error {
			_, err := r.commitChanges("work", copies...)
			return err
		},
		"a commit of several pieces": func(r *rig, copies ...*varvepb.Change) error {
			for i := range schema.MaxPieceChanges {
				copies = append(copies, &varvepb.Change{Path: fmt.Sprint("absent/", i), Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{MissingOk: true}}})
			}
			_, err := r.commitChanges("", copies...)
			return err
		},
	}
	for name, send := range ways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, nil, 0)
			files := r.putTogether(block.Replicated, 8, 100_000)
			r.beginRef("work")
			r.rotEverywhere(files[5][50_000:][:32])
			// The stores read what lies between the two, and so come upon the rot.
			r.wantRefusal(send(r, copyOf("3", "3-copy", false), copyOf("7", "7-copy", false)), errs.Unavailable, "3")
			r.wantRefusal(send(r, copyOf("2", "2-copy", false)), errs.Unavailable, "2")
			r.wantRefusal(send(r, copyOf("2", "2-copy", false), copyOf("5", "5-copy", false)), errs.Damaged, "5")
			r.wantRefusal(send(r, copyOf("5", "5-copy", false)), errs.Damaged, "5")
			r.wantFile("2", files[2])
		})
	}
}

func TestACopyIsNotCalledDamagedForRotThatIsReportedAfterItsStoresHaveReadIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	files := r.putTogether(block.Replicated, 8, 100_000)
	r.rotEverywhere(files[5][50_000:][:32])
	land := r.verified("", copyOf("2", "sound", false))
	r.wantRefusal(r.change("", copyOf("5", "rotten", false)), errs.Damaged, "5")
	r.wantRefusal(land(), errs.Unavailable, "2")
}
