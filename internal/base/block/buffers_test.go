package block

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const mib = 1 << 20

func mustGet(t *testing.T, b *Buffers, n int) []byte {
	t.Helper()
	buffer, ok := b.TryGet(n)
	if !ok || len(buffer) != n {
		t.Fatalf("asked for %d bytes, and got %d", n, len(buffer))
	}
	return buffer
}

// getLater returns once its Get has finished or is waiting. A failed Get yields nil.
func getLater(ctx context.Context, b *Buffers, n int) chan []byte {
	got := make(chan []byte, 1)
	go func() {
		buffer, _ := b.Get(ctx, n)
		got <- buffer
	}()
	synctest.Wait()
	return got
}

func TestBuffersInUseAndKeptStayWithinTheLimitAndAreNeverShared(t *testing.T) {
	b := NewBuffers(8 * mib)
	var users sync.WaitGroup
	for user := range byte(16) {
		users.Go(func() {
			for range 200 {
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(5*time.Millisecond))
				buffer, err := b.Get(ctx, 1+rand.N(1<<rand.N(23)))
				cancel()
				if err != nil {
					continue
				}
				buffer[0] = user
				if held := heldBytes(b); held > 8*mib || buffer[0] != user {
					t.Errorf("the pool holds %d bytes, and user %d sees the mark of %d", held, user, buffer[0])
				}
				b.Put(buffer[:0:1])
			}
		})
	}
	users.Wait()
	mustGet(t, b, 8*mib)
}

func heldBytes(b *Buffers) (held int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, buffer := range b.lent {
		held += cap(buffer)
	}
	for _, stack := range b.kept {
		for _, buffer := range stack {
			held += cap(buffer)
		}
	}
	return held
}

func TestABufferIsReusedForASimilarSize(t *testing.T) {
	b := NewBuffers(mib)
	first := mustGet(t, b, 10_000)
	b.Put(first[:7])
	if second := mustGet(t, b, 10_001); &second[0] != &first[0] {
		t.Error("a new buffer was made")
	}
}

func TestLargeBuffersWaitTheirTurnAndSmallOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBuffers(32 * mib)
		held := mustGet(t, b, 20*mib)
		first, second := getLater(t.Context(), b, 28*mib), getLater(t.Context(), b, 4*mib)
		b.Put(mustGet(t, b, 4096))
		if synctest.Wait(); len(first)+len(second) > 0 {
			t.Fatal("a buffer was lent out of turn")
		}
		b.Put(held)
		held = <-first
		if synctest.Wait(); len(second) > 0 {
			t.Fatal("large buffers took the share of the small ones")
		}
		b.Put(held)
		if len(<-second) != 4*mib {
			t.Fatal("the second in line got nothing")
		}
	})
}

func TestAWaiterThatGivesUpLetsTheNextOneThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBuffers(32 * mib)
		mustGet(t, b, 20*mib)
		ctx, cancel := context.WithCancel(t.Context())
		first, second := getLater(ctx, b, 28*mib), getLater(t.Context(), b, 4*mib)
		cancel()
		if <-first != nil || len(<-second) != 4*mib || b.InUseBytes() != 24*mib {
			t.Fatalf("%d bytes are in use", b.InUseBytes())
		}
	})
}

func TestThePoolRefusesAsOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBuffers(1000)
		if _, err := b.Get(t.Context(), 1001); !errs.Is(err, errs.Overloaded) {
			t.Errorf("more than the limit: %v", err)
		}
		mustGet(t, b, 1000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := b.Get(ctx, 1); !errs.Is(err, errs.Overloaded) {
			t.Errorf("no room in time: %v", err)
		}
	})
}

func TestReturningABufferTwicePanics(t *testing.T) {
	b := NewBuffers(mib)
	buffer := mustGet(t, b, 100)
	b.Put(buffer)
	defer func() {
		if recover() == nil {
			t.Error("the pool now has it twice")
		}
	}()
	b.Put(buffer)
}

func BenchmarkSmallBuffer(b *testing.B) {
	pool := NewBuffers(mib)
	for b.Loop() {
		buffer, _ := pool.Get(b.Context(), 4096)
		pool.Put(buffer)
	}
}

func TestAPoolLendsASomewhatLargerBufferAndCountsAllOfIt(t *testing.T) {
	pool := NewBuffers(16 << 20)
	written, _ := pool.TryGet(12 << 20)
	pool.Put(written)
	read, ok := pool.TryGet(8 << 20)
	if !ok || &read[0] != &written[0] || len(read) != 8<<20 || pool.InUseBytes() != 12<<20 {
		t.Fatalf("it lent %d bytes, and counts %d", len(read), pool.InUseBytes())
	}
	if pool.Put(read); pool.InUseBytes() != 0 {
		t.Fatalf("%d bytes are still on loan", pool.InUseBytes())
	}
}
