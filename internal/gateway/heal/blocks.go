package heal

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// holderLifeMs is how long a block's transaction outlasts a gateway that dies.
const holderLifeMs = 60_000

// donor is a file that has been written, with the hashes of its beginnings by their sizes. Many lost files may be of its size.
type donor struct {
	commit.Written
	namespace string
	starts    map[uint64]string
}

// heal also reports whether any file is lost that is cut unevenly.
func (h *Healer) heal(ctx context.Context, namespace string, files []commit.Written) (anyLost bool, last error) {
	for asked := (&varvepb.ListLostRequest{Namespace: namespace, Uneven: true}); ; {
		page, err := h.reads.ListLost(ctx, asked, nil)
		if err != nil {
			return anyLost, err
		}
		if lost := page.GetFiles(); len(lost) > 0 {
			anyLost, last = true, cmp.Or(h.healFiles(ctx, namespace, lost, files), last)
		}
		asked.From = page.GetNext()
		if len(asked.From) == 0 {
			return anyLost, last
		}
	}
}

func (h *Healer) healFiles(ctx context.Context, namespace string, lost []*varvepb.LostFile, files []commit.Written) (last error) {
	bySize := map[uint64][]*varvepb.LostFile{}
	for _, file := range lost {
		bySize[file.Size] = append(bySize[file.Size], file)
	}
	try := func(file commit.Written) {
		if len(bySize[file.Size]) == 0 {
			return
		}
		d := donor{file, namespace, map[uint64]string{}}
		for _, alike := range bySize[file.Size] {
			last = cmp.Or(h.healFile(ctx, alike.Blocks, d), last)
		}
	}
	for _, file := range files {
		if !file.Many {
			try(file)
		} else if err := h.eachOfMany(ctx, namespace, file, try); err != nil {
			last = err
		}
	}
	return last
}

// eachOfMany lists the files that were too many to be named. It falls back on the newest version, as send does.
func (h *Healer) eachOfMany(ctx context.Context, namespace string, many commit.Written, visit func(commit.Written)) error {
	for asked := (&varvepb.ListRequest{Namespace: namespace, Ref: many.Ref, Prefix: many.Path, Recursive: true}); ; {
		page, err := h.reads.List(ctx, asked)
		if errs.Is(err, errs.NotFound) && asked.Ref != "" {
			asked.Ref, asked.From = "", nil
			continue
		} else if err != nil {
			return err
		}
		for _, file := range page.GetFiles() {
			visit(commit.Written{Ref: asked.Ref, Path: file.Path, Size: file.Size})
		}
		asked.From = page.GetNext()
		if len(asked.From) == 0 {
			return nil
		}
	}
}

// healFile stops at the first block that differs.
func (h *Healer) healFile(ctx context.Context, blocks []*varvepb.Block, d donor) error {
	offset := uint64(0)
	for _, b := range blocks {
		if hash, err := h.hash(ctx, d, offset, b.Size); err != nil || hash != b.Sha256 {
			return err
		}
		has, err := h.reads.FindBlocks(ctx, &varvepb.FindBlocksRequest{Namespace: d.namespace, Blocks: []*varvepb.Block{b}})
		if err == nil && !has.Found[0] {
			err = h.store(ctx, d, offset, b.Size)
		}
		if err != nil {
			return err
		}
		offset += b.Size
	}
	return nil
}

func (h *Healer) hash(ctx context.Context, d donor, offset, size uint64) (string, error) {
	if known := d.starts[size]; offset == 0 && known != "" {
		return known, nil
	}
	sum := sha256.New()
	err := h.send(ctx, d, offset, size, sum)
	hash := hex.EncodeToString(sum.Sum(nil))
	if offset == 0 && err == nil {
		d.starts[size] = hash
	}
	return hash, err
}

// send falls back on the newest version, since the donor's may have expired, or its transaction have committed.
func (h *Healer) send(ctx context.Context, d donor, offset, size uint64, to io.Writer) error {
	from := read.Address{Namespace: d.namespace, Ref: d.Ref, Path: d.Path, Range: read.Range{Offset: offset, Length: size}}
	download, err := h.reads.Open(ctx, from)
	if errs.Is(err, errs.NotFound) {
		from.Ref = ""
		download, err = h.reads.Open(ctx, from)
	}
	if err != nil {
		return err
	}
	defer download.Close()
	return download.Send(ctx, to)
}

// store has a transaction hold a block for a moment. The files that name it keep it from then on.
func (h *Healer) store(ctx context.Context, d donor, offset, size uint64) error {
	holder, err := h.commits.BeginTransaction(ctx, &varvepb.BeginTransactionRequest{Namespace: d.namespace, TtlMs: holderLifeMs, Author: "healing"})
	if err != nil {
		return err
	}
	defer func() {
		_, _ = h.commits.AbortTransaction(ctx, &varvepb.TransactionRequest{Namespace: d.namespace, Transaction: holder.Transaction}) // Otherwise it expires.
	}()
	p, err := h.commits.Begin(ctx, commit.Destination{Namespace: d.namespace, Transaction: holder.Transaction, Hold: true}, int64(size))
	if err != nil {
		return err
	}
	defer p.Close()
	content, sender := io.Pipe()
	defer content.Close()
	go func() { sender.CloseWithError(h.send(ctx, d, offset, size, sender)) }()
	if err := p.Add(&varvepb.Change{Path: d.Path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, upload.Whole{Reader: content}); err != nil {
		return err
	}
	_, err = p.Commit(nil)
	return err
}
