package heal

import (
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

func (h *Healer) heal(ctx context.Context, namespace string, files []commit.Written) (last error) {
	donors := map[uint64][]donor{}
	for _, file := range files {
		donors[file.Size] = append(donors[file.Size], donor{file, namespace, map[uint64]string{}})
	}
	for asked := (&varvepb.ListLostRequest{Namespace: namespace, Uneven: true}); ; {
		page, err := h.reads.ListLost(ctx, asked, nil)
		if err != nil {
			return err
		}
		for _, lost := range page.GetFiles() {
			for _, d := range donors[lost.Size] {
				if err := h.healFile(ctx, lost.Blocks, d); err != nil {
					last = err
				}
			}
		}
		if asked.From = page.GetNext(); len(asked.From) == 0 {
			return last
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
