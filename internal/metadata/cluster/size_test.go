package cluster

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// fullest gives every field but the lists its longest encoding, so that a new field counts by itself.
func fullest[M proto.Message](message M, textBytes int) M {
	m := message.ProtoReflect()
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.IsList():
		case field.Name() == "retried": // It has a bound for the whole map.
		case field.Message() != nil:
			fullest(m.Mutable(field).Message().Interface(), textBytes)
		default:
			m.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(1), protoreflect.StringKind: strings.Repeat("x", textBytes),
				protoreflect.Uint32Kind: uint32(math.MaxUint32), protoreflect.Uint64Kind: uint64(math.MaxUint64), protoreflect.Fixed64Kind: uint64(1),
				protoreflect.Fixed32Kind: uint32(1),
			}[field.Kind()]))
		}
	}
	return message
}

func TestTheLargestMapFitsOneMessage(t *testing.T) {
	// A label of 128 bytes or more takes another for its length.
	const nameBytes, envelopeBytes = 40, 256<<10 + maxAllLabelBytes/128
	// A list of retried calls has 12 bytes or more, and takes 5 beside those.
	const retriedBytes = maxAllRetriedBytes * 17 / 12
	namespace := fullest(&clusterpb.Namespace{}, nameBytes)
	namespace.Founders, namespace.Replicas, namespace.Tombstone = make([]uint64, rootSize), make([]uint64, maxReplicas), nil
	namespace.FirstNotaries = make([]uint64, quorum.MaxNotaries)
	namespace.Keepers.Current, namespace.Keepers.Former = make([]uint32, 1), make([]uint32, maxKeepers-1)
	// Only an heir names a backup, and only while it is its group's one replica.
	heir, replica := fullest(&clusterpb.Replica{}, 0), fullest(&clusterpb.Replica{}, 0)
	replica.Stage = Leaving
	if relist(&clusterpb.ReplicaSet{Replicas: []*clusterpb.Replica{replica}}, []uint64{replica.Id}); heir.SizeVT() > maxReplicas*replica.SizeVT() {
		t.Fatal("a lone heir takes more than a full list")
	}
	namespace.ReplicaSet.Replicas = slices.Repeat([]*clusterpb.Replica{replica}, maxReplicas)
	home := fullest(&clusterpb.Home{}, 0)
	home.Nodes, home.Gateways = slices.Repeat([]uint32{maxNodes}, HomeSize), slices.Repeat([]uint32{maxNodes}, MaxHomeGateways)
	home.Cells = slices.Repeat([]uint32{maxNodes}, MaxHomeCells)
	whole := &clusterpb.Delta{
		Homes:      slices.Repeat([]*clusterpb.Home{home}, maxHomes),
		Nodes:      slices.Repeat([]*clusterpb.Node{fullest(&clusterpb.Node{}, maxAllLabelBytes/maxNodes/5+1)}, maxNodes),
		Namespaces: slices.Repeat([]*clusterpb.Namespace{namespace}, maxNamespaces),
	}
	if t.Logf("it has %d bytes, and a namespace %d", whole.SizeVT(), namespace.SizeVT()); whole.SizeVT()+maxKeysBytes+retriedBytes+envelopeBytes > transport.MaxMessageBytes {
		t.Fatalf("a message has at most %d", transport.MaxMessageBytes)
	}
}

func TestLongLabelsFillTheMapSooner(t *testing.T) {
	long := fullest(&clusterpb.Node{}, maxLabelBytes)
	var nodes []*clusterpb.Node
	for id := range uint32(maxAllLabelBytes / (5 * maxLabelBytes)) {
		nodes = append(nodes, long.CloneVT())
		nodes[id].Id = id + 1
	}
	if m := NewMap(&clusterpb.Delta{Nodes: nodes}); m.checkLabels(nodes[0]) != nil || m.checkLabels(long) == nil {
		t.Fatal("a full map must keep its nodes, and take no more")
	}
}
