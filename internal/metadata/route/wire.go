package route

import (
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The kinds of message that a host serves. Each but KindPresent and KindMotion is a metapb.Request, answered by a metapb.Reply.
const (
	KindPropose = transport.KindMeta + iota
	KindQuery
	KindLook
	KindPresent // nothing, answered by nothing
	KindWithdraw
	KindMotion // from one host to another
)

// Encodable is a command or a query, or what answers one.
type Encodable = transport.Message

// Encode cannot fail: generated code reports an error only for types that these messages do not hold.
func Encode(m Encodable) []byte { return encodeInto(make([]byte, m.SizeVT()), m) }

// EncodeBorrowing is Encode into a buffer that can be given to recycle.Put.
func EncodeBorrowing(m Encodable) []byte { return encodeInto(recycle.Get(m.SizeVT()), m) }

func encodeInto(data []byte, m Encodable) []byte {
	if _, err := m.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}

// StoreOf returns what a namespace needs to know of a node.
func StoreOf(node *clusterpb.Node) *pb.Store {
	return &pb.Store{
		Node: node.Id, Incarnation: node.Incarnation, Zone: node.Zone, Machine: node.Machine, Absent: !node.Store, Epoch: cluster.FateEpoch(node),
		Down: node.Down || node.StoreDead, DeclaredDead: node.DeclaredDead || node.StoreDead, Draining: node.Draining, Crashes: node.Crashes, Cell: node.Cell,
		Maintenance: cluster.InMaintenance(node),
	}
}
