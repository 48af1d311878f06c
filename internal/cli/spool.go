package cli

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	// manyFiles are as many as go in one request. The client needs about 4 KB for each of those.
	manyFiles = 50_000
	// itemsAtOnce are written to a spool's file, or read from it, together.
	itemsAtOnce = 5000
)

// spool is a list with an item for each file, which moves to a temporary file once they are many. So a command's memory does not
// grow with its files. Only an item's exported fields are kept. The zero spool is empty. It must be closed, and takes no more
// items once it has been read.
type spool[T any] struct {
	count int
	// held are the items that are not in the file.
	held []T

	file    *os.File
	packer  *s2.Writer
	encoder *gob.Encoder
	// err is the first failure to write the file, which every reading then gives.
	err error
}

// few reports whether all its items are held.
func (s *spool[T]) few() bool { return s.count <= manyFiles }

func (s *spool[T]) add(item T) {
	s.held, s.count = append(s.held, item), s.count+1
	if !s.few() && len(s.held) >= itemsAtOnce {
		s.spill()
	}
}

func (s *spool[T]) spill() {
	if s.file == nil && s.err == nil {
		s.err = s.makeFile()
	}
	for items := range slices.Chunk(s.held, itemsAtOnce) {
		if s.err == nil {
			s.err = s.encoder.Encode(items)
		}
	}
	s.held = nil
}

// makeFile leaves it no name, so that nothing stays behind a command that is killed.
func (s *spool[T]) makeFile() (err error) {
	const blockBytes = 64 << 10 // Many spools may be open at once.
	s.file, err = os.CreateTemp("", "varve-plan-")
	if err != nil {
		return err
	}
	s.packer = s2.NewWriter(s.file, s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))
	s.encoder = gob.NewEncoder(s.packer)
	return os.Remove(s.file.Name())
}

// finish says whether all the items could be kept. After it, a reading needs no room on the disk.
func (s *spool[T]) finish() error {
	if s.file != nil && s.err == nil {
		s.err = s.packer.Flush()
	}
	return s.explain(s.err)
}

func (s *spool[T]) explain(err error) error {
	if err == nil {
		return nil
	}
	return invalid("cannot keep the list of %s in a temporary file (%v); set TMPDIR to a folder with room", count(s.count, "file"), err)
}

// chunks yields all the items in their order, some thousands at a time. An error ends it.
func (s *spool[T]) chunks() iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) {
		more, err := false, s.finish()
		if err == nil {
			more, err = s.readFile(yield)
		}
		switch {
		case err != nil:
			yield(nil, err)
		case more && len(s.held) > 0:
			yield(s.held, nil)
		}
	}
}

// readFile reports whether `yield` wants more.
func (s *spool[T]) readFile(yield func([]T, error) bool) (bool, error) {
	if s.file == nil {
		return true, nil
	}
	decoder := gob.NewDecoder(bufio.NewReader(s2.NewReader(io.NewSectionReader(s.file, 0, 1<<62), s2.ReaderAllocBlock(1<<10))))
	for left := s.count - len(s.held); left > 0; {
		var items []T
		err := decoder.Decode(&items)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF // A part of the files must not pass for all.
		}
		if err != nil || !yield(items, nil) {
			return false, s.explain(err)
		}
		left -= len(items)
	}
	return true, nil
}

// all is chunks, one item at a time.
func (s *spool[T]) all() iter.Seq2[T, error] { return oneByOne(s.chunks()) }

func oneByOne[T any](chunks iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for chunk, err := range chunks {
			if err != nil {
				var none T
				yield(none, err)
			}
			for _, item := range chunk {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

func (s *spool[T]) close() {
	if s.file != nil {
		_ = s.file.Close() // It is of no more use.
	}
	*s = spool[T]{}
}
