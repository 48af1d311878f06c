package commit

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// leastPartBytes is the least that S3 takes for any part but the last. A smaller file has uneven blocks only by appends.
	leastPartBytes = 5 << 20
	maxWritten     = 10_000
)

// Written is a file whose content a lost one may have had, cut into other blocks.
type Written struct {
	Ref, Path string
	Size      uint64
	// Many says that it stands for the files of a publish beyond its first maxWritten. Their paths all begin with Path,
	// and Size is that of the largest.
	Many bool
}

// IsLarge reports whether a multipart upload could have had its content.
func (w Written) IsLarge() bool { return w.Size > leastPartBytes }

// countBlocks follows a change that has its blocks.
func (p *Publish) countBlocks(added *pb.Change) {
	p.blocks += len(added.Blocks)
	file := Written{Path: added.Change.Path, Many: len(p.written) >= maxWritten}
	for _, b := range added.Blocks {
		file.Size += uint64(b.Size)
	}
	switch {
	case file.Size == 0 || p.to.Hold:
	case p.written == nil:
		p.written = append(p.room.written[:0], file)
	case len(p.written) <= maxWritten:
		p.written = append(p.written, file)
	default:
		rest := &p.written[maxWritten]
		rest.Path, rest.Size = sharedFolder(rest.Path, file.Path), max(rest.Size, file.Size)
	}
}

// sharedFolder returns the deepest folder that both lie in, or "".
func sharedFolder(a, b string) string {
	equal := 0
	for equal < min(len(a), len(b)) && a[equal] == b[equal] {
		equal++
	}
	return a[:strings.LastIndexByte(a[:equal], '/')+1]
}

// tellWritten follows a publish that has succeeded. To look for lost files after every small one would double its cost,
// so that is done only if its namespace has said that there may be some.
func (p *Publish) tellWritten(outcome *varvepb.Outcome) {
	mayHeal := p.room.request.mayHaveLosses || slices.ContainsFunc(p.written, Written.IsLarge)
	if !mayHeal || len(p.written) == 0 || p.pl.OnWritten == nil {
		return
	}
	ref := cmp.Or(p.to.Transaction, names.VersionRef(outcome.GetVersion()))
	for i := range p.written {
		p.written[i].Ref = ref
	}
	p.pl.OnWritten(p.ns.Name, p.written)
}
