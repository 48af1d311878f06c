package commit

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestNoReferenceIsPublishedToABlockThatHasRottedUnseen(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*rig, []byte) func() error{
		"a copy": func(r *rig, _ []byte) func() error {
			return func() error { return r.change("", copyOf("old/a", "b", false)) }
		},
		"a rollback": func(r *rig, _ []byte) func() error {
			r.put(Destination{}, "old/a", random(100))
			return func() error { return r.change("", restoreOf("old/", "v1")) }
		},
		"a transaction's upload": func(r *rig, data []byte) func() error {
			ref := r.beginRef("")
			r.put(Destination{Transaction: ref}, "b", data)
			return func() error { return r.merge(ref, "") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, data := newCopiesRig(t), random(wholeBlock)
			r.put(Destination{}, "old/a", data)
			commit, head := prepare(r, data), r.describe().Head
			r.rotCopies(data[wholeBlock-100:])
			if err := commit(); !errs.Is(err, errs.Damaged) || r.describe().Head != head {
				t.Fatalf("got %v, and the head went from %d to %d", err, head, r.describe().Head)
			}
		})
	}
}

// wantSoundOrDamaged reports whether a file is damaged, and allows nothing else but its bytes.
func (r *rig) wantSoundOrDamaged(path string, data []byte) (damaged bool) {
	r.t.Helper()
	got, err := r.read(path, read.Range{Length: math.MaxUint64})
	if damaged = errs.Is(err, errs.Damaged); !damaged && (err != nil || !bytes.Equal(got, data)) {
		r.t.Fatalf("%q reads as %d bytes and %v", path, len(got), err)
	}
	return damaged
}

// The test is the gateway, whose proposal is held up after all the stores have verified its pack.
func TestAnUploadThatIsLostAfterTheStoresLastAnswerReadsAsDamaged(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	p := r.begin("a", data)
	request, err := r.newRequest(t.Context(), p.ns, nil)
	must(t, err)
	piece, err := p.takePiece()
	must(t, err)
	r.eventually("the stores verify the upload", func() bool { return p.confirmUploads(piece.Packs, true) == nil })
	r.removeCopies(data)
	result, err := r.meta.Propose(t.Context(), p.ns, &pb.Command{Request: request.id, Op: &pb.Command_Commit{Commit: piece}}, new(route.Doubt))
	must(t, err)
	// The guarantees end here (docs/guarantees.md).
	if result.Error != nil || !r.wantSoundOrDamaged("a", data) {
		t.Errorf("the commit gave %v; it should be acknowledged, and its file be damaged", result.Error)
	}
}

// A zone is dead and not marked so, as it is for good while the root is down. The others have no room for a stripe.
func TestASmallFileThatTheNamespaceHasAsAStripeCanBePutWhileAZoneIsDead(t *testing.T) {
	t.Parallel()
	r, data := newRig(t, &varvepb.Settings{Stripe: &block.Scheme{Data: 7, Parity: 3}}, 0), random(6000)
	r.put(Destination{Protection: block.Erasure}, "a", data)
	dead := []uint32{4, 8, 12}
	for _, node := range dead {
		r.mesh.Stop(node)
	}
	r.put(Destination{}, "unlike any", random(6000))
	r.put(Destination{}, "b", data)
	r.wantFile("a", data)
	stat, err := r.Stat(t.Context(), &varvepb.StatRequest{Namespace: tiles, Path: "a"})
	must(t, err)
	if nodes := stat.Blocks[0].Nodes; len(nodes) != 4 || slices.ContainsFunc(dead, func(node uint32) bool { return slices.Contains(nodes, fmt.Sprint(node)) }) {
		t.Fatalf("the block lies on %v, want four living nodes, so that it still survives three losses", nodes)
	}
}
