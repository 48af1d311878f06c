package commit

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAPutToABranchRestsOnThePacksThatWentAheadToo(t *testing.T) {
	t.Parallel()
	const blockBytes = 4 << 10
	for _, lost := range []bool{true, false} {
		r := newRig(t, &varvepb.Settings{Protection: new(block.Replicated), BlockSize: new(uint32(blockBytes))}, 0)
		data := random(1003 * blockBytes)
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles, Transaction: r.beginRef("branch")}, int64(len(data)))
		must(t, err)
		t.Cleanup(p.Close)
		must(t, p.Add(putOf("a"), upload.Whole{Reader: bytes.NewReader(data)}))
		piece, err := p.takePiece()
		must(t, err)
		first := data
		for !bytes.Equal(block.Describe(first[:blockBytes]).Sha256, piece.Packs[0].Blocks[0].Sha256) {
			first = first[blockBytes:]
		}
		if must(t, p.sendPacksAhead(piece)); lost {
			r.rotEverywhere(first[:100])
		}
		time.Sleep(2 * route.EvidenceLife)
		if err = p.sendOwn(piece); lost {
			r.wantCode("a put whose first block has gone", err, errs.Unavailable)
		} else {
			must(t, err)
		}
	}
}
