package packs

import (
	"bytes"
	"slices"
	"testing"
)

func TestAShardIsCopiedOnlyIfItMatchesTheHashInItsRow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 9)
	p := r.write(stripe(), 3<<20+1)
	want, err := r.coder.Encode(p.Scheme, p.data)
	must(t, err)
	eventually(t, "a data shard and a parity shard are copied", func() bool {
		return slices.EqualFunc(r.Copy(t.Context(), namespace, p.Pack, []uint32{5, 6}), want[5:7], bytes.Equal)
	})
	for name, spoilt := range map[string]sample{"false": r.falsified(p, only(6)), "missing": p.without(only(6))} {
		if r.Copy(t.Context(), namespace, spoilt.Pack, []uint32{5, 6}) != nil {
			t.Errorf("a shard that is %s was copied", name)
		}
	}
}

func BenchmarkMovingAShard(b *testing.B) {
	r := newRig(b, 9)
	p := r.write(stripe(), 64<<20)
	b.Run("copied", func(b *testing.B) {
		for b.SetBytes(64 << 20 / 6); b.Loop(); {
			if r.Copy(b.Context(), namespace, p.Pack, []uint32{0}) == nil {
				b.Fatal("it was not")
			}
		}
	})
	b.Run("rebuilt", func(b *testing.B) {
		for b.SetBytes(64 << 20 / 6); b.Loop(); {
			_, err := r.Rebuild(b.Context(), namespace, p.Pack)
			must(b, err)
		}
	})
}
