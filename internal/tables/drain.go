package tables

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A commit, an import or an excise may wait inside Pebble for a flush, and nothing but that flush can wake it. So
// tables that have failed let their flushes seem to succeed: the table goes to memory, and the manifest's record
// nowhere. The disk stays as it was at the failure, and every call reports the failure, so nothing of this is believed.
// No commit begins after a failure, which bounds that memory by the memtables.
const (
	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
	// maxSublevels is how deep level 0 may be before a flush waits for compactions.
	maxSublevels = 40
)

var errClosedFull = errors.New("they are being closed on a full disk")

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// draining holds while Pebble opens too, since that waits for a flush. Open then reports the failure.
func (d *disk) draining() bool { return d.failure() != nil }

// awaitCompactions stands in for Pebble's own limit on level 0. Only a compaction ends a wait for that, and one
// that has met damage never succeeds.
func (d *disk) awaitCompactions() {
	for d.opened.Load() && !d.closing.Load() && d.failure() == nil && d.sublevels() >= maxSublevels {
		time.Sleep(retryPause)
	}
}

// settle runs a write or a sync of the manifest or the folder. Pebble cannot flush again once it has seen one fail.
func (f *file) settle(verb string, step func() error) error {
	d := f.disk
	if !d.draining() {
		if err := step(); err != nil {
			d.fail(fmt.Errorf("%s %s: %w", verb, f.name, err))
		}
	}
	return nil
}
