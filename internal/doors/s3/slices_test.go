package s3

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// FuzzSlices copies ranges of a source whose first two blocks are equal. Each block's bytes stand for its hash.
func FuzzSlices(f *testing.F) {
	const source, blockBytes = "abcdabcdefgh", 4
	f.Add([]byte{0, 3, 3, 3, 6, 6})
	f.Add([]byte{0, 2, 6, 2, 9, 0, 2, 9, 1, 1})
	f.Fuzz(func(t *testing.T, ranges []byte) {
		var parts []*pb.Listed
		var want, got []byte
		for ; len(ranges) >= 2; ranges = ranges[2:] {
			from := int(ranges[0]) % len(source)
			to := min(from+int(ranges[1]), len(source))
			part := &pb.Listed{File: &varvepb.File{}, Object: &pb.Object{Slice: &pb.PartSlice{Offset: uint64(from % blockBytes), Length: uint64(to - from)}}}
			for start := from - from%blockBytes; start < to; start += blockBytes {
				part.Blocks = append(part.Blocks, &blockpb.Block{Sha256: []byte(source[start:][:blockBytes]), Size: blockBytes})
				part.File.Path += source[start:][:blockBytes]
			}
			parts, want = append(parts, part), append(want, source[from:to]...)
		}
		all := stretchesOf(parts)
		for i, s := range all {
			inBlock := s.block.Sha256[s.offset:][:s.length]
			if s.file[s.blockOffset+s.offset:][:s.length] != string(inBlock) || i > 0 && all[i-1].endsAt(s.block, s.offset) {
				t.Fatalf("stretch %d of %v is not in its file, or should have been joined", i, all)
			}
			got = append(got, inBlock...)
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}
