package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// publishLongPaths makes a folder whose copy writes about 20 MiB as it is folded.
func (s *site) publishLongPaths(c *client.Client) {
	for batch := range 12 {
		var puts []client.Change
		for i := range 500 {
			puts = append(puts, client.Put(fmt.Sprintf("old/%02d%03d/%s", batch, i, strings.Repeat(strings.Repeat("x", 200)+"/", 4)+"f"), client.Bytes(nil)))
		}
		must(s.t, s.change(c, puts...))
	}
}

func TestALargeCommitGetsNoVersionUnlessItsFoldLeavesRoomForDeleting(t *testing.T) {
	s := newSite(t)
	c, availableBytes := s.foundOnGauge()
	const keptBytes = 768 << 20
	availableBytes.Store(keptBytes + 1<<20)
	s.publishLongPaths(c)
	if err := s.change(c, client.Copy("old/", "copy/").Recursive()); client.Code(err) != client.Full {
		t.Fatalf("a copy that would be folded in the room that is kept for deleting gave %v", err)
	}
	s.await("a small commit is taken", func() bool { return s.change(c, client.Put("new", client.Bytes(nil))) == nil })
	availableBytes.Store(keptBytes + 64<<20)
	s.await("a copy that fits is taken", func() bool { return s.change(c, client.Copy("old/", "copy/").Recursive()) == nil })
	availableBytes.Store(1 << 20)
	s.awaitFull(c)
	must(t, s.change(c, client.Delete("copy/").Recursive()))
	availableBytes.Store(keptBytes + 1<<20)
	s.await("nothing is owed any more", func() bool { return s.change(c, client.Put("new", client.Bytes(nil))) == nil })
}

func TestUploadsDoNotTakeTheRoomThatALargeCommitHasYetToWriteIn(t *testing.T) {
	s := newSite(t)
	c, availableBytes := s.foundOnGauge()
	s.publishLongPaths(c)
	// The logs have room, and the stores only while nothing is owed.
	availableBytes.Store(1<<30 + 4<<20)
	upload := func() error { return s.change(c, client.Put("new", client.Bytes([]byte("bytes")))) }
	must(t, upload())
	var ended atomic.Bool
	var copier sync.WaitGroup
	stop := func() {
		ended.Store(true)
		copier.Wait()
	}
	defer stop()
	copier.Go(func() {
		for !ended.Load() {
			_ = s.change(c, client.Copy("old/", "copy/").Recursive()) // The next will do as well.
		}
	})
	s.await("an upload is refused", func() bool { return client.Code(upload()) == client.Full })
	stop()
	s.await("an upload is taken again", func() bool { return upload() == nil })
}
