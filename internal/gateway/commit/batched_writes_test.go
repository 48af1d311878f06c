package commit

import (
	"bytes"
	"math"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
)

func (r *rig) beginWrite(ref, path string, size int) *smallPublish {
	s := &smallPublish{path: path, data: random(size)}
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: ref}, int64(size))
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(putOf(path), upload.Whole{Reader: bytes.NewReader(s.data)}))
	s.Publish = p
	return s
}

func TestWritesToTransactionsAndBranchesShareABatchWithCommitsAndAreSeenOnlyThere(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	open, ended, branch := r.beginRef(""), r.beginRef(""), r.beginRef("draft")
	r.put(Destination{Transaction: ended}, "earlier", random(10))
	late := r.beginWrite(ended, "late", 500)
	must(t, r.merge(ended, ""))
	writes := []*smallPublish{r.beginWrite(open, "a", 1000), late, r.beginWrite(open, "b", 2000), r.beginWrite(branch, "c", 300), r.beginWrite("", "d", 400)}
	r.inOneBatch(writes, func() {})
	if late.err == nil {
		t.Error("a transaction that had ended has taken a write")
	}
	for _, s := range append(writes[:1], writes[2:]...) {
		must(t, s.err)
		if !s.gathered {
			t.Errorf("%s has left its batch", s.path)
		}
		d, err := r.Open(t.Context(), read.Address{Namespace: tiles, Ref: s.to.Transaction, Path: s.path, Range: read.Range{Length: math.MaxUint64}})
		must(t, err)
		var got bytes.Buffer
		must(t, d.Send(t.Context(), &got))
		d.Close()
		_, atHead := r.Peek(t.Context(), read.Address{Namespace: tiles, Path: s.path})
		if !bytes.Equal(got.Bytes(), s.data) || errs.Is(atHead, errs.NotFound) != (s.to.Transaction != "") {
			t.Errorf("%s has %d bytes, and at the head gives %v", s.path, got.Len(), atHead)
		}
	}
	lease, err := r.namespaces.Renew(t.Context(), r.maps.Map().Namespace(tiles), open)
	must(t, err)
	if staged := leases.StagedBytes(lease); staged != 3000 {
		t.Errorf("the transaction is charged %d staged bytes", staged)
	}
}
