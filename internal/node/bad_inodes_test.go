package node_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/node"
)

// startsDespite reports whether a member of three starts again and again while some names, and all below them, give an error.
func startsDespite(t *testing.T, errno syscall.Errno, names ...string) bool {
	s, dir := newSite(t), t.TempDir()
	var failing atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for _, name := range names {
			if failing.Load() && strings.HasPrefix(op.Path+"/", filepath.Join(dir, name)+"/") {
				return errno
			}
		}
		return nil
	}))
	s.adjustFounded = func(c *node.Config) {
		if c.Name == "n3" {
			c.FS, c.Dir = node.WithStandIns(disk, dir), dir
		}
	}
	p := s.found("abc")[2]
	for range 2 {
		must(t, p.stop())
		failing.Store(true)
		config, ended := p.Config, false
		config.FS = node.WithStandIns(disk, dir)
		p = s.start(config)
		s.await("it serves or ends", func() bool {
			select {
			case <-p.ended:
				ended = true
			default:
			}
			status, _, _ := s.tryRequest("GET", p, "/readyz")
			return ended || status == 200
		})
		if ended {
			t.Log(p.err)
			return false
		}
	}
	return true
}

func TestANodeStartsThoughItsLocksItsLedgerAndItsIndexGiveErrorsOfTheDisk(t *testing.T) {
	if !startsDespite(t, syscall.EIO, "lock", "ledger", "store/lock", "store/segments/MADE", "store/index/MANIFEST-000001", "meta/tables/LOCK") {
		t.Fatal("it does not")
	}
}

func TestANodeStartsThoughTheFolderOfItsStoresSegmentsHasRotted(t *testing.T) {
	if !startsDespite(t, syscall.EBADMSG, "store/segments") {
		t.Fatal("it does not")
	}
}

func TestANodeStartsThoughTheFoldersOfItsStoresSegmentsAndIndexHaveBothRotted(t *testing.T) {
	if !startsDespite(t, syscall.EBADMSG, "store/segments", "store/index") {
		t.Fatal("it does not")
	}
}

func TestANodeStartsThoughTheFolderOfItsTablesHasRotted(t *testing.T) {
	if !startsDespite(t, syscall.EBADMSG, "meta/tables") {
		t.Fatal("it does not")
	}
}

// runWithBadFolder starts a node on which a folder, and all below it, gives an error until fsck is called.
func (o *outage) runWithBadFolder(disk node.Config, folder string, errno syscall.Errno) (fsck func()) {
	var mended atomic.Bool
	disk.ReadTimeout = time.Second
	disk.FS = errorfs.Wrap(disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !mended.Load() && strings.HasPrefix(op.Path+"/", "/node/"+folder+"/") {
			return errno
		}
		return nil
	}))
	o.run(disk)
	return func() { mended.Store(true) }
}

// commitWithout stops a node once n3 is sound and can take its place.
func (o *outage) commitWithout(name string) {
	c := o.client(o.nodes["n3"])
	o.await("it may be stopped", func() bool {
		if status, err := c.Status(o.t.Context()); err != nil || status.Health != "ok" {
			return false
		}
		verdict, err := c.OkToStop(o.t.Context(), name)
		return err == nil && !strings.Contains(fmt.Sprint(verdict.Reasons), "group")
	})
	o.end(false, name)
	o.commit("n3")
}

func TestABadFolderOfReplicasCostsNoOtherRoleAndTheyAreBackAfterAnFsck(t *testing.T) {
	for folder, errno := range map[string]syscall.Errno{"meta": syscall.EBADMSG, "meta/log": syscall.EIO, "meta/tables": syscall.EBADMSG} {
		t.Run(folder, func(t *testing.T) {
			o := newOutage(t, "abc")
			disk := o.end(false, "n3")[0]
			fsck := o.runWithBadFolder(disk, folder, errno)
			o.commit("n3")
			o.awaitProblem("n1", "META_DISK_FAILED")
			// This restart can end only once the node has given up waiting for its folder.
			o.run(o.end(false, "n2")...)
			o.commit("n3")
			if isSetAside(disk) {
				t.Error("it has begun to set aside what cannot be renamed")
			}
			fsck()
			o.commitWithout("n1")
		})
	}
}

func TestABadFolderOfShardsCostsNoOtherRoleAndTheyAreBackAfterAnFsck(t *testing.T) {
	for folder, errno := range map[string]syscall.Errno{"store": syscall.EBADMSG, "store/segments": syscall.EIO} {
		t.Run(folder, func(t *testing.T) {
			o := newOutage(t, "abc")
			fsck := o.runWithBadFolder(o.end(false, "n3")[0], folder, errno)
			o.awaitProblem("n3", "STORE_DISK_FAILED")
			o.commit("n3")
			fsck()
			o.commitWithout("n1")
		})
	}
}
