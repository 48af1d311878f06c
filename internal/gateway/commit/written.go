package commit

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// leastPartBytes is the least that S3 takes for any part but the last. A smaller file has uneven blocks only by
	// appends. To look for a lost one after every small publish would double its cost, so the command line does that itself.
	leastPartBytes = 5 << 20
	maxWritten     = 10_000
)

// Written is a file whose content a lost one may have had, cut into other blocks.
type Written struct {
	Ref, Path string
	Size      uint64
}

// countBlocks follows a change that has its blocks.
func (p *Publish) countBlocks(added *pb.Change) {
	p.blocks += len(added.Blocks)
	size := uint64(0)
	for _, b := range added.Blocks {
		size += uint64(b.Size)
	}
	if size > leastPartBytes && !p.to.Hold && len(p.written) < maxWritten {
		p.written = append(p.written, Written{Path: added.Change.Path, Size: size})
	}
}

// tellWritten follows a publish that has succeeded.
func (p *Publish) tellWritten(outcome *varvepb.Outcome) {
	if len(p.written) == 0 || p.pl.OnWritten == nil {
		return
	}
	for i := range p.written {
		p.written[i].Ref = cmp.Or(p.to.Transaction, names.VersionRef(outcome.GetVersion()))
	}
	p.pl.OnWritten(p.ns.Name, p.written)
}
