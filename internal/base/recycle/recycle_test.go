package recycle

import "testing"

func TestEverySizeGetsTheSmallestPoolThatHoldsIt(t *testing.T) {
	for bytes := 1; bytes <= 1<<mostBits; bytes++ {
		pool := poolFor(bytes)
		if pool >= sizes || sizeOf(pool) < bytes || pool > 0 && sizeOf(pool-1) >= bytes {
			t.Fatalf("%d bytes come from pool %d, of %d", bytes, pool, sizeOf(pool))
		}
	}
}

func TestABufferOfAnotherSizeIsNeverLent(t *testing.T) {
	whole := make([]byte, 2048)
	for _, odd := range [][]byte{nil, whole[:0:0], whole[:1000:1000], whole[1:], make([]byte, 1<<mostBits+1<<(mostBits-1))} {
		Put(odd)
	}
	for _, bytes := range []int{0, 300, 1000, 2047} {
		buffer := Get(bytes)
		for i := range buffer {
			buffer[i] = 1
		}
		if len(buffer) != bytes || whole[1] != 0 {
			t.Fatalf("asked for %d bytes, it lent %d, and the odd buffer has %d", bytes, len(buffer), whole[1])
		}
	}
}
