//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
)

const (
	kib, mib, gib = 1 << 10, 1 << 20, 1 << 30
	// ringBytes is odd, so that no two blocks are equal, and no system can skip any.
	ringBytes = 256*mib + 4099
)

// maker makes objects out of one ring of new random bytes.
type maker struct {
	// ring has its first MiB again at its end.
	ring []byte
	made int64
}

func newMaker() *maker {
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(rand.Uint32())
	}
	ring := make([]byte, ringBytes+mib)
	_, _ = rand.NewChaCha8(seed).Read(ring[:ringBytes]) // It never fails.
	copy(ring[ringBytes:], ring)
	return &maker{ring: ring}
}

func (m *maker) objects(count int, size int64) (all []object) {
	for range count {
		m.made++
		all = append(all, object{fmt.Sprintf("%04d/%07d", m.made/1000, m.made), size, m.made * 1009, m.ring})
	}
	return all
}

type object struct {
	key         string
	size, start int64
	ring        []byte
}

// at returns the bytes from an offset on, up to a MiB.
func (o object) at(offset int64, most int) []byte {
	return o.ring[(o.start+offset)%ringBytes:][:min(most, mib)]
}

// ReadAt does not know the object's end, so it is for a SectionReader.
func (o object) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		n += copy(into[n:], o.at(offset+int64(n), len(into)-n))
	}
	return n, nil
}

func (o object) section(offset, length int64) io.Reader {
	return io.NewSectionReader(o, offset, length)
}

// checker compares replies with what was stored.
type checker struct{ buffers sync.Pool }

func (c *checker) check(o object, reply io.Reader, offset, length int64) error {
	buffer, kept := c.buffers.Get().(*[256 * kib]byte)
	if !kept {
		buffer = new([256 * kib]byte)
	}
	defer c.buffers.Put(buffer)
	for end := offset + length; ; {
		n, err := reply.Read(buffer[:])
		if !bytes.Equal(buffer[:n], o.at(offset, n)) {
			return fmt.Errorf("%s has wrong bytes after %d", o.key, offset)
		}
		offset += int64(n)
		switch {
		case errors.Is(err, io.EOF) && offset != end:
			return fmt.Errorf("a range of %s ends at %d, and not at %d", o.key, offset, end)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}
