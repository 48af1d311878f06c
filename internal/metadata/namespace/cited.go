package namespace

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// These are the numbers of Command.Settle, CreateSnapshot and DeleteSnapshot.
const settleField, createSnapshotField, deleteSnapshotField = 3, 4, 5

// MayTellOfSnapshot reports whether an encoded command's result may say that a snapshot has been made or removed.
func MayTellOfSnapshot(encoded []byte) bool {
	return hasField(encoded, createSnapshotField) || hasField(encoded, deleteSnapshotField) || hasField(encoded, settleField)
}

// ofSnapshot marks a result as one that does.
func (s step) ofSnapshot(result *pb.Result) *pb.Result {
	result.OfSnapshot = s.header.Level >= level.One
	return result
}

// SnapshotsIndex returns an entry after which no snapshot has been made or removed. It must not be called during Apply.
func (m *Machine) SnapshotsIndex() uint64 { return m.snapshotsIndex }
