package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

func TestAnyRangeOfAnySizeComesBackFromARealDisk(t *testing.T) {
	t.Parallel()
	sizes := []int{
		0, 1, pieceBytes - 1, pieceBytes, pieceBytes + 1, small, SmallBytes, SmallBytes + 1,
		2*chunkBytes - headerBytes - sumsBytes(2*chunkBytes), large, block.MaxBytes / 6,
	}
	r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	for serial, size := range sizes {
		must(t, r.put(serial, size))
		must(t, r.read(serial, size))
	}
	r = r.restart()
	rng := rand.New(rand.NewPCG(1, 1))
	for serial, size := range sizes {
		data := content(serial, size)
		must(t, r.get(serial, data, 0, size))
		must(t, r.get(serial, data, size, 0))
		must(t, r.get(serial, data, min(size, 1), max(0, min(size-1, SmallBytes))))
		for range 20 {
			offset := rng.IntN(size + 1)
			must(t, r.get(serial, data, offset, rng.IntN(size-offset+1)>>rng.IntN(8)))
		}
		wantCode(t, r.get(serial, data, 0, size+1), errs.Damaged)
		wantCode(t, r.get(serial, data, size, 1), errs.Damaged)
	}
	wantCode(t, r.read(99, small), errs.NotFound)
	wantCode(t, r.read(99, large), errs.NotFound)
}

func TestTheLargestShardFitsAndALargerOneIsRefused(t *testing.T) {
	t.Parallel()
	r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	data := bytes.Repeat(content(1, 1<<20+1), 64)
	wantCode(t, <-r.start(1, data[:block.MaxBytes+1]), errs.Invalid)
	must(t, <-r.start(1, data[:block.MaxBytes]))
	must(t, r.get(1, data, 0, block.MaxBytes))
}

func TestAStoreNeverOverwrites(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		must(t, r.put(1, size))
		for range 2 {
			wantCode(t, <-r.start(1, content(2, small)), errs.Conflict)
			wantCode(t, <-r.start(1, content(2, large)), errs.Conflict)
			must(t, r.read(1, size))
			r = r.restart()
		}
	})
}

func TestOfConcurrentPutsOfANameExactlyOneWins(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	contents := [][]byte{content(0, SmallBytes+1), content(1, SmallBytes+1), content(2, 10), content(3, 10)}
	for serial := range 20 {
		var results []<-chan error
		contents = append(contents[1:], contents[0])
		for _, data := range contents {
			results = append(results, r.start(serial, data))
		}
		winners := 0
		for i, result := range results {
			if err := <-result; err != nil {
				wantCode(t, err, errs.Conflict)
				continue
			}
			winners++
			must(t, r.get(serial, contents[i], 0, len(contents[i])))
		}
		if winners != 1 {
			t.Fatalf("%d puts of one name got a receipt", winners)
		}
	}
}

func TestShardsThatWaitTogetherShareOneSync(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	reached, release := hold(t, fs, "sync", "the log")
	results := []<-chan error{r.start(0, content(0, 2048))}
	<-reached
	for serial := 1; serial <= 200; serial++ {
		results = append(results, r.start(serial, content(serial, 2048)))
	}
	eventually(t, "all are queued", func() bool { return len(r.store.appender.queues[Young]) == 200 })
	if len(results[0]) > 0 {
		t.Fatal("a receipt came before its sync")
	}
	var syncs atomic.Int32
	fs.before(func(o op) error {
		if o.is("sync", "the log") {
			syncs.Add(1)
		}
		return nil
	})
	release()
	for serial, result := range results {
		must(t, <-result)
		must(t, r.read(serial, 2048))
	}
	if syncs.Load() != 1 {
		t.Fatalf("200 waiting shards took %d syncs", syncs.Load())
	}
}

func TestAStuckDiskRefusesMoreWritesAndStillServesReads(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := openRig(t, Config{FS: fs, Dir: "/store"})
	must(t, r.put(0, small))
	reached, release := hold(t, fs, "sync", "the log")
	data := make([]byte, SmallBytes)
	for serial := 1; serial <= maxQueuedBytes/SmallBytes; serial++ {
		r.start(serial, data)
		<-reached
		eventually(t, "it is queued", func() bool { return r.store.appender.queuedBytes.Load() == int64(serial*SmallBytes) })
	}
	wantCode(t, <-r.start(1000, data), errs.Overloaded)
	must(t, r.read(0, small))
	fs.before(failing("sync", "the log", syscall.EIO)) // spares the test writing the whole queue
	release()
}

func TestStuckReadsAreBoundedAndHoldUpNoWrite(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, 10))
	_, release := hold(t, fs, "read", segmentsDir)
	const reads = readerCount + maxQueuedReads + 1
	results := make(chan error, reads)
	get := &storepb.Get{Format: wireFormat, Name: encodeName(nameOf(0)), Length: 10}
	for range reads {
		r.net.Go(r.to, transport.Calls, kindGet, get, timeout, func(_ []byte, err error) { results <- err })
	}
	wantCode(t, <-results, errs.Overloaded)
	must(t, r.put(1, small))
	if open := fs.openFiles.Load(); open > readerCount+10 {
		t.Fatalf("%d files are open", open)
	}
	release()
}

func TestSmallShardsPassLargeOnesThatWaitForTheDisk(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(100, 10))
	_, release := hold(t, fs, "writeBack", tempDir)
	var results []<-chan error
	for serial := range 3 {
		results = append(results, r.start(serial, content(serial, large)))
	}
	eventually(t, "one has the turn, and the others wait", func() bool { return r.store.pacing.waiters() == 2 })
	must(t, r.put(101, small))
	release()
	for _, result := range results {
		must(t, <-result)
	}
}

func TestABodyThatIsCutShortOrCorruptStoresNothing(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := newRig(t, newFaultFS())
		data := content(1, size)
		sums := seedOf(nameOf(1)).sums(data)
		flipped := slices.Clone(data)
		flipped[size-1] ^= 1
		for what, body := range map[string][2][]byte{
			"cut short":       {sums, data[:size-1]},
			"cut at a piece":  {sums[:sumBytes], data[:pieceBytes]},
			"empty":           {},
			"too long":        {sums, append(slices.Clone(data), 0)},
			"flipped":         {sums, flipped},
			"another shard's": {seedOf(nameOf(2)).sums(data), data},
		} {
			put := &storepb.Put{Format: wireFormat, Name: encodeName(nameOf(1)), Size: uint32(size)}
			var err error
			if size > SmallBytes {
				err = r.client.putStream(t.Context(), r.to, put, body[0], body[1])
			} else {
				put.Records = endedRecord(header{kindBytes, size, nameOf(1)}, body[0], body[1])
				_, err = r.net.Call(t.Context(), r.to, transport.Calls, kindPut, put)
			}
			if !errs.Is(err, errs.Invalid) {
				t.Fatalf("a body that is %s: %v", what, err)
			}
			wantCode(t, r.read(1, size), errs.NotFound)
			r.wantNoPartialFiles(0)
		}
		must(t, r.put(1, size))
	})
}

func TestAMessageWithARecordThatNoClientMakesStoresNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	record := func(serial, size int) []byte {
		data := content(serial, size)
		return endedRecord(header{kindBytes, size, nameOf(serial)}, seedOf(nameOf(serial)).sums(data), data)
	}
	first := record(1, small)
	putAfterFirst := func(second []byte) error {
		put := &storepb.Put{Format: wireFormat, Name: encodeName(nameOf(1)), Records: slices.Concat(first[:len(first)-endBytes], second)}
		_, err := r.net.Call(t.Context(), r.to, transport.Calls, kindPut, put)
		return err
	}
	for what, second := range map[string][]byte{
		"too large for a call": record(2, SmallBytes+1),
		"announced as 2 GiB":   endedRecord(header{kindBytes, 1<<31 - 1, nameOf(2)}, []byte{1}, nil),
		"said to be a file":    endedRecord(header{kindFile, small, nameOf(2)}, nil, nil),
		"missing, with no end": nil,
	} {
		if err := putAfterFirst(second); !errs.Is(err, errs.Invalid) {
			t.Fatalf("a record that is %s: %v", what, err)
		}
		wantCode(t, r.read(1, small), errs.NotFound)
	}
	must(t, putAfterFirst(record(2, small)))
	r.readAll([]int{1, 2}, small)
}

func (r *rig) wantNoPartialFiles(largeShards int) {
	r.t.Helper()
	eventually(r.t, "only the ballast is temporary", func() bool { return len(r.list(tempDir)) == 1 })
	if files := r.list(largeDir); len(files) != largeShards {
		r.t.Fatalf("want %d large shards, and found %v", largeShards, files)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	name := encodeName(nameOf(1))
	for _, m := range []transport.Message{
		transport.Raw{0xff}, &storepb.Get{Format: wireFormat + 1, Name: name}, &storepb.Get{Format: wireFormat, Name: name[1:]},
		&storepb.Put{Format: wireFormat, Name: name, Size: 1 << 31, Records: []byte{1}},
	} {
		for _, kind := range []transport.Kind{kindPut, kindGet} {
			_, err := r.net.Call(t.Context(), r.to, transport.Calls, kind, m)
			wantCode(t, err, errs.Invalid)
		}
		for _, kind := range []transport.Kind{kindPutStream, kindGetStream} {
			_, err := r.net.Stream(t.Context(), r.to, kind, m, nil)
			wantCode(t, err, errs.Invalid)
		}
	}
}

func TestCancellingALargePutEndsItAndLeavesNothing(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	reached, release := hold(t, fs, "write", tempDir)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	data := make([]byte, block.MaxBytes) // more than the sockets hold
	r.client.Start(ctx, r.to, nameOf(1), data, timeout, func(err error) { done <- err })
	<-reached
	cancel()
	if <-done == nil {
		t.Fatal("a cancelled put got a receipt")
	}
	data[0] = 1 // the race detector objects if it is still being read
	release()
	r.wantNoPartialFiles(0)
}

func TestAClosedStoreHoldsNoFileAndNeverSaysNotFound(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	for serial, size := range []int{small, SmallBytes, large} {
		must(t, r.put(serial, size))
		must(t, r.read(serial, size))
	}
	body, sender := io.Pipe()
	stalled := make(chan error, 1)
	go func() {
		stalled <- r.store.putLarge(t.Context(), nameOf(8), SmallBytes+1, asClient, body)
		_, _ = io.Copy(io.Discard, body) // It may refuse before it has read everything.
	}()
	data := content(8, SmallBytes+1)
	_, err := sender.Write(seedOf(nameOf(8)).sums(data))
	must(t, err)

	must(t, r.store.Close())
	_, err = sender.Write(data)
	must(t, err)
	must(t, sender.Close())
	wantCode(t, <-stalled, errs.Unavailable)
	for _, size := range []int{small, large} {
		wantCode(t, r.read(9, size), errs.Unavailable)
		wantCode(t, r.put(9, size), errs.Unavailable)
	}
	eventually(t, "all files are closed", func() bool { return fs.openFiles.Load() == 0 })
}

func TestADirectoryServesOneStoreAtATime(t *testing.T) {
	t.Parallel()
	r := newRig(t, newFaultFS())
	if _, err := Open(r.config); err == nil {
		t.Fatal("a second store opened the same directory")
	}
	must(t, r.put(1, small))
}

func TestAShardBeyondTheEndOfItsSegmentIsLacking(t *testing.T) {
	r := newRig(t, newFaultFS())
	must(t, errors.Join(r.put(1, small), r.put(2, small)))
	path, _, data := r.locate(2)
	must(t, r.store.index.flushAndForget())
	must(t, r.store.Close())
	r.edit(path, func(b []byte) []byte { return b[:data] })
	r = openRig(t, r.config)
	for serial, want := range map[int]bool{1: false, 2: true} {
		if lacking, err := r.lacks(nameOf(serial)); err != nil || lacking != want {
			t.Errorf("shard %d is lacking: %v, %v", serial, lacking, err)
		}
	}
}
