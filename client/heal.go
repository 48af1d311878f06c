package client

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// HealParts mends the lost files that came as S3 multipart uploads or by appends, in every version, from sources that have their
// content. An upload heals any other lost file, but not these, since their blocks end where their parts did. It makes no version,
// and returns how many bytes it has sent. Streams are passed over. Of the options, Author and Protection count.
func (c *Client) HealParts(ctx context.Context, namespace string, sources []Source, options PublishOptions) (sentBytes int64, err error) {
	sources = slices.DeleteFunc(slices.Clone(sources), func(s Source) bool { return s.once || s.size <= 1 })
	if len(sources) == 0 {
		return 0, nil
	}
	lost, err := c.listUneven(ctx, namespace)
	if err != nil {
		return 0, err
	}
	for _, source := range sources {
		for _, cut := range lost.cuts[source.size] {
			puts, err := c.lostPieces(ctx, namespace, options.Protection, source, cut, lost.hashes)
			if err != nil {
				return sentBytes, err
			}
			for piece := range slices.Chunk(puts, piecesInFlight) {
				size, _, _ := measure(piece)
				if err := c.sendLost(ctx, namespace, piece, size, options); err != nil {
					return sentBytes, err
				}
				sentBytes += size
			}
		}
	}
	return sentBytes, nil
}

// unevenFiles sums up some lost files: the ways in which those of each size are cut, and the hashes of all their blocks.
type unevenFiles struct {
	cuts   map[int64][][]Block
	hashes map[string]bool
}

func (c *Client) listUneven(ctx context.Context, namespace string) (unevenFiles, error) {
	lost := unevenFiles{map[int64][][]Block{}, map[string]bool{}}
	for in := (&varvepb.ListLostRequest{Namespace: namespace, Uneven: true}); ; {
		var out varvepb.ListLostResponse
		if err := c.query(ctx, c.near(namespace), "ListLost", in, &out); err != nil {
			return lost, err
		}
		for _, file := range out.Files {
			size, cut := int64(file.Size), make([]Block, len(file.Blocks))
			for i, b := range file.Blocks {
				cut[i].Size, lost.hashes[b.Sha256] = int64(b.Size), true
			}
			same := func(other []Block) bool {
				return slices.EqualFunc(cut, other, func(a, b Block) bool { return a.Size == b.Size })
			}
			if len(cut) > 0 && !slices.ContainsFunc(lost.cuts[size], same) {
				lost.cuts[size] = append(lost.cuts[size], cut)
			}
		}
		if in.From = out.Next; len(out.Next) == 0 {
			return lost, nil
		}
	}
}

// lostPieces returns a put for each block of the source, cut so, that is wanted and cannot be read. It is then wanted no more.
func (c *Client) lostPieces(ctx context.Context, namespace, protection string, source Source, cut []Block, wanted map[string]bool) ([]Change, error) {
	hashed, err := source.BlocksLike(ctx, cut)
	if err != nil {
		return nil, sourceError("a lost file", err)
	}
	var asked []*Block
	var puts, missing []Change
	var offset int64
	for _, b := range hashed {
		if wanted[b.SHA256] {
			asked, puts = append(asked, &b), append(puts, Put(b.SHA256, source.section(offset, b.Size).WithBlocks([]Block{b})))
		}
		delete(wanted, b.SHA256)
		offset += b.Size
	}
	if err := c.keepAllFound(ctx, namespace, protection, asked); err != nil {
		return nil, err
	}
	for i, b := range asked {
		if !isKnown(*b) {
			missing = append(missing, puts[i])
		}
	}
	return missing, nil
}

// sendLost has a transaction hold some blocks for a moment. The files that name them keep them from then on.
func (c *Client) sendLost(ctx context.Context, namespace string, piece []Change, size int64, options PublishOptions) error {
	holder, err := c.Begin(ctx, namespace, BeginOptions{Author: options.Author})
	if err == nil {
		r := &resumption{client: c, options: PublishOptions{Protection: options.Protection}, holder: holder}
		err = r.sendPiece(ctx, piece, size, func() {})
		_ = holder.Abort(ctx) // Otherwise it expires.
	}
	if Code(err) == Unknown {
		return errs.New(Unavailable, "the upload of a lost file's blocks got no answer")
	}
	return err
}
