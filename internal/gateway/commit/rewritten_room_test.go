package commit

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestAnUploadThatFitsTheCapSucceedsThoughItsPacksAreWrittenAgain(t *testing.T) {
	t.Parallel()
	r, data := newSmallCapRig(t), random(20*mib)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 20*mib)
	must(t, err)
	defer p.Close()
	if err = p.Add(putOf("a"), upload.Whole{Reader: bytes.NewReader(data)}); err == nil {
		r.editNode(r.written(p)[0].Shards[0].Node, func(n *clusterpb.Node) { n.Incarnation++ })
		_, err = p.Commit(nil)
	}
	must(t, err)
	r.wantFile("a", data)
}
