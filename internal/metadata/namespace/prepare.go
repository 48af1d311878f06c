package namespace

import (
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// One goroutine applies a namespace's entries, and so bounds its rate. What needs no state, another does meanwhile: decoding the
// next entry, and checking the form of its commits. Only speed depends on that.

// A smaller entry is decoded sooner than a goroutine starts.
const leastPreparedBytes = 8 << 10

// prepared is an entry that is being decoded.
type prepared struct {
	index uint64
	done  chan *scratch
}

// Prepare says which entry will follow the one that is about to be applied. Its bytes must not change.
func (m *Machine) Prepare(index uint64, data []byte) {
	if len(data) < leastPreparedBytes {
		return
	}
	done := make(chan *scratch, 1)
	m.prepared[index%2] = prepared{index, done}
	go func() {
		defer close(done)
		defer func() { _ = recover() }() // Apply then meets the same bug, where it stops only this replica.
		memory := scratches.Get().(*scratch)
		d := memory.decoded.read(&memory.arena, data, nil)
		malformed := func(c *pb.Command) bool { return checkCommit(c.GetCommit()) != nil }
		d.wellFormed = d.command.GetBatch() != nil && !slices.ContainsFunc(d.command.GetBatch().Commands, malformed)
		done <- memory
	}()
}

// decode returns a scratch that has an entry.
func (m *Machine) decode(index uint64, data []byte) (memory *scratch) {
	if p := &m.prepared[index%2]; p.done != nil {
		if p.index == index && m.header.StagedCommit == nil {
			memory = <-p.done
		}
		*p = prepared{}
	}
	if memory == nil {
		memory = scratches.Get().(*scratch)
		memory.decoded.read(&memory.arena, data, m.header.StagedCommit)
	}
	return memory
}

func (s step) checkForm(commit *pb.Commit) error {
	if s.decoded.wellFormed {
		return nil
	}
	return checkCommit(commit)
}
