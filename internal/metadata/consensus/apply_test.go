package consensus

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const amplifiedBytes = 1 << 20

// amplifier writes a large row for each small command, as a copy of a file with very many blocks does.
type amplifier struct {
	broken bool
	// inBatch counts the commands of the open batch, and most those of the longest.
	inBatch     int64
	most, total atomic.Int64
}

func (m *amplifier) Apply(batch *tables.Batch, _ uint64, command []byte) any {
	if m.broken {
		batch.Fail(errors.New("batch too large"))
	}
	batch.Put([]byte("copy"), &consensuspb.Entry{Data: make([]byte, amplifiedBytes)})
	m.inBatch++
	return binary.BigEndian.Uint64(command)
}

func (m *amplifier) Finish(*tables.Batch) {}

func (m *amplifier) Applied() {
	m.most.Store(max(m.most.Load(), m.inBatch))
	m.total.Add(m.inBatch)
	m.inBatch = 0
}

// The burst first meets a machine that cannot apply it, so that a restart finds all of it waiting in the log.
func TestSmallEntriesThatWriteMuchAreAppliedInBatchesOfBoundedSize(t *testing.T) {
	t.Parallel()
	const group, burst = 7, 100
	c, fs := &cluster{t: t, mesh: transporttest.New(t, 1), nodes: []*testNode{nil, {}}}, disktest.New()
	start := func(m *amplifier) *Host {
		h, err := Open(Config{
			FS: fs, Dir: "/meta", Net: c.mesh.Restart(1, 1), Log: slog.New(slog.DiscardHandler), Tick: testTick, MaxLogBytes: 2 << 20,
			Open: func(uint64, *tables.Reader) (Machine, error) { return m, nil },
		})
		must(t, err)
		c.nodes[1].host.Store(h)
		return h
	}
	t.Cleanup(func() { c.stop(1) })
	h := start(&amplifier{broken: true})
	c.found(group, 1)
	c.leader(group)
	r := h.replica(group)
	before := c.status(1, group).Applied
	r.applying.Lock()
	for number := range uint64(burst) {
		h.Propose(group, binary.BigEndian.AppendUint64(nil, number), func(any, error) {})
	}
	c.eventually("the burst is committed", func() bool {
		commit := make(chan uint64)
		h.inbox.post(func() { commit <- r.commit })
		return <-commit >= before+burst
	})
	r.applying.Unlock()
	c.eventually("the replica stops", func() bool { return c.status(1, group).Stopped != nil })
	c.stop(1)

	m := &amplifier{}
	start(m)
	c.eventually("the group answers again", func() bool { return c.fresh(1, group) == nil })
	if total, most := m.total.Load(), m.most.Load(); total != burst || most*amplifiedBytes > 16<<20 {
		t.Fatalf("%d of %d commands were applied, and one batch wrote %d MiB", total, burst, most*amplifiedBytes>>20)
	}
}
