package node_test

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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

func TestANodeStartsThoughTheFolderOfItsTablesHasRotted(t *testing.T) {
	knownbug.Expect(t, "rotten-folder-stops-a-start", !startsDespite(t, syscall.EBADMSG, "meta/tables"), "its store and gateway stay down too")
}
