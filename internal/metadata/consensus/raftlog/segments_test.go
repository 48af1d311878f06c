package raftlog

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAWriteThatWaitsForASegmentPausesBetweenTriesOfAFullDisk(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs, 1)
	eventually(t, "a spare is ready", func() bool { return l.spares.count() > 0 })
	var tries atomic.Int64
	fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create {
			tries.Add(1)
		}
		return disktest.Full(op, path)
	})
	must(t, add(l, 1, 1, 1, 1, 20<<10))
	must(t, add(l, 1, 2, 2, 1, 20<<10))
	eventually(t, "the log is full", l.Full)
	began, before, done := time.Now(), tries.Load(), make(chan error, 1)
	go func() { done <- add(l, 1, 3, 3, 1, 20<<10) }()
	eventually(t, "the disk is tried again", func() bool { return tries.Load() >= before+6 })
	// One try may have been due already, and one asked for when the last spare was taken.
	if made, took := tries.Load()-before, time.Since(began); made > int64(took/roomPause)+2 {
		t.Errorf("a full disk was tried %d times in %v", made, took)
	}
	fs.SetHook(nil)
	must(t, <-done)
}
