package blocks

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const maxFound = 500

// Find says which blocks a commit could reuse just now, and where those lie.
func Find(rows *tables.Reader, h *pb.Header, find *pb.Find) (found []bool, places []*blockpb.Place, err error) {
	if len(find.GetBlocks()) > maxFound || slices.ContainsFunc(find.GetBlocks(), Malformed) {
		return nil, nil, errs.New(errs.Invalid, "ask about at most %d blocks, each with its hash and size", maxFound)
	}
	known, stores := Cache{}, LoadStores(rows)
	for _, b := range find.GetBlocks() {
		reusable := known.reusable(rows, h, &stores, b, find.Protection)
		found = append(found, reusable)
		if reusable {
			row := known.Get(rows, b.Sha256)
			places = append(places, &blockpb.Place{Block: b, Pack: known.PackOf(rows, row), Offset: row.Offset})
		}
	}
	return found, places, nil
}
