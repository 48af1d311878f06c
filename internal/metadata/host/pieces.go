package host

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
)

// slowPiece is fifty times what a piece should take, and a fifth of the lag at which a leader refuses proposals.
const slowPiece = 500 * time.Millisecond

// pieceSize keeps a namespace answering while it does large work slowly, as on a starved machine, or with its rows on a busy disk.
// A piece is measured in rows, and whoever asks how the work is going waits for it. If that took seconds they would give up
// on a commit that was getting on. Followers keep this too, for when they lead.
type pieceSize struct{ halvings atomic.Uint32 }

// took follows each piece. It shrinks them at once, and lets them grow by steps.
func (p *pieceSize) took(began time.Time) {
	switch took, halvings := time.Since(began), p.halvings.Load(); {
	case took > slowPiece:
		p.halvings.Store(min(halvings+uint32(bits.Len64(uint64(took/slowPiece))), namespace.MaxHalvings))
	case took < slowPiece/3 && halvings > 0:
		p.halvings.Store(halvings - 1)
	}
}
