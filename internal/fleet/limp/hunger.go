package limp

import (
	"time"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// On a crowded host, each wake-up of a virtual machine waits a few milliseconds. That is too little for a limp, but a commit
// has dozens of them (journal 267).
const (
	// A span lasts until the machine has also asked for leastAsked, since the kernel counts in ticks.
	hungerSpan, leastAsked = 5 * time.Second, 300 * time.Millisecond
	// starvedMargin is how much larger a share must be withheld from a node than from its peer.
	starvedMargin = 0.15
)

// hunger has the shares that the host withheld in the last two spans.
type hunger struct {
	readAt          time.Time
	given, withheld time.Duration
	shares          [2]float64
	spans           int
}

func (h *hunger) note(hostTimes func() (given, withheld time.Duration), now time.Time) {
	if now.Sub(h.readAt) < hungerSpan {
		return
	}
	h.readAt = now
	given, withheld := hostTimes()
	if asked := given - h.given + withheld - h.withheld; asked >= leastAsked {
		h.shares = [2]float64{float64(withheld-h.withheld) / float64(asked), h.shares[0]}
		h.given, h.withheld, h.spans = given, withheld, h.spans+1
	}
}

func (h *hunger) tell(answer *fleetpb.Pace) {
	if h.spans >= len(h.shares) {
		answer.Withheld = new(max(h.shares[0], h.shares[1]))
	}
}

// starvedBeside holds this node's better span against the peer's worse one. These overlap, so nodes on one machine come out alike.
func (h *hunger) starvedBeside(peer *fleetpb.Pace) bool {
	return peer.Withheld != nil && min(h.shares[0], h.shares[1]) > *peer.Withheld+starvedMargin
}
