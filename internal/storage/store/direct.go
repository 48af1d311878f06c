package store

import (
	"context"
	"errors"
	"io"
	"syscall"
)

// While a store gets no small shards, large ones go past the page cache, in long writes. That spares it the finding and
// filling of pages, which costs more than all else that it does with them, and a disk takes long writes faster.
const (
	directBytes      = 4 << 20
	maxDirectBuffers = 8
	pageBytes        = 4 << 10
)

// directBuffers has a place for each buffer that is not in use, which is nil until it is needed.
type directBuffers chan []byte

func newDirectBuffers() directBuffers {
	free := make(directBuffers, maxDirectBuffers)
	for range maxDirectBuffers {
		free <- nil
	}
	return free
}

// borrow returns nil if all are in use.
func (free directBuffers) borrow() []byte {
	select {
	case buffer := <-free:
		if buffer == nil {
			buffer = make([]byte, directBytes) // Go begins that on a page.
		}
		return buffer
	default:
		return nil
	}
}

// stepDirectly takes the next whole pages straight to the disk, and reports false if they must go through the cache.
func (u *upload) stepDirectly(ctx context.Context, body io.Reader) (bool, error) {
	s, size := u.store, min(directBytes, u.recordBytes()-u.written)/pageBytes*pageBytes
	if size < chunkBytes || s.pacing.shared() {
		return false, nil
	}
	buffer := s.directBuffers.borrow()
	if buffer == nil {
		return false, nil
	}
	defer func() { s.directBuffers <- buffer }()
	if !setDirect(u.file, true) {
		return false, nil
	}
	defer setDirect(u.file, false)
	return true, u.step(body, buffer[:size], func(data []byte) error {
		return s.pacing.write(ctx, u.ticket, size, func() error {
			n, err := u.file.Write(data)
			// That is from a disk that wants larger pages, or another alignment.
			if errors.Is(err, syscall.EINVAL) && setDirect(u.file, false) {
				_, err = u.file.Write(data[n:])
			}
			return s.disk.suspect(err)
		})
	})
}
