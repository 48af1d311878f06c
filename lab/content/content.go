// Package content makes the bytes of files from a seed, at any offset and at memory speed, and checks bytes
// against them. Nothing is stored: a file's label says how to make it again.
package content

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Content is one file's bytes. They do not compress, and different seeds share no run of them.
type Content struct {
	Seed uint64
	Size int64
}

// Mix hashes numbers into a seed.
func Mix(values ...uint64) uint64 {
	var h uint64
	for _, v := range values {
		h = scramble(h + golden + scramble(v))
	}
	return h
}

const golden = 0x9e3779b97f4a7c15

// scramble is the output function of the SplitMix64 generator.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// ReadAt implements io.ReaderAt.
func (c Content) ReadAt(p []byte, offset int64) (int, error) {
	n := int(max(min(int64(len(p)), c.Size-offset), 0))
	c.fill(p[:n], offset)
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (c Content) fill(p []byte, offset int64) {
	state := c.Seed + uint64(offset/8)*golden
	var word [8]byte
	if skip := offset % 8; skip != 0 {
		binary.LittleEndian.PutUint64(word[:], scramble(state))
		p = p[copy(p, word[skip:]):]
		state += golden
	}
	for ; len(p) >= 8; p = p[8:] {
		binary.LittleEndian.PutUint64(p, scramble(state))
		state += golden
	}
	binary.LittleEndian.PutUint64(word[:], scramble(state))
	copy(p, word[:])
}

// ErrDiffers marks bytes that are wrong, as opposed to a read that failed.
var ErrDiffers = errors.New("wrong bytes")

// Check reads r to its end, which must give exactly `length` bytes of the content from offset.
// It uses scratch, which must not be shorter than 2 bytes.
func (c Content) Check(r io.Reader, offset, length int64, scratch []byte) error {
	got, want := scratch[:len(scratch)/2], scratch[len(scratch)/2:]
	for done := int64(0); ; {
		n, err := r.Read(got)
		if done+int64(n) > length {
			return fmt.Errorf("%w: more than the %d that were due", ErrDiffers, length)
		}
		c.fill(want[:n], offset+done)
		if !bytes.Equal(got[:n], want[:n]) {
			return fmt.Errorf("%w between offsets %d and %d", ErrDiffers, offset+done, offset+done+int64(n))
		}
		done += int64(n)
		switch {
		case err == nil:
		case err != io.EOF: //nolint:errorlint // a wrapped EOF is a broken connection, not the end of the file
			return err
		case done < length:
			return fmt.Errorf("%w: the file ends after %d of %d", ErrDiffers, done, length)
		default:
			return nil
		}
	}
}

// Label is stored beside a file's bytes, so that whoever reads them can check them.
type Label struct {
	// Seed, with the size that the store reports, gives the Content.
	Seed uint64
	// Commit is the serial of the commit that wrote the file, 0 for the preload.
	Commit uint32
	// Seal ties the rest to a run, a path and a size, so that another file's label does not pass.
	Seal uint32
}

const (
	labelFormat = 1
	labelBytes  = 17
)

// String encodes the label in characters that any header can carry.
func (l Label) String() string {
	raw := append(make([]byte, 0, labelBytes), labelFormat)
	raw = binary.BigEndian.AppendUint64(raw, l.Seed)
	raw = binary.BigEndian.AppendUint32(raw, l.Commit)
	raw = binary.BigEndian.AppendUint32(raw, l.Seal)
	return string(base64.RawURLEncoding.AppendEncode(make([]byte, 0, 2*labelBytes), raw))
}

// ParseLabel is the inverse of String.
func ParseLabel(text string) (Label, bool) {
	raw, err := base64.RawURLEncoding.AppendDecode(make([]byte, 0, 2*labelBytes), []byte(text))
	if err != nil || len(raw) != labelBytes || raw[0] != labelFormat {
		return Label{}, false
	}
	return Label{
		Seed:   binary.BigEndian.Uint64(raw[1:]),
		Commit: binary.BigEndian.Uint32(raw[9:]),
		Seal:   binary.BigEndian.Uint32(raw[13:]),
	}, true
}
