// Package fuzztest is what the fuzzers share: it turns a fuzzer's bytes into choices, into damage to a file, and into
// edits of a message that leave it decodable, so that they get past decoders and checksums to the code behind them.
//
// It promises that the same bytes always make the same choices. Only tests import it.
package fuzztest

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"testing"
)

// Script is a fuzzer's input, read as a series of choices. Once it has run out, every choice is 0.
type Script struct{ rest []byte }

// NewScript reads at most mostBytes, which bounds the work that one input can ask for.
func NewScript(input []byte, mostBytes int) *Script {
	return &Script{rest: input[:min(len(input), mostBytes)]}
}

// Noise returns n random bytes that follow from a seed, or none for an empty seed. The engine changes a few bytes of an
// input at a time, which explores too little when inputs take milliseconds; a change to a seed makes a whole new script.
func Noise(seed []byte, n int) []byte {
	if len(seed) == 0 {
		return nil
	}
	noise := make([]byte, n)
	_, _ = rand.NewChaCha8(sha256.Sum256(seed)).Read(noise) // It never fails.
	return noise
}

// More reports whether any choice is left.
func (s *Script) More() bool { return len(s.rest) > 0 }

// Byte returns the next byte.
func (s *Script) Byte() (b byte) {
	if s.More() {
		b, s.rest = s.rest[0], s.rest[1:]
	}
	return b
}

// Take returns the next n bytes, or all that are left.
func (s *Script) Take(n int) (taken []byte) {
	n = min(n, len(s.rest))
	taken, s.rest = s.rest[:n:n], s.rest[n:]
	return taken
}

// Pick chooses one of some things, by one byte. Of none it returns the zero value.
func Pick[T any](s *Script, things ...T) (chosen T) {
	if i := int(s.Byte()); len(things) > 0 {
		chosen = things[i%len(things)]
	}
	return chosen
}

// DamageBytes is how much of a script one call of Damage reads.
const DamageBytes = 4

// Damage returns a copy of data with one thing done to it that a disk or a link might do.
func Damage(s *Script, data []byte) []byte {
	how, at, amount := s.Byte(), (int(s.Byte())<<8|int(s.Byte()))*len(data)>>16, int(s.Byte())
	data = bytes.Clone(data)
	if len(data) == 0 {
		return append(data, byte(amount))
	}
	stretch := data[at:min(len(data), at+1+amount*amount/16)]
	switch how % 8 {
	case 0:
		data[at] ^= 1 << (amount % 8)
	case 1:
		data[at] = byte(amount)
	case 2:
		return data[:at]
	case 3:
		clear(stretch)
	case 4:
		copy(stretch, bytes.Repeat([]byte{0xff}, len(stretch)))
	case 5: // A write that went to the wrong place.
		copy(data[int(how/8)*len(data)/32:], stretch)
	case 6:
		return slices.Insert(data, at, bytes.Clone(stretch)...)
	case 7:
		return slices.Delete(data, at, at+len(stretch))
	}
	return data
}

// Bounded fails the test if the process allocates more than mostBytes while work runs. Time needs no such check: Go's
// fuzzing engine fails any input that takes over ten seconds.
func Bounded(t testing.TB, mostBytes int, work func()) {
	t.Helper()
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	before := allocated()
	work()
	if used := allocated() - before; used > uint64(mostBytes) {
		t.Fatalf("%d bytes were allocated, and the bound is %d", used, mostBytes)
	}
}
