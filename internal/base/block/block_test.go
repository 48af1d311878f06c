package block

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func scheme(data, parity int) *Scheme { return &Scheme{Data: uint32(data), Parity: uint32(parity)} }

func TestEverySendOfEveryPackHasItsOwnNameInOrder(t *testing.T) {
	var last []byte
	for number := range uint64(3) {
		for send := range uint32(MaxSends) {
			name := NameShard(7, &blockpb.PackId{Lease: 1, Writer: 2, Number: number}, send)
			encoded := name.Append(nil)
			if parsed, ok := ParseShardName(encoded); !ok || parsed != name || bytes.Compare(last, encoded) >= 0 {
				t.Fatalf("%v reads back as %v, or does not follow %x", name, parsed, last)
			}
			last = encoded
		}
	}
	if _, ok := ParseShardName(last[1:]); ok {
		t.Error("a short name was accepted")
	}
}

func TestZoneLimitIsWhatAPackCanLoseOrTheLeastThatFits(t *testing.T) {
	for _, c := range []struct {
		scheme *Scheme
		zones  map[string]int
		want   int
	}{
		{scheme(6, 3), map[string]int{"a": 3, "b": 3, "c": 3, "d": 3}, 3},
		{scheme(6, 3), map[string]int{"a": 9, "b": 9}, 5},
		{scheme(6, 3), map[string]int{"a": 20, "b": 1, "c": 1}, 7},
		{scheme(1, 2), map[string]int{"a": 5, "b": 5, "c": 5}, 2},
		{scheme(1, 2), map[string]int{"": 3}, 3},
		{scheme(1, 0), map[string]int{"": 1}, 1},
	} {
		if got := ZoneLimit(c.scheme, c.zones); got != c.want {
			t.Errorf("%s in %v: %d, want %d", FormatScheme(c.scheme), c.zones, got, c.want)
		}
	}
}

func TestAutoStripesFullAndLargeBlocksOnly(t *testing.T) {
	for _, c := range []struct {
		blockSize, bytes int
		asked, want      string
	}{
		{MaxBytes, LargeBytes - 1, "", "3x"},
		{MaxBytes, LargeBytes, "", "6+3"},
		{32 << 10, 32 << 10, "", "6+3"},
		{MaxBytes, 1, Erasure, "6+3"},
		{MaxBytes, MaxBytes, Replicated, "3x"},
	} {
		settings := &varvepb.Settings{Protection: new(Auto), BlockSize: new(uint32(c.blockSize)), Copies: scheme(1, 2), Stripe: scheme(6, 3)}
		if got := FormatScheme(SchemeFor(settings, c.asked, c.bytes)); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
