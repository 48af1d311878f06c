package cli

import (
	"iter"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// step is what is to be done with one path: a local file is put there, or it is deleted.
type step struct {
	localFile
	deletes bool
	// listed is what a sync has seen at the path.
	listed client.Stamp
}

// plan is a spool of steps.
type plan struct {
	spool[writtenStep]
	// bytes is the size of the files to put.
	bytes int64
}

func (p *plan) add(s step) {
	p.spool.add(writtenStepOf(s))
	p.bytes += s.size
}

// chunks yields all the steps in their order, some thousands at a time. An error ends it.
func (p *plan) chunks() iter.Seq2[[]step, error] {
	return func(yield func([]step, error) bool) {
		for written, err := range p.spool.chunks() {
			if !yield(converted(written, writtenStep.step), err) {
				return
			}
		}
	}
}

// steps is chunks, one at a time.
func (p *plan) steps() iter.Seq2[step, error] { return oneByOne(p.chunks()) }

// writtenStep is a step as a spool can keep it.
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
