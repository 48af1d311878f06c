package packs

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// The stores share this process and keep their shards in memory, so these show the cost of the code alone.

func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct {
		scheme *block.Scheme
		size   int
	}{{copies(), 4 << 10}, {stripe(), 32 << 10}, {stripe(), block.MaxBytes}} {
		b.Run(fmt.Sprint(block.FormatScheme(c.scheme), "/", c.size), func(b *testing.B) {
			r := newRig(b, 12)
			p := r.write(c.scheme, c.size)
			b.SetBytes(int64(c.size))
			for b.Loop() {
				p.Id = r.newID()
				must(b, r.Write(b.Context(), namespace, p.Pack, p.data))
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for _, size := range []int{32 << 10, block.MaxBytes} {
		r := newRig(b, 9)
		p, into := r.write(stripe(), size), make([]byte, size)
		measure := func(name string, p sample) {
			b.Run(fmt.Sprint(size, "/", name), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					must(b, r.Read(b.Context(), namespace, p.place(0), 0, into))
				}
			})
		}
		measure("whole", p)
		measure("three-missing", p.without(0b111))
		measure("one-false", r.falsified(p, only(3)))
		r.holdDisks(func(node uint32, op errorfs.Op) bool {
			return node == p.Shards[0].Node && op.Kind == errorfs.OpFileReadAt
		})
		measure("one-stalled", p)
	}
}
