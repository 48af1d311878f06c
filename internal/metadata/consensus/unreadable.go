package consensus

import (
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

// openUnreadable lets a node serve its other roles though a read error has kept its log or tables from opening. The host is
// as one whose disk has failed since: it runs no replica, and changes none of the files.
// If no read fails, the cause was a write or has passed, and is returned.
func openUnreadable(config Config, cause error) (*Host, error) {
	path := findUnreadable(config)
	if path == "" {
		return nil, cause
	}
	_, err := config.FS.Stat(config.FS.PathJoin(config.Dir, blankFolder))
	if ignoreMissing(err) != nil && path != config.Dir {
		return nil, errors.Join(cause, err)
	}
	h := newHost(config, err == nil)
	h.integrity.unreadable = path
	h.fail(cause)
	// An empty log and tables in memory stand in for them.
	memory := vfs.NewMem()
	if h.db, err = tables.Open(tables.Options{FS: memory, Dir: tablesFolder, Log: config.Log, Failed: h.fail, Parts: config.Parts}); err == nil {
		h.log, err = raftlog.Open(raftlog.Config{FS: memory, Dir: logFolder, SegmentBytes: leastMaxLogBytes / segmentsPerLog, Log: config.Log, Failed: h.fail})
	}
	if err != nil {
		return nil, errors.Join(cause, err, h.closeDisk())
	}
	h.starts.unsure = true
	h.loadStarts()
	h.saveStarts() // No loop will, and after a crash its peers would take the next start for an earlier one.
	h.loop.end()
	h.opened.Store(true)
	config.Net.Handle(kindBatch, h.receive)
	return h, nil
}

// Readable reports whether the file that made the host Soundness.Unreadable reads again. Only a new Open can make use of it.
func (h *Host) Readable() bool {
	if h.NeedsFsck() {
		return !failsToList(h.config.FS, h.integrity.unreadable)
	}
	return !failsToRead(h.config.FS, h.integrity.unreadable)
}

// NeedsFsck reports whether what made the host Soundness.Unreadable is a folder. That cannot be renamed either, and so not set aside.
func (h *Host) NeedsFsck() bool { return slices.Contains(folders(h.config), h.integrity.unreadable) }

func folders(c Config) []string {
	return []string{c.Dir, c.FS.PathJoin(c.Dir, logFolder), c.FS.PathJoin(c.Dir, tablesFolder)}
}

// Despair makes the replicas of a host that is Soundness.Unreadable count as lost. Until then they are only silent, since
// they may hold commits that no other voter has.
func (h *Host) Despair() { h.integrity.despaired.Store(true) }

func (h *Host) mayReadAgain() bool {
	in := &h.integrity
	return in.unreadable != "" && !in.despaired.Load() && !in.blank.Load()
}

// findUnreadable returns a file or a folder that a start reads and the disk cannot, or "".
func findUnreadable(c Config) string {
	paths := []string{c.Dir + endSuffix}
	for _, dir := range folders(c) {
		names, err := c.FS.List(dir) // After any other error the start fails with its own cause.
		if errs.BadInode(err) {
			return dir
		} else if dir == c.Dir {
			continue
		}
		slices.Sort(names)
		for _, name := range names {
			paths = append(paths, c.FS.PathJoin(dir, name))
		}
	}
	if i := slices.IndexFunc(paths, func(path string) bool { return failsToRead(c.FS, path) }); i >= 0 {
		return paths[i]
	}
	return ""
}

func failsToList(files vfs.FS, dir string) bool {
	_, err := files.List(dir)
	return errs.BadInode(err)
}

func failsToRead(files vfs.FS, path string) bool {
	f, err := files.Open(path)
	if err != nil {
		return errors.Is(err, syscall.EIO)
	}
	defer f.Close()
	for b, at := make([]byte, 1<<20), int64(0); err == nil; at += int64(len(b)) {
		_, err = f.ReadAt(b, at)
	}
	return errors.Is(err, syscall.EIO)
}
