package namespace

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// beginField is the number of Command.Begin.
	beginField = 12
	// A place comes free only as a transaction ends, and most of those that fill a namespace end by expiring.
	beginRetryMs = 1000
)

// Admit returns the refusal that the log would now give an encoded command, for want of a place for its transaction. So a leader
// spares the log that entry, and the record of its outcome. Any goroutine may call it, at any time.
func (m *Machine) Admit(encoded []byte) error {
	var command pb.Command
	if !hasField(encoded, beginField) || command.UnmarshalVT(encoded) != nil {
		return nil //nolint:nilerr // The log says what is wrong with it.
	}
	begin := command.GetBegin()
	if err := m.leases.HasPlace(begin.GetHolder(), begin.GetKind() == pb.Transaction_KIND_READ_ONLY); err != nil {
		refusal := errs.From(err, errs.Overloaded)
		refusal.RetryAfterMs = beginRetryMs
		return refusal
	}
	return nil
}

// hasField spares other commands their decoding.
func hasField(message []byte, wanted protowire.Number) bool {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 || number == wanted {
			return length >= 0
		}
		message = message[length:]
	}
	return false
}
