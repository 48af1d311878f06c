package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// failingReads fails the reads of the files whose paths it is told to choose.
type failingReads struct {
	chosen atomic.Pointer[func(path string) bool]
	failed atomic.Int64
}

func (f *failingReads) String() string { return "reads that fail" }

func (f *failingReads) MaybeError(op errorfs.Op) error {
	if chosen := f.chosen.Load(); chosen != nil && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && (*chosen)(op.Path) {
		f.failed.Add(1)
		return syscall.EIO
	}
	return nil
}

func isSetAside(disk node.Config) bool {
	names, _ := disk.FS.List("/node/meta")
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "damaged-") })
}

// runWithBadLog starts a node whose log cannot be read until it has been set aside.
func (o *outage) runWithBadLog(disk node.Config) *failingReads {
	reads, spoiled := &failingReads{}, disk
	var gone atomic.Bool
	reads.chosen.Store(new(func(path string) bool {
		if isSetAside(disk) {
			gone.Store(true)
		}
		return strings.HasPrefix(path, "/node/meta/log/") && !gone.Load()
	}))
	spoiled.FS, spoiled.ReadTimeout = errorfs.Wrap(disk.FS, reads), time.Second
	o.run(spoiled)
	return reads
}

func (o *outage) awaitProblem(via, code string) {
	o.t.Helper()
	c := o.client(o.nodes[via])
	o.await("status says "+code, func() bool {
		status, _ := c.Status(o.t.Context())
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == code })
	})
}

func TestANodeWithABadSectorInItsLogStartsAndIsRebuilt(t *testing.T) {
	o := newOutage(t, "abc")
	disk := o.end(false, "n3")[0]
	reads := o.runWithBadLog(disk)
	o.commit("n3")
	o.await("the log is set aside", func() bool { return !(*reads.chosen.Load())("/node/meta/log/") })
	o.await("the files are deleted, since their groups are whole", func() bool { return !isSetAside(disk) })
	o.end(false, "n1")
	o.commit("n3")
}

// The root can give no leave until it does without that node.
func TestAClusterThatRestartsNeedsNoOperatorThoughOneLogHasABadSector(t *testing.T) {
	o := newOutage(t, "abc")
	disks := o.end(true, o.everyone()...)
	o.run(disks[1:]...)
	reads := o.runWithBadLog(disks[0])
	o.await("it has read again and again", func() bool { return reads.failed.Load() >= 6 })
	o.commit(o.voters[1])
	o.await("the log is set aside", func() bool { return !(*reads.chosen.Load())("/node/meta/log/") })
	o.commit(o.voters[0])
}

func TestALogThatCannotBeReadStaysWhileAGroupNeedsItAndServesWhenTheErrorPasses(t *testing.T) {
	o := newSingleVoter(t, downAfter)
	disk := o.end(false, "n1")[0]
	reads := o.runWithBadLog(disk)
	o.awaitProblem("n1", "META_DISK_FAILED")
	o.expectNoAnswer("n1")
	before := reads.failed.Load()
	o.await("it is read again", func() bool { return reads.failed.Load() > before })
	if isSetAside(disk) {
		t.Fatal("the last copy was set aside")
	}
	reads.chosen.Store(nil)
	o.commit("n1")
}

func TestANodeThatOpensItsPartsAnewOnADiskThatFailsReadsDoesNotEnd(t *testing.T) {
	o := newOutage(t, "abc")
	disk := o.end(false, "n3")[0]
	reads, spoiled := &failingReads{}, disk
	var tries atomic.Int64
	reads.chosen.Store(new(func(path string) bool {
		if !isSetAside(disk) {
			return strings.HasPrefix(path, "/node/meta/log/")
		}
		if path == "/node/identity" {
			tries.Add(1)
		}
		return true
	}))
	spoiled.FS, spoiled.ReadTimeout = errorfs.Wrap(disk.FS, reads), time.Second
	o.run(spoiled)
	o.await("it has tried again and again", func() bool {
		select {
		case <-o.nodes["n3"].ended:
			t.Fatalf("it has ended: %v", o.nodes["n3"].err)
		default:
		}
		return tries.Load() >= 3
	})
	reads.chosen.Store(nil)
	o.commit("n3")
	o.await("the files are deleted, since their groups are whole", func() bool { return !isSetAside(disk) })
}

// One disk goes back, and none is lost.
func TestAReadErrorThatPassesBesideAnUnseenRollbackLosesNoCommit(t *testing.T) {
	o := newOutage(t, "abc")
	holder, old, away := o.voters[0], o.voters[1], o.voters[2]
	behind := o.end(true, away)[0]
	o.commit(holder)
	image := o.image(old)
	o.commit(holder)
	disk := o.end(true, holder, old)[0]
	reads := &failingReads{}
	reads.chosen.Store(new(func(path string) bool { return strings.HasPrefix(path, "/node/meta/log/") }))
	disk.FS = errorfs.Wrap(disk.FS, reads)
	o.run(disk, image, behind)
	for range 4 {
		o.expectNoAnswer(away)
	}
	reads.chosen.Store(nil)
	o.commit(away)
}

func TestLogsThatCannotBeReadOnSeveralNodesAtOnceServeWhenTheErrorPasses(t *testing.T) {
	t.Parallel()
	for _, failing := range []int{2, 3} {
		t.Run(fmt.Sprint(failing), func(t *testing.T) {
			o := newOutage(t, "abcab")
			disks := o.end(true, o.voters[:failing]...)
			var all []*failingReads
			for _, disk := range disks {
				all = append(all, o.runWithBadLog(disk))
			}
			for range 3 {
				o.expectNoAnswer(o.nonVoters()[0])
			}
			if slices.ContainsFunc(disks, isSetAside) {
				t.Fatal("a log that its group needs was set aside")
			}
			for _, reads := range all {
				reads.chosen.Store(nil)
			}
			o.commit(o.voters[0])
		})
	}
}
