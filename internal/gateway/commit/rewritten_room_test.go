package commit

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestAnUploadThatFitsTheCapSucceedsThoughItsPacksAreWrittenAgain(t *testing.T) {
	t.Parallel()
	r := newSmallCapRig(t)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 20*mib)
	must(t, err)
	defer p.Close()
	if err = p.Add(putOf("a"), upload.Whole{Reader: bytes.NewReader(random(20 * mib))}); err == nil {
		r.editNode(r.written(p)[0].Shards[0].Node, func(n *clusterpb.Node) { n.Incarnation++ })
		_, err = p.Commit(nil)
	}
	knownbug.Expect(t, "rewrite-needs-room-twice", errs.Is(err, errs.Overloaded), "20 MiB are refused under a cap of 32 MiB once a store is lost")
}
