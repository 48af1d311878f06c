package cli

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// manyFiles are as many as go in one request. The client needs about 4 KB for each of those.
	manyFiles = 50_000
	// stepsAtOnce are written to a plan's file, or read from it, together.
	stepsAtOnce = 5000
)

// step is what is to be done with one path: a local file is put there, or it is deleted.
type step struct {
	localFile
	deletes bool
	// listed is what a sync has seen at the path.
	listed client.Stamp
}

// plan is a list of steps, which moves to a temporary file once they are many. So a command's memory does not grow with its
// files. The zero plan is empty. It must be closed, and takes no more steps once it has been read.
type plan struct {
	count int
	// bytes is the size of the files to put.
	bytes int64
	// held are the steps that are not in the file.
	held []step

	file    *os.File
	packer  *s2.Writer
	encoder *gob.Encoder
	// err is the first failure to write the file, which every reading then gives.
	err error
}

// few reports whether all its steps are held.
func (p *plan) few() bool { return p.count <= manyFiles }

func (p *plan) add(s step) {
	p.held, p.count, p.bytes = append(p.held, s), p.count+1, p.bytes+s.size
	if !p.few() && len(p.held) >= stepsAtOnce {
		p.spill()
	}
}

func (p *plan) spill() {
	if p.file == nil && p.err == nil {
		p.err = p.makeFile()
	}
	for steps := range slices.Chunk(p.held, stepsAtOnce) {
		if p.err == nil {
			p.err = p.encoder.Encode(converted(steps, writtenStepOf))
		}
	}
	p.held = nil
}

// makeFile leaves it no name, so that nothing stays behind a command that is killed.
func (p *plan) makeFile() (err error) {
	p.file, err = os.CreateTemp("", "varve-plan-")
	if err != nil {
		return err
	}
	p.packer = s2.NewWriter(p.file, s2.WriterConcurrency(1))
	p.encoder = gob.NewEncoder(p.packer)
	return os.Remove(p.file.Name())
}

// chunks yields all the steps in their order, some thousands at a time. An error ends it.
func (p *plan) chunks() iter.Seq2[[]step, error] {
	return func(yield func([]step, error) bool) {
		if err := p.readFile(yield); errors.Is(err, io.EOF) && len(p.held) > 0 {
			yield(p.held, nil)
		} else if err != nil && !errors.Is(err, io.EOF) {
			yield(nil, invalid("cannot keep the list of %s in a temporary file (%v); set TMPDIR to a folder with room", count(p.count, "file"), err))
		}
	}
}

// readFile returns io.EOF after the last chunk, and nil if `yield` wants no more.
func (p *plan) readFile(yield func([]step, error) bool) error {
	if p.file == nil || p.err != nil {
		return cmp.Or(p.err, io.EOF)
	}
	if err := p.packer.Flush(); err != nil {
		return err
	}
	decoder := gob.NewDecoder(bufio.NewReader(s2.NewReader(io.NewSectionReader(p.file, 0, 1<<62))))
	for left := p.count - len(p.held); left > 0; {
		var written []writtenStep
		if err := decoder.Decode(&written); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF // A part of the files must not pass for all.
		} else if err != nil {
			return err
		}
		left -= len(written)
		if !yield(converted(written, writtenStep.step), nil) {
			return nil
		}
	}
	return io.EOF
}

// steps is chunks, one at a time.
func (p *plan) steps() iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		for chunk, err := range p.chunks() {
			if err != nil {
				yield(step{}, err)
			}
			for _, s := range chunk {
				if !yield(s, nil) {
					return
				}
			}
		}
	}
}

func (p *plan) close() {
	if p.file != nil {
		_ = p.file.Close() // It is of no more use.
	}
	*p = plan{}
}

// writtenStep is a step as gob can take it.
type writtenStep struct {
	Name, Path, Target string
	Size               int64
	Kind               kind
	Modified           time.Time
	Blocks             []client.Block
	Deletes            bool
	Listed             client.Stamp
}

func writtenStepOf(s step) writtenStep {
	return writtenStep{s.name, s.path, s.target, s.size, s.kind, s.modified.UTC(), s.blocks, s.deletes, s.listed}
}

func (w writtenStep) step() step {
	file := localFile{name: w.Name, path: w.Path, size: w.Size, attributes: attributes{w.Kind, w.Modified}, target: w.Target, blocks: w.Blocks}
	return step{file, w.Deletes, w.Listed}
}

func converted[From, To any](all []From, convert func(From) To) []To {
	result := make([]To, len(all))
	for i, each := range all {
		result[i] = convert(each)
	}
	return result
}
