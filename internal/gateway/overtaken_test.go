package gateway

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/meta"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A rollback leaves alone a file that is as it should be, so the stores do not read that. It comes to name the file
// when another commit overwrites it.
func TestALargeRollbackReadsTheFilesThatItComesToPutBackWhileItWaits(t *testing.T) {
	t.Parallel()
	for name, rots := range map[string]bool{"rotten": true, "sound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, old, later := newRig(t, &varvepb.Settings{Protection: new(block.Replicated)}, 0), random(wholeBlock), []byte("later")
			r.put(Destination{}, "d/a", random(block.MaxBytes))
			r.put(Destination{}, "d/b", random(wholeBlock))
			r.put(Destination{}, "d/z", old)
			r.mustChange("", putOf("d/a"), putOf("d/b"))
			if rots {
				r.rotCopies(old[wholeBlock-100:])
			}
			p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
			must(t, err)
			defer p.Close()
			must(t, p.Add(restoreOf("d/", "v3"), nil))
			must(t, p.spillPiece())
			r.put(Destination{}, "d/z", later)
			must(t, p.Add(putOf("note"), Whole{bytes.NewReader(nil)}))
			_, err = p.Commit(nil)
			if !rots {
				must(t, err)
				r.wantFile("d/z", old)
				return
			}
			if !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
				t.Fatalf("got %v and version %d, which puts a rotten file in the place of a sound one", err, r.describe().Head)
			}
			r.wantFile("d/z", later)
		})
	}
}

// The test is the gateway, whose proposal another commit overtakes after the stores have vouched for all that it then named.
func TestARollbackThatIsOvertakenOnItsWayToTheLogPutsBackNoRottenFile(t *testing.T) {
	t.Parallel()
	r, old := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "d/z", old)
	r.put(Destination{}, "d/a", random(100))
	r.rotCopies(old[wholeBlock-100:])
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(restoreOf("d/", "v1"), nil))
	request, err := r.newRequest(t.Context(), p.ns, nil)
	must(t, err)
	_, err = p.confirmPiece(request, false)
	must(t, err)
	piece, err := p.takePiece()
	must(t, err)
	r.put(Destination{}, "d/z", random(100))
	result, err := r.meta.Propose(t.Context(), p.ns, &pb.Command{Request: request.id, Op: &pb.Command_Commit{Commit: piece}}, new(meta.Doubt))
	must(t, err)
	knownbug.Expect(t, "overtaken-rollback", result.Error == nil && r.wantSoundOrDamaged("d/z", old),
		"a rollback puts back a file that has rotted unseen, since it was overwritten only after the stores' answer")
}
