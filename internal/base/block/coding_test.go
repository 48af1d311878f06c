package block

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// randomPack has noise in its spare capacity too, as a reused buffer does.
func randomPack(s *Scheme, size int) []byte {
	pack := make([]byte, CodedBytes(s, size))
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(pack)
	return pack[:size]
}

func TestAnyRangeIsRebuiltAfterAnyLossWithinTheParity(t *testing.T) {
	var coder Coder
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.IntRange(1, MaxWidth).Draw(t, "data")
		s := scheme(data, rapid.IntRange(0, MaxWidth-data).Draw(t, "parity"))
		pack := randomPack(s, rapid.IntRange(1, 100_000).Draw(t, "size"))
		size := ShardBytes(s, len(pack))
		padded := append(slices.Clone(pack), make([]byte, size*data-len(pack))...)
		shards, err := coder.Encode(s, pack)
		if err != nil || !bytes.Equal(slices.Concat(shards[:data]...), padded) {
			t.Fatalf("the data shards are not the padded pack: %v", err)
		}
		from := rapid.IntRange(0, size-1).Draw(t, "from")
		to := rapid.IntRange(from+1, size).Draw(t, "to")
		pieces, places, order := make([][]byte, len(shards)), map[int][]byte{}, make([]int, len(shards))
		for i := range shards {
			pieces[i], order[i] = shards[i][from:to], i
		}
		for _, lost := range rapid.Permutation(order).Draw(t, "order")[data:] {
			if pieces[lost] = nil; (lost < data || data == 1) && rapid.Bool().Draw(t, "wanted") {
				places[lost] = make([]byte, to-from)
				pieces[lost] = places[lost][:0]
			}
		}
		if err := coder.Rebuild(s, pieces); err != nil {
			t.Fatal(err)
		}
		for i, place := range places {
			if !bytes.Equal(place, shards[i][from:to]) {
				t.Fatalf("shard %d came back wrong", i)
			}
		}
	})
}

func TestRebuildingFromTooFewPiecesFails(t *testing.T) {
	var coder Coder
	if coder.Rebuild(scheme(2, 1), [][]byte{make([]byte, 0, 1), nil, {1}}) == nil {
		t.Error("one piece rebuilt a 2+1 stripe")
	}
	if coder.Rebuild(scheme(1, 1), [][]byte{make([]byte, 0, 1), nil}) == nil {
		t.Error("a copy was made of nothing")
	}
}

func TestEncodingNeedsRoomForTheParity(t *testing.T) {
	var coder Coder
	if _, err := coder.Encode(scheme(6, 3), make([]byte, 60, 89)); err == nil {
		t.Error("90 bytes of shards were put in 89")
	}
}

// Stored parity must stay readable whatever a later version of the library takes for its default.
func TestParityBytesNeverChange(t *testing.T) {
	var coder Coder
	shards, err := coder.Encode(scheme(6, 3), append(make([]byte, 0, 27), "a layer each year"...))
	if err != nil {
		t.Fatal(err)
	}
	if got := hex.EncodeToString(slices.Concat(shards[6:]...)); got != "fdb5a4afa4c5e3e797" {
		t.Errorf("the parity is %s", got)
	}
}

func BenchmarkCoding(b *testing.B) {
	var coder Coder
	s := scheme(6, 3)
	for _, size := range []int{32 << 10, 1 << 20, MaxBytes} {
		pack := randomPack(s, size)
		b.Run(fmt.Sprint("encode/", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := coder.Encode(s, pack); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint("rebuild-three/", size), func(b *testing.B) {
			shards, _ := coder.Encode(s, pack)
			b.SetBytes(int64(size))
			for b.Loop() {
				shards[0], shards[1], shards[2] = shards[0][:0], shards[1][:0], shards[2][:0]
				if err := coder.Rebuild(s, shards); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
