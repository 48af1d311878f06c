package tables

import (
	"errors"
	"fmt"
)

const scratchMemoryBytes = 64 << 20

// OpenScratch opens empty tables on the same disk, in which a group's rows can be built for an Import. The options need no Dir.
// The tables last until `discard` is called, or the next start.
func (db *DB) OpenScratch(o Options, group uint64) (scratch *DB, discard func(), err error) {
	o.Dir, o.MemoryBytes = o.FS.PathJoin(db.dir, importFolder, fmt.Sprintf("%016x", group)), scratchMemoryBytes
	if err := o.FS.RemoveAll(o.Dir); err != nil {
		return nil, nil, err
	}
	if scratch, err = Open(o); err != nil {
		return nil, nil, err
	}
	return scratch, func() {
		scratch.StopWaiting()
		if err := errors.Join(scratch.Close(), o.FS.RemoveAll(o.Dir)); err != nil {
			db.disk.log.Warn("could not remove scratch tables", "error", err)
		}
	}, nil
}
