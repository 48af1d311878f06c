package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const crashShards, crashBytes = 24, 20_000

func hasOwnFile(serial int) bool { return serial%8 < 2 }

// filledRig has shards in two segments and in files of their own, which are short so that a disk is cheap to clone.
func filledRig(t *testing.T, fs *faultFS) *rig {
	r := newRig(t, fs)
	for serial := range crashShards {
		if serial == crashShards/2 {
			r = r.restart()
		}
		if name, data := nameOf(serial), content(serial, crashBytes); hasOwnFile(serial) {
			body := bytes.NewReader(append(seedOf(name).sums(data), data...))
			must(t, r.store.putLarge(t.Context(), name, crashBytes, asClient, body))
		} else {
			must(t, <-r.start(serial, data))
		}
	}
	return r
}

// moments runs work, and returns what a power loss would have left before each of its steps and at its end: at
// all of those moments, or at one that is drawn from them.
func moments(fs *faultFS, rng *rand.Rand, all bool, work func()) (disks []*faultFS) {
	var mu sync.Mutex
	count := 0
	losePower := func() {
		mu.Lock()
		defer mu.Unlock()
		if count++; !all {
			if rng.IntN(count) > 0 {
				return
			}
			disks = nil
		}
		disks = append(disks, fs.afterPowerLoss([]int{0, 50, 90, 100}[rng.IntN(4)], rng))
	}
	// A real disk may keep a removal that was never synced, which MemFS does not.
	keepRemovals := func() {
		if dir, err := fs.MemFS.OpenDir("/node/store/" + segmentsDir); err == nil {
			_, _ = dir.Sync(), dir.Close()
		}
	}
	fs.before(func(o op) error {
		if o.verb == "sync" || o.verb == "remove" || o.verb == "writeAt" {
			losePower()
		}
		if o.is("remove", segmentSuffix) {
			keepRemovals()
			losePower()
		}
		return nil
	})
	work()
	fs.before(nil)
	losePower()
	keepRemovals()
	losePower()
	mu.Lock()
	defer mu.Unlock()
	return disks
}

// wantTrueListing checks that the live shards are there, that all that is listed can be read and nothing else,
// and that every large file is listed. It returns the dead that have come back.
func (r *rig) wantTrueListing() (revived []int) {
	r.t.Helper()
	listed, largeFiles := r.listed(), 0
	for serial := range crashShards {
		err := r.read(serial, crashBytes)
		if _, there := listed[serial]; !there && notEveryThird(serial) {
			wantCode(r.t, err, errs.NotFound)
			continue
		} else if !there || err != nil {
			r.t.Fatalf("shard %d: listed %t, and read with %v", serial, there, err)
		}
		if notEveryThird(serial) {
			revived = append(revived, serial)
		}
		if hasOwnFile(serial) {
			largeFiles++
		}
	}
	if files := r.list(largeDir); len(files) != largeFiles {
		r.t.Fatalf("%d large shards are listed, of %v", largeFiles, files)
	}
	return revived
}

// recoverAndFinish starts from a disk that lost power, and collects again. It returns one moment of that.
func recoverAndFinish(t *testing.T, fs *faultFS, rng *rand.Rand) *faultFS {
	r := newRig(t, fs)
	revived := r.wantTrueListing()
	disks := moments(fs, rng, false, func() {
		r.erase(revived...)
		must(t, r.tidy())
	})
	if revived := r.wantTrueListing(); len(revived) > 0 {
		t.Fatalf("%v outlived their purge", revived)
	}
	var wantBytes int64
	for _, serial := range serialsTo(crashShards, everyThird) {
		p, _, err := r.store.lookUp(nameOf(serial))
		must(t, err)
		if p.at.segment != 0 {
			wantBytes += int64(p.recordBytes())
		}
	}
	fileBytes := diskBytes(fs, r.store.disk.path(segmentsDir))
	if u := r.store.Usage(); u.SegmentBytes != fileBytes || fileBytes-u.WasteBytes != wantBytes || u.WasteBytes > 256<<10 {
		t.Fatalf("%+v, with %d bytes of segments and %d of live records", u, fileBytes, wantBytes)
	}
	must(t, r.store.Close())
	return disks[0]
}

func TestPowerLossAtEveryStepOfPurgingAndRewritingLosesNothing(t *testing.T) {
	t.Parallel()
	// The index is flushed after none of the stages, or after one.
	for flushAfter := range 5 {
		t.Run(fmt.Sprint(flushAfter), func(t *testing.T) {
			t.Parallel()
			for i, disk := range collectThroughPowerLoss(t, flushAfter) {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					rng := rand.New(rand.NewPCG(uint64(flushAfter), uint64(i)))
					recoverAndFinish(t, recoverAndFinish(t, disk, rng), rng)
				})
			}
		})
	}
}

func collectThroughPowerLoss(t *testing.T, flushAfter int) []*faultFS {
	fs := newFaultFS()
	r := filledRig(t, fs)
	dead := serialsTo(crashShards, notEveryThird)
	disks := moments(fs, rand.New(rand.NewPCG(uint64(flushAfter), 0)), true, func() {
		for i, stage := range []func(){
			func() {},
			func() { must(t, r.store.Trash(namesOf(dead...))) },
			func() { r.erase(dead...) },
			func() { must(t, r.tidy()) },
		} {
			if stage(); i == flushAfter {
				must(t, r.store.index.flushAndForget())
			}
		}
	})
	if r.store.Usage().RewrittenBytes == 0 {
		t.Fatal("nothing was rewritten")
	}
	must(t, r.store.Close())
	return disks
}

func TestAnIndexRebuiltAfterRewritingFindsEveryLiveShard(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := filledRig(t, fs)
	r.erase(serialsTo(crashShards, notEveryThird)...)
	must(t, r.tidy())
	must(t, r.store.index.flushAndForget())
	must(t, r.store.Close())
	must(t, fs.RemoveAll(r.store.disk.path(indexDir)))
	recoverAndFinish(t, fs, rand.New(rand.NewPCG(0, 0)))
}

func TestATornCopyGivesWayToItsOriginal(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	r.putAll([]int{0}, small)
	r.putAll([]int{1}, small)
	reached, release := hold(t, fs, "remove", segmentSuffix)
	tidied := make(chan error)
	go func() { tidied <- r.tidy() }()
	<-reached
	path, _, data := r.locate(0)
	after := &rig{t: t, config: r.config}
	after.config.FS = fs.afterPowerLoss(0, nil)
	release()
	must(t, <-tidied)
	after.flip(path, data)
	openRig(t, after.config).readAll([]int{0, 1}, small)
}

func TestACopyThatAStartReliesOnIsSyncedFirst(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	must(t, r.put(0, small))
	path, _, data := r.locate(0)
	must(t, r.store.Close())
	// As a killed process leaves it: the file has its name, and its bytes are only in the cache.
	r.edit(path, func(b []byte) []byte { return b[:data+small] })
	must(t, r.store.disk.syncDir(r.store.disk.path(segmentsDir)))
	must(t, r.restart().read(0, small))
	must(t, newRig(t, fs.afterPowerLoss(0, nil)).read(0, small))
}
