package limp

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// On a crowded host, each wake-up of a virtual machine waits a few milliseconds. That is too little for a limp, but a commit
// has dozens of them (journal 267).
const (
	// A span lasts until the machine has also asked for leastAsked, since the kernel counts in ticks.
	hungerSpan, leastAsked = time.Second, 300 * time.Millisecond
	// A node is held to the best of its last ownSpans. A peer speaks with the worst of its last peerSpans, so that work does not move to one
	// that is only well for a moment.
	ownSpans, peerSpans = 3, 8
	// starvedMargin is how much larger a share must be withheld from a node than from its peer.
	starvedMargin = 0.15
	// Some gateway is nearly always better off by that margin, and a mark that most have tells none from another. So a gateway must
	// also lose this share, from which on its clients wait about twice as long (journal 385).
	starvedGatewayShare = 0.5
)

// hunger has the shares that the host withheld in the last spans, the newest first.
type hunger struct {
	readAt          time.Time
	given, withheld time.Duration
	shares          [peerSpans]float64
	spans           int
}

func (h *hunger) note(hostTimes func() (given, withheld time.Duration), now time.Time) {
	// An idle node looks once a second, and must not skip a turn for being a moment early.
	if now.Sub(h.readAt) < hungerSpan-period/2 {
		return
	}
	h.readAt = now
	given, withheld := hostTimes()
	if asked := given - h.given + withheld - h.withheld; asked >= leastAsked {
		copy(h.shares[1:], h.shares[:])
		h.shares[0] = float64(withheld-h.withheld) / float64(asked)
		h.given, h.withheld, h.spans = given, withheld, h.spans+1
	}
}

func (h *hunger) tell(answer *fleetpb.Pace) {
	if h.spans >= ownSpans {
		answer.Withheld = new(slices.Max(h.shares[:]))
	}
}

// starvedBeside holds this node's best span against the peer's worst. These overlap, so nodes on one machine come out alike.
func (h *hunger) starvedBeside(peer *fleetpb.Pace) bool {
	return peer.Withheld != nil && h.lasting() > *peer.Withheld+starvedMargin
}

func (h *hunger) lasting() float64 { return slices.Min(h.shares[:ownSpans]) }
