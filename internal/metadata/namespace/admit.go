package namespace

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// beginField is the number of Command.Begin.
const beginField = 12

// Admit returns the refusal that the log would now give an encoded command, for want of a place for its transaction. So a leader
// spares the log that entry, and the record of its outcome. Any goroutine may call it, at any time.
// `next` gives the level and the logged time that the entry would have.
func (m *Machine) Admit(encoded []byte, next func() (atLevel uint32, loggedMs uint64)) error {
	var command pb.Command
	if !hasField(encoded, beginField) || command.UnmarshalVT(encoded) != nil {
		return nil //nolint:nilerr // The log says what is wrong with it.
	}
	begin := command.GetBegin()
	atLevel, loggedMs := next()
	return m.leases.HasPlace(begin.GetHolder(), begin.GetKind() == pb.Transaction_KIND_READ_ONLY, atLevel, loggedMs)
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
