package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	logFolder    = "log"
	tablesFolder = "tables"
	// The synced end of the log is kept in a file beside Dir, as format 1 | segment 8 | bytes 8 | CRC 4. Without it, a log
	// that has lost its last frames, or has gone back to an image while the node's counter has not, looks like one that never had more.
	endSuffix = ".end"
	endFormat = 1
	endBytes  = 21
	// noteEvery is how often that is written while the log grows, which is as often as the counter rises.
	noteEvery = time.Second
)

// openDisk creates the tables, then the log, and then a row that says that both exist.
func (h *Host) openDisk() error {
	c := h.config
	paired, err := h.openTables()
	if err != nil {
		return err
	}
	if err := h.openLog(paired); err != nil {
		return err
	}
	if !paired {
		if len(h.log.Groups()) > 0 {
			return errs.New(errs.Damaged, "%s has a Raft log, but its tables are gone", c.Dir)
		}
		rows := h.db.Batch(hostGroup)
		defer rows.Close()
		rows.Put([]byte(pairedKey), &consensuspb.Paired{})
		if err := rows.Commit(); err != nil {
			return err
		}
		if err := h.firstFlush(); err != nil {
			return err
		}
	}
	// Written now, the file needs no room at the stop. A start must succeed on a full disk.
	if err := h.writeEnd(); !errs.NoRoom(err) {
		return err
	}
	return nil
}

func (h *Host) openTables() (paired bool, err error) {
	c := h.config
	dir := c.FS.PathJoin(c.Dir, tablesFolder)
	gone := errs.New(errs.Damaged, "%s has been in use, but what its tables held is gone; is its volume mounted?", c.Dir)
	if empty, err := isEmpty(c.FS, dir); err != nil {
		return false, err
	} else if empty && c.MustExist {
		return false, gone
	}
	h.db, err = tables.Open(tables.Options{
		FS: c.FS, Dir: dir, Log: c.Log, Failed: h.fail, Damaged: h.integrity.report, ReadTimeout: readTimeout,
		Parts: c.Parts, Unordered: c.Unordered, History: c.History, Passing: c.Passing, MemoryBytes: c.MemoryBytes,
	})
	if err != nil {
		return false, err
	}
	if _, err := h.db.Groups(); err != nil {
		return false, err
	}
	rows := h.db.View(hostGroup)
	defer rows.Close()
	paired = rows.Get([]byte(pairedKey), &consensuspb.Paired{})
	if err := rows.Err(); err != nil {
		return false, tables.Blame(err)
	}
	if paired || !c.MustExist {
		return paired, nil
	}
	if hasLog, err := raftlog.Exists(c.FS, c.FS.PathJoin(c.Dir, logFolder)); err != nil || !hasLog {
		return false, errors.Join(gone, err)
	}
	return false, fmt.Errorf("%w: %w", tables.ErrDamaged, errs.New(errs.Damaged, "%s has a Raft log, but its tables have lost their rows", c.Dir))
}

// segmentBytes has a floor since a segment costs at least six syncs. With smaller ones a slow disk could not take even a few KB a second.
func segmentBytes(maxLogBytes int64) int64 {
	return min(max(maxLogBytes/segmentsPerLog, 16<<10), 64<<20)
}

func (h *Host) openLog(paired bool) (err error) {
	c := h.config
	config := raftlog.Config{
		FS: c.FS, Dir: c.FS.PathJoin(c.Dir, logFolder), SegmentBytes: segmentBytes(c.MaxLogBytes), Log: c.Log, Failed: h.fail,
		Served: func() { signal(h.inbox.wake) }, RoomTimeout: roomTimeout,
	}
	if paired {
		if empty, err := isEmpty(c.FS, config.Dir); err != nil {
			return err
		} else if empty {
			return errs.New(errs.Damaged, "%s has tables, but their Raft log is gone; is its volume mounted?", c.Dir)
		}
		config.Reached, err = h.readEnd()
		if err != nil {
			return err
		}
	}
	h.log, err = raftlog.Open(config)
	return err
}

// readEnd returns the log's beginning if the file cannot be read, as after a crash while it was written.
func (h *Host) readEnd() (end raftlog.Position, err error) {
	c, beginning := h.config, raftlog.Position{Segment: 1}
	if !c.Heal || !c.MustExist {
		return beginning, nil
	}
	f, err := c.FS.Open(c.Dir + endSuffix)
	if err != nil {
		return beginning, ignoreMissing(err)
	}
	b, err := io.ReadAll(io.LimitReader(f, endBytes))
	err = errors.Join(err, f.Close())
	if err != nil {
		return beginning, err
	}
	if len(b) < endBytes || binary.LittleEndian.Uint32(b[17:]) != checksum(b[:17]) || b[0] != endFormat {
		c.Log.Warn("the record of where the Raft log ended cannot be read", "path", c.Dir+endSuffix)
		return beginning, nil
	}
	return raftlog.Position{Segment: binary.LittleEndian.Uint64(b[1:]), Bytes: int64(binary.LittleEndian.Uint64(b[9:]))}, nil
}

// notedEnd is what the file says, or zero until this host has written it.
type notedEnd struct {
	mu sync.Mutex
	at raftlog.Position
}

// noteEnd is writeEnd if the log has grown since. What fails is tried again by the next call.
func (h *Host) noteEnd() {
	h.noted.mu.Lock()
	current := h.noted.at == h.log.Synced()
	h.noted.mu.Unlock()
	if !current {
		_ = h.writeEnd()
	}
}

func (h *Host) writeEnd() error {
	c := &h.config
	if !c.Heal {
		return nil
	}
	h.noted.mu.Lock()
	defer h.noted.mu.Unlock()
	end := h.log.Synced()
	b := binary.LittleEndian.AppendUint64([]byte{endFormat}, end.Segment)
	b = binary.LittleEndian.AppendUint64(b, uint64(end.Bytes))
	b = binary.LittleEndian.AppendUint32(b, checksum(b))
	f, err := c.FS.OpenReadWrite(c.Dir+endSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(b, 0)
	if err == nil {
		err = f.SyncData()
	}
	err = errors.Join(err, f.Close())
	if err == nil && h.noted.at == (raftlog.Position{}) {
		err = syncDir(c.FS, c.FS.PathDir(c.Dir))
	}
	if err == nil {
		h.noted.at = end
	}
	return err
}

// noteLoop keeps the files beside Dir current. What fails is tried again.
func (h *Host) noteLoop() {
	ticker := pulse.NewTicker(noteEvery)
	defer ticker.Stop()
	for ; ; h.saveStarts() {
		select {
		case <-h.ctx.Done():
			return
		case <-h.starts.changed:
		case <-ticker.C:
			h.noteEnd()
		}
	}
}

func (h *Host) closeDisk() error {
	var err error
	if h.log != nil {
		err = h.log.Close()
	}
	if h.db != nil {
		err = errors.Join(err, h.db.Close())
	}
	return err
}
