package schema

import (
	"bytes"
	"math"
	"testing"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestPackedContentsReadAsTheyWereWrittenOrNotAtAll(t *testing.T) {
	hash := func(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }
	blocks := []*blockpb.Block{{Sha256: hash(1), Size: 1}, {Sha256: hash(0xff), Size: math.MaxUint32, Overwrites: true}}
	packed, fit := AppendPacked(nil, blocks)
	read := &pb.Contents{Packed: packed}
	err := Unpack(read, NewBlock)
	if !fit || err != nil || read.String() != (&pb.Contents{Blocks: blocks}).String() {
		t.Errorf("they read as %v: %v", read, err)
	}
	for length := 1; length < len(packed); length++ {
		if err := Unpack(&pb.Contents{Packed: packed[:length]}, NewBlock); err == nil && length != 33 {
			t.Errorf("the first %d bytes pass for a list", length)
		}
	}
	if _, fit := AppendPacked(nil, []*blockpb.Block{{Sha256: hash(1), Size: 1, SliceHashes: hash(2)}}); fit {
		t.Error("a block has lost the hashes of its slices")
	}
}
