package consensus

import "github.com/tidewater-imaging/varve/internal/base/transport"

// TakeBack voids the word of GiveUp, as a message from that peer would.
func (h *Host) TakeBack(group uint64, gone transport.Peer) {
	h.inbox.post(func() {
		r := h.replica(group)
		if r == nil {
			return
		}
		if r.inquiry != nil {
			delete(r.inquiry.givenUp, gone)
		}
		r.backing.TakeBack(gone)
	})
}
