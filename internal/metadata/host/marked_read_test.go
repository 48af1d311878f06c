package host

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// pathsToMaps lists each way from a message to a map in it.
func pathsToMaps(message protoreflect.MessageDescriptor, above []protoreflect.FieldDescriptor) (paths [][]protoreflect.FieldDescriptor) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if path := append(slices.Clone(above), field); field.IsMap() {
			paths = append(paths, path)
		} else if field.Message() != nil && !slices.Contains(above, field) {
			paths = append(paths, pathsToMaps(field.Message(), path)...)
		}
	}
	return paths
}

// Or two sound replicas would now and then differ over an answer.
func TestEveryMapInAnAnswerIsSummedInOrder(t *testing.T) {
	paths := pathsToMaps((&pb.Answer{}).ProtoReflect().Descriptor(), nil)
	if len(paths) == 0 {
		t.Fatal("no map was found")
	}
	for _, path := range paths {
		answer, last := &pb.Answer{}, path[len(path)-1]
		inner := answer.ProtoReflect()
		for _, field := range path[:len(path)-1] {
			if field.IsList() {
				inner = inner.Mutable(field).List().AppendMutable().Message()
			} else {
				inner = inner.Mutable(field).Message()
			}
		}
		entries, keys := inner.Mutable(last).Map(), []any{"a", "b"}
		if last.MapKey().Kind() == protoreflect.Uint32Kind {
			keys = []any{uint32(1), uint32(2)}
		}
		for _, key := range keys {
			entries.Set(protoreflect.ValueOf(key).MapKey(), entries.NewValue())
		}
		if !mayHaveUnorderedMaps(answer) {
			t.Errorf("%v passes for canonical", answer)
		}
	}
}

func TestOneFollowerChecksAReadUntilItIsLate(t *testing.T) {
	withAnOddReplica(t, 0, 0, func(g *trio) {
		var asked [4]atomic.Int32
		var mute atomic.Uint32
		for node := uint32(1); node <= 3; node++ {
			g.nets[node].Handle(route.KindMotion, func(from transport.Peer, data []byte, reply transport.Reply) {
				if asked[node].Add(1); node != mute.Load() {
					g.servers[node].handleMotion(from, data, reply)
				}
			})
		}
		const reads = 10
		read := func() (counts []int32, took time.Duration) {
			began := time.Now()
			for range reads {
				if code := g.locateCode("real"); code != "" {
					g.t.Fatalf("a read gave %q", code)
				}
			}
			return []int32{asked[1].Swap(0), asked[2].Swap(0), asked[3].Swap(0)}, time.Since(began)
		}
		counts, usual := read()
		if !slices.Equal(slices.Sorted(slices.Values(counts)), []int32{0, 0, reads}) {
			g.t.Fatalf("the nodes were asked %v times", counts)
		}
		mute.Store(uint32(1 + slices.Index(counts, reads)))
		if counts, took := read(); !slices.Equal(slices.Sorted(slices.Values(counts)), []int32{0, 1, reads}) || took > usual+2*lateOpinion {
			g.t.Errorf("with node %d silent, the nodes were asked %v times in %v", mute.Load(), counts, took)
		}
	})
}

// The followers still check its answers, as those of a leader that has been deposed would.
func TestAnAnswerThatIsCheckedStillWaitsForTheProofThatItsLeaderLeads(t *testing.T) {
	withAnOddReplica(t, 0, 0, func(g *trio) {
		if code := g.locateCode("real"); code != "" {
			g.t.Fatalf("a read gave %q", code)
		}
		for node := uint32(1); node <= 3; node++ {
			g.nets[node].Handle(transport.KindConsensus, func(transport.Peer, []byte, transport.Reply) {})
		}
		if code := g.locateCode("real"); code == "" {
			g.t.Error("a leader that no voter answers has served a fresh read")
		}
	})
}
