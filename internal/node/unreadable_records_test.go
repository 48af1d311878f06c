package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// unreadableFile fails every read of one file, until another takes its name.
type unreadableFile struct {
	path     string
	replaced atomic.Bool
}

func (f *unreadableFile) String() string { return "a bad sector in " + f.path }

func (f *unreadableFile) MaybeError(op errorfs.Op) error {
	if op.Kind == errorfs.OpRename && op.Path == f.path+".new" {
		f.replaced.Store(true)
	}
	if op.Kind == errorfs.OpFileRead && op.Path == f.path && !f.replaced.Load() {
		return syscall.EIO
	}
	return nil
}

func TestABadSectorInARecordThatCanBeWrittenAnewCostsNoNode(t *testing.T) {
	for _, name := range []string{"formats", "identity", "identity.spare"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			p := s.foundAlone()[0]
			must(t, p.stop())
			config, bad := p.Config, &unreadableFile{path: "/node/" + name}
			config.FS = errorfs.Wrap(config.FS, bad)
			s.awaitSettled([]*process{s.start(config)})
			if !bad.replaced.Load() {
				t.Error("it was not written anew")
			}
		})
	}
}
