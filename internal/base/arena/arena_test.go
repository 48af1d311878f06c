package arena

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func sampleBlocks() []*blockpb.Block {
	return []*blockpb.Block{{Sha256: bytes.Repeat([]byte{7}, 32), Size: 2048}}
}

func samplePack() *blockpb.Pack {
	return &blockpb.Pack{
		Id: &blockpb.PackId{Lease: 5, Writer: 1 << 60, Number: 9}, Scheme: &varvepb.Scheme{Data: 1, Parity: 2}, Size: 2048, Blocks: sampleBlocks(),
		Shards: []*blockpb.Shard{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 1, Send: 1}, {Node: 3, Incarnation: 1, Send: 2}},
	}
}

// sampleBatch has four commits of two files.
func sampleBatch() *pb.Command {
	put := &varvepb.Change_Put{Put: &varvepb.Put{ContentType: "image/tiff", Size: new(uint64(2048)), Metadata: map[string]string{"a": "b"}}}
	change := &pb.Change{Change: &varvepb.Change{Path: "scenes/2027/a.tif", Op: put, IfVersion: new(uint64(0))}, Blocks: sampleBlocks()}
	options := &varvepb.CommitOptions{Message: "m", IdempotencyKey: "k", Author: "a", Committer: "c"}
	commit := &pb.Command{
		Request: &varvepb.RequestId{NamespaceId: ^uint64(0), BirthMs: 1e6, Nonce: make([]byte, 16)},
		Op:      &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{change, change}, Options: options}},
	}
	return &pb.Command{Op: &pb.Command_Batch{Batch: &pb.Batch{Packs: []*blockpb.Pack{samplePack()}, Commands: []*pb.Command{commit, commit, commit, commit}}}}
}

func encode(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

func FuzzAnArenaDecodesAsTheGeneratedCodeDoes(f *testing.F) {
	version := &pb.Version{
		UnixMs: -1, Message: "m", Author: "a", Committer: "c", Changes: 2, ChangesBefore: 3, PreviousSetback: 4,
		Listed: []*pb.Changed{{Path: "p", Deleted: true, Birth: 1, Size: 2, Hashes: []byte("h"), Created: 3}},
	}
	samples := []proto.Message{
		sampleBatch(),
		&varvepb.PublishPart{Part: &varvepb.PublishPart_Change{Change: sampleBatch().GetBatch().Commands[0].GetCommit().Changes[0].Change}},
		&varvepb.PublishPart{Part: &varvepb.PublishPart_DataBytes{DataBytes: 2048}},
		&varvepb.PublishPart{Part: &varvepb.PublishPart_Commit{Commit: &varvepb.CommitOptions{RequestId: sampleBatch().GetBatch().Commands[0].Request}}},
		&pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{samplePack()}, From: []*blockpb.PackId{{Lease: 1}}}}},
		&pb.Contents{Blocks: sampleBlocks()},
		&upkeeppb.Move{Format: 2, Loads: []*upkeeppb.Move_Load{{Id: samplePack().Id, Scheme: samplePack().Scheme, Namespace: 7, Places: []*blockpb.Place{
			{Block: sampleBlocks()[0], Pack: samplePack()}, {Pack: samplePack(), Offset: 3, SliceHashes: []byte("h")}, {Pack: &blockpb.Pack{Size: 1}},
		}}}},
		&upkeeppb.Moved{Format: 2, Loads: []*upkeeppb.Moved_Load{{Unread: []uint32{1}, Shards: samplePack().Shards}}},
		&pb.Entry{Format: 1, Command: []byte("c"), Clock: 1 << 63, Halvings: 1},
		&pb.File{Birth: 1, Size: 2, Blocks: sampleBlocks(), ContentType: "t", Metadata: []string{"a", "b"}, UnixMs: -3, Created: 4},
		version.Listed[0],
		&pb.History{LoggedMs: 1, Versions: []*pb.Version{version, version}},
	}
	for _, sample := range samples {
		f.Add(encode(sample))
		f.Add(bytes.Repeat(encode(sample), 2))
	}
	var a Arena
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, sample := range samples {
			got, want := sample.ProtoReflect().New().Interface(), sample.ProtoReflect().New().Interface()
			err, wantErr := a.Unmarshal(got.(Message), data), want.(Message).UnmarshalVT(data)
			if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) || err != nil && err.Error() != wantErr.Error() {
				t.Fatalf("got %v (%v), want %v (%v)", got, err, want, wantErr)
			}
			a.Reset()
		}
	})
}

func TestStringsOutliveTheArenaAndTheEncoding(t *testing.T) {
	var a Arena
	data, file := encode(&pb.File{ContentType: "image/tiff"}), &pb.File{}
	if err := a.Into(file).UnmarshalVT(data); err != nil {
		t.Fatal(err)
	}
	clear(data)
	a.Reset()
	if err := a.Unmarshal(&pb.File{}, encode(&pb.File{ContentType: "text/plain"})); err != nil || file.ContentType != "image/tiff" {
		t.Errorf("got %q, %v", file.ContentType, err)
	}
}

func BenchmarkDecodingABatch(b *testing.B) {
	data, command := encode(sampleBatch()), &pb.Command{}
	for name, a := range map[string]*Arena{"generated": nil, "arena": {}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if command.Op = nil; a != nil {
					a.Reset()
				}
				if err := a.Unmarshal(command, data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
