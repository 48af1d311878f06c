package namespace

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This is why a replacement needs no previous copy. Any shards may be replaced, sound or not, and the stores that fail do so at any
// time, unreported, also between a receipt and its entry. What a replacement has dropped is erased at once.
func TestReplacementsLoseNoPackUnlessMoreStoresFailThanItsParity(t *testing.T) {
	db, group := openTables(t), uint64(0)
	rapid.Check(t, func(t *rapid.T) {
		group++
		b := rigOn(t, db, group)
		b.wantVersion(b.apply(b.request(rapid.SampledFrom([][]uint32{three(), nine()}).Draw(t, "nodes"), put("a", "x"))), 1)
		first := b.packOf("a")
		sound, failed := map[string]uint32{}, map[uint32]bool{}
		for _, shard := range first.Shards {
			sound[shard.String()] = shard.Node
		}
		var onTheirWay []*pb.Replacement
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				b.serial++
				pack, id := b.packOf("a"), &blockpb.PackId{Lease: b.lease, Writer: 2, Number: b.serial}
				replacement := &pb.Replacement{Pack: pack.Id}
				for i, place := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(pack.Shards)-1), 1, 3, rapid.ID).Draw(t, "places") {
					shard := &blockpb.Shard{Node: rapid.Uint32Range(1, 12).Draw(t, "to"), Incarnation: 1, Send: uint32(i), Replacement: id}
					replacement.Old, replacement.New = append(replacement.Old, pack.Shards[place]), append(replacement.New, shard)
					sound[shard.String()] = shard.Node
				}
				onTheirWay = append(onTheirWay, replacement)
			},
			"fail": func(t *rapid.T) {
				if node := rapid.Uint32Range(1, 12).Draw(t, "node"); failed[node] || len(failed) < int(first.Scheme.Parity) {
					failed[node] = true
					maps.DeleteFunc(sound, func(_ string, on uint32) bool { return on == node })
				}
			},
			"apply": func(t *rapid.T) {
				if len(onTheirWay) == 0 {
					return
				}
				before, replacement := b.packOf("a"), onTheirWay[rapid.IntRange(0, len(onTheirWay)-1).Draw(t, "which")]
				b.apply(&pb.Command{Op: &pb.Command_Repair{Repair: &pb.Repair{Replacements: []*pb.Replacement{replacement}}}})
				for _, shard := range before.Shards {
					if !slices.ContainsFunc(b.packOf("a").Shards, func(kept *blockpb.Shard) bool { return alike(kept, shard) }) {
						delete(sound, shard.String())
					}
				}
			},
			"": func(t *rapid.T) {
				if pack := b.packOf("a"); blocks.BeyondParity(pack, func(shard *blockpb.Shard) bool { return sound[shard.String()] == 0 }) {
					t.Fatalf("only %v have failed, and %v cannot be read", failed, pack)
				}
			},
		})
	})
}
