package packs

import (
	"fmt"
	"math"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestEveryLossWithinTheParityReadsAndEveryLargerOneIsDamage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	for _, s := range []*block.Scheme{stripe(), copies()} {
		p := r.write(s, small)
		for lost := range only(block.Width(s)) {
			want := ""
			if lost.count() > int(s.Parity) {
				want = errs.Damaged
			}
			if err := r.read(p.without(lost)); errs.Code(err) != want || (err == nil) != (want == "") {
				t.Fatalf("%s without shards %09b: %v", block.FormatScheme(s), lost, err)
			}
		}
	}
}

func TestAnyRangeOfAnyBlockReadsAroundLosses(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	samples := []sample{
		r.write(stripe(), 1, 2, 1), r.write(stripe(), 700, small, 1, 9000), r.write(copies(), 700, small),
		r.write(&block.Scheme{Data: 2, Parity: 2}, 100, 2*maxWindowBytes+777, 5000), r.write(copies(), 9, maxWindowBytes+777),
	}
	rapid.Check(t, func(t *rapid.T) {
		p := samples[rapid.IntRange(0, len(samples)-1).Draw(t, "pack")]
		var lost shardSet
		for range p.Scheme.Parity {
			lost |= only(rapid.IntRange(0, len(p.Shards)).Draw(t, "lost"))
		}
		i := rapid.IntRange(0, len(p.Blocks)-1).Draw(t, "block")
		size := int(p.Blocks[i].Size)
		// Both ends of a block matter, and the generator favours small numbers.
		length := rapid.IntRange(0, size).Draw(t, "length")
		if rapid.Bool().Draw(t, "long") {
			length = size - length
		}
		offset := rapid.IntRange(0, size-length).Draw(t, "offset")
		if rapid.Bool().Draw(t, "late") {
			offset = size - length - offset
		}
		if err := r.readRange(p.without(lost), i, offset, length); err != nil {
			t.Fatal(err)
		}
	})
}

func TestARangeAcrossTwoShardsIsRebuiltFromEitherEnd(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	p := r.write(stripe(), small)
	for _, lost := range []shardSet{only(0), only(1), only(0) | only(1) | only(8)} {
		must(t, r.readRange(p.without(lost), 0, block.ShardBytes(p.Scheme, small)-10, 30))
	}
}

func TestASmallBlockNeedsOnlyItsOwnShard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	p := r.write(stripe(), 2500, 100, 3400) // shards of 1,000 bytes
	must(t, r.readRange(p.without(^only(2)), 1, 0, 100))
}

func TestReadsAreSpreadOverTheCopies(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	p := r.write(copies(), small)
	var order arrivals
	r.holdDisks(func(node uint32, op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && order.rank(node) < 0 })
	for range 100 {
		must(t, r.read(p))
	}
	order.await(t, 3)
}

func TestDeadStoresAreReadAroundAndNeverTakenForLostShards(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 9)
		p := r.write(s, size)
		dead := p.Shards[:s.Parity+1]
		for _, shard := range dead {
			must(t, r.read(p))
			r.mesh.Stop(shard.Node)
		}
		wantCode(t, r.read(p), errs.Unavailable)
		for _, shard := range dead {
			r.editNode(shard.Node, func(n *clusterpb.Node) { n.Down = true })
		}
		for _, shard := range dead {
			wantCode(t, r.read(p), errs.Unavailable)
			r.editNode(shard.Node, func(n *clusterpb.Node) { n.Incarnation++ })
		}
		wantCode(t, r.read(p), errs.Damaged)
	})
}

func TestStoresThatTheMapHasGivenUpAreStillAsked(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 9)
		p := r.write(s, size)
		for _, shard := range p.Shards {
			r.editNode(shard.Node, func(n *clusterpb.Node) { n.Down = true })
		}
		must(t, r.read(p))
		for _, shard := range p.Shards {
			r.opened[shard.Node].Serve(r.mesh.Restart(shard.Node, 2))
			r.editNode(shard.Node, func(n *clusterpb.Node) { n.Down, n.Incarnation = false, 2 })
		}
		must(t, r.read(p))
	})
}

// Their nodes answer all along and the disks never do, so only a hedge can finish these reads.
func TestStalledStoresAreReadAround(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 9)
		p := r.write(s, size)
		stalled := map[uint32]bool{}
		for _, shard := range p.Shards[:s.Parity] {
			stalled[shard.Node] = true
		}
		r.holdDisks(func(node uint32, op errorfs.Op) bool { return stalled[node] && op.Kind == errorfs.OpFileReadAt })
		for range 3 {
			must(t, r.read(p))
			must(t, r.readRange(p, 0, 11, size/4))
		}
	})
}

func TestSilentStoresAreReadAroundUntilTooFewAnswer(t *testing.T) {
	t.Parallel()
	everyKindOfPack(t, func(t *testing.T, s *block.Scheme, size int) {
		r := newRig(t, 9)
		p := r.write(s, size)
		for _, shard := range p.Shards[:s.Parity+1] {
			must(t, r.read(p))
			r.mesh.Cut(shard.Node)
		}
		wantCode(t, r.read(p), errs.Unavailable)
	})
}

func TestRottenShardsAreReadAroundUntilTooManyAre(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	for _, s := range []*block.Scheme{stripe(), copies()} {
		p := r.write(s, large)
		for shard := range int(s.Parity) + 1 {
			must(t, r.read(p))
			must(t, r.readRange(p, 0, 1, large-1)) // no hash stands behind this one
			r.rot(p, shard)
		}
		wantCode(t, r.read(p), errs.Damaged)
	}
}

func TestWrongContentUnderSoundChecksumsIsFoundByTheHash(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	for _, c := range []struct {
		scheme         *block.Scheme
		wrong, missing shardSet
		want           string
	}{
		{stripe(), 0b000000100, 0, ""},
		{stripe(), 0b010100001, 0, ""},
		{stripe(), 0b001000000, 0b000000011, ""},
		{stripe(), 0b000001111, 0, errs.Damaged},
		{stripe(), 0b100000000, 0b000000111, errs.Damaged},
		{copies(), 0b101, 0, ""},
		{copies(), 0b110, 0b001, errs.Damaged},
	} {
		p := r.falsified(r.write(c.scheme, small), c.wrong).without(c.missing)
		for range 5 {
			if err := r.read(p); errs.Code(err) != c.want || (err == nil) != (c.want == "") {
				t.Fatalf("%+v: %v", c, err)
			}
		}
	}
	p := r.falsified(r.write(copies(), small), 0b011)
	r.mesh.Stop(p.Shards[2].Node)
	wantCode(t, r.read(p), errs.Unavailable)
}

func TestRebuildsTakeTurnsInLittleMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	p := r.write(stripe(), 6*small).without(0b111)
	r.scratch = block.NewBuffers(4 * small) // enough for one
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			if err := r.read(p); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
}

func TestAMalformedPlaceIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	p := r.write(stripe(), 100)
	for i, spoil := range []func(*blockpb.Place){
		func(p *blockpb.Place) { p.Pack = nil },
		func(p *blockpb.Place) { p.Block = nil },
		func(p *blockpb.Place) { p.Block.Sha256 = p.Block.Sha256[1:] },
		func(p *blockpb.Place) { p.Block.Size = 99 },
		func(p *blockpb.Place) { p.Offset = math.MaxUint32 },
		func(p *blockpb.Place) { p.Pack.Size = math.MaxUint32 },
		func(p *blockpb.Place) { p.Pack.Scheme = &block.Scheme{Parity: 9} },
		func(p *blockpb.Place) { p.Pack.Shards = p.Pack.Shards[1:] },
		func(p *blockpb.Place) { p.Pack.Shards[4] = nil },
		func(p *blockpb.Place) { p.Pack.Shards[4].Send = block.MaxSends },
	} {
		place := p.place(0).CloneVT()
		spoil(place)
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			wantCode(t, r.Read(t.Context(), namespace, place, 0, make([]byte, 100)), errs.Invalid)
		})
	}
	for _, offset := range []int{-1, 100, math.MaxInt} {
		wantCode(t, r.Read(t.Context(), namespace, p.place(0), offset, make([]byte, 1)), errs.Invalid)
	}
}
