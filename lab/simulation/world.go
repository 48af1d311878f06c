package simulation

import (
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/lab/simulation/disk"
)

// Kernel is Go's runtime as lab/simulation/toolchain builds it. It runs one goroutine at a time, and moves the clock
// only when all are blocked. A goroutine belongs to the process of the one that started it. Process 0 is outside the simulation.
type Kernel interface {
	// Seed decides the order of goroutines and all of math/rand. Unless yieldOneIn is 0, goroutines
	// give way before one in so many locks.
	Seed(seed uint64, yieldOneIn int)
	// Go starts a goroutine in another process.
	Go(process int, run func())
	// Pause keeps a process's goroutines from running until Resume, and Kill for ever. Both first let
	// every goroutine run until it blocks.
	Pause(process int)
	Resume(process int)
	Kill(process int)
	// ShiftClock sets how far a process's wall clock is from the true one.
	ShiftClock(process int, nanos int64)
}

// grain divides every latency, so that events often fall in one instant, and their goroutines interleave.
const grain = 50 * time.Microsecond

// latency is usually between half and one and a half of its value, and now and then far longer.
type latency time.Duration

func (l latency) draw() time.Duration {
	wait := time.Duration(l)/2 + rand.N(time.Duration(l))
	if rand.N(100) == 0 {
		wait *= 1 + rand.N[time.Duration](20)
	}
	return max(grain, wait.Truncate(grain))
}

// trace is a hash of every message and every change to a disk, with its time, in the order in which they happened.
// The clients' calls and their answers are messages too.
type trace struct {
	began             time.Time
	hash              uint64
	messages, changes int
}

func (t *trace) add(who, what string, detail int64, data []byte) {
	for _, word := range [...]uint64{
		uint64(time.Since(t.began)), uint64(crc32.ChecksumIEEE([]byte(who))), uint64(crc32.ChecksumIEEE([]byte(what))),
		uint64(detail), uint64(crc32.ChecksumIEEE(data)),
	} {
		t.hash = (t.hash ^ word) * 0x9e3779b97f4a7c15
		t.hash ^= t.hash >> 32
	}
}

// carry is the network's Carry.
func (s *site) carry(from, to string, data []byte) time.Duration {
	s.trace.messages++
	s.trace.add(from, to, int64(len(data)), data)
	return s.settings.Link.draw()
}

// wait is the disk's Wait.
func (m *machine) wait(op disk.Op, path string, offset int64, written []byte) {
	m.site.trace.changes++
	m.site.trace.add(m.Name, path, offset<<8|int64(op), written)
	if m.countdown--; m.countdown == 0 {
		close(m.busy)
	}
	switch op {
	case disk.Sync:
		time.Sleep(m.syncs.draw())
	case disk.Synced:
		time.Sleep((m.syncs / 4).draw())
	default:
		time.Sleep(latency(grain).draw())
	}
}
