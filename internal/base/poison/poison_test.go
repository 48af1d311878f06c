//go:build poison || race

package poison

import (
	"bytes"
	"testing"
)

func panics(misuse func()) (did bool) {
	defer func() { did = recover() != nil }()
	misuse()
	return false
}

func TestABufferThatIsGivenBackKeepsNothing(t *testing.T) {
	buffer := bytes.Repeat([]byte{7}, 1000)
	if TakeBack(buffer); bytes.IndexByte(buffer, 7) >= 0 {
		t.Fatalf("it has %q", buffer)
	}
}

func TestOnlyMisuseOfABufferPanics(t *testing.T) {
	for name, use := range map[string]struct {
		then  func([]byte)
		wrong bool
	}{
		"lent and given back unused": {func(b []byte) { Lend(b); TakeBack(b) }, false},
		"given back twice":           {TakeBack, true},
		"written late":               {func(b []byte) { b[len(b)-1]++; Lend(b) }, true},
	} {
		buffer := make([]byte, 1000)
		if TakeBack(buffer); panics(func() { use.then(buffer) }) != use.wrong {
			t.Errorf("%s: want a panic: %v", name, use.wrong)
		}
	}
}

func TestAPoolRefusesWhatItHas(t *testing.T) {
	pool := Pool{New: func() any { return new([64]byte) }}
	for range 100 {
		pool.Put(pool.Get())
	}
	thing := pool.Get()
	if pool.Put(thing); !panics(func() { pool.Put(thing) }) {
		t.Fatal("it took one thing twice")
	}
}
