package consensus

import (
	"errors"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

var errHung = errors.New("a call to it has not returned")

// Hung stops every replica, as a failed disk does, so that they are reported lost and replaced. It waits for nothing,
// since the loop itself may be in a read that hangs. It reports false if the host had stopped already.
func (h *Host) Hung() bool {
	if h.stopped() != nil {
		return false
	}
	h.fail(errHung)
	// Idle followers would go on believing in a leader whose loop cannot tell them that it has stopped.
	nudges := map[transport.Peer][]*consensuspb.Message{}
	for _, r := range h.allReplicas() {
		r.statusMu.Lock()
		status := r.status
		r.statusMu.Unlock()
		for _, id := range status.Voters {
			if status.Leader == r.id && id != r.id {
				nudges[id.Peer()] = append(nudges[id.Peer()], &consensuspb.Message{Group: r.group, From: uint64(r.id), To: uint64(id), Nudge: true})
			}
		}
	}
	for peer, messages := range nudges {
		h.config.Net.Send(peer, transport.Control, kindBatch, h.newBatch(messages))
	}
	return errors.Is(h.Soundness().Failure, errHung)
}

// Done is closed once the host has stopped. It then refuses every read without touching the disk.
func (h *Host) Done() <-chan struct{} { return h.ctx.Done() }

// Resumable follows a Close without an error. It reports whether a host that Hung has stopped left all that it
// promised on the disk, so that the same process may open it again without recovery. It notes where the log ends,
// or the next start would take a last frame that is damaged for one that was never synced.
func (h *Host) Resumable() bool {
	soundness := h.Soundness()
	if !errors.Is(soundness.Failure, errHung) || soundness.Damage != nil || !h.Settled() || h.writeEnd() != nil {
		return false
	}
	h.starts.handedOn.Store(true)
	h.saveStarts()
	return !h.starts.unsaved.Load()
}
