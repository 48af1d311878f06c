package route

import (
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// SumOf is what replicas compare in place of a message. It needs maps in order, which the generated code does not give. But only that takes text which is not UTF-8.
func SumOf(m interface {
	proto.Message
	Encodable
}) uint64 {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		data = Encode(m)
	}
	return xxh3.Hash(data)
}

// sumOfFixed is for replicas at different entries. It leaves out where blocks lie, since bytes are checked against their hashes,
// and what else can change under a version.
func sumOfFixed(answer *pb.Answer) uint64 {
	answer = substance(answer)
	for _, found := range append(answer.Many, answer.Located) {
		if found == nil {
			continue
		}
		found.Expires, found.PreviousCopies = false, nil
		for _, place := range found.Places {
			place.Pack, place.Offset, place.SliceHashes = nil, 0, nil
		}
	}
	return SumOf(answer)
}
