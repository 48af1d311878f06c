package node_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

func TestANodeStartsThoughItsRecordOfFormatsCanNeitherBeReadNorReplaced(t *testing.T) {
	s := newSalvaging(t, "abc", 3)
	s.lose(s.nodes[2])
	config := s.nodes[2].Config
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "/node/formats" || op.Kind == errorfs.OpRename && op.Path == "/node/formats.new" {
			return syscall.EIO
		}
		return nil
	}))
	s.expectFile(s.client(s.start(config)))
	identity, err := membership.LoadIdentity(config.FS, config.Dir)
	if must(t, err); identity.Level != level.Newest {
		t.Errorf("its identity has level %d, and shuts no earlier build out", identity.Level)
	}
}
