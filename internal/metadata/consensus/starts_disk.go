package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A host helps no start that it has not saved, and a cluster on full disks must be able to restart. So the starts are kept
// in two files beside Dir that have their room in advance. These are overwritten in turn, so a torn write spares the last record.
// A record is CRC 4 | length of Starts 4 | number 8 | Starts.
const (
	// Earlier builds kept Starts | CRC 4 in one file with just this suffix. It is still read.
	startsSuffix      = ".starts"
	startsHeaderBytes = 16
	// startsRoomBytes hold about 3,000 peers.
	startsRoomBytes = 64 << 10
	maxStartsBytes  = 32 * maxStarts
)

var errStartsChecksum = errors.New("it fails its checksum")

func (c *Config) startsPath(number uint64) string {
	return fmt.Sprint(c.Dir, startsSuffix, "-", number%2)
}

// loadStarts does without a file that cannot be read. The peers tell a host what it has forgotten.
func (h *Host) loadStarts() {
	c, s, own := h.config, &h.starts, uint64(0)
	for _, path := range []string{c.Dir + startsSuffix, c.startsPath(0), c.startsPath(1)} {
		saved, number, err := readStarts(c, path)
		switch {
		case !errors.Is(err, syscall.EIO):
		case h.integrity.unreadable != "":
			s.unread = true // The error may pass with that of the log.
		default:
			_ = c.FS.Remove(path) // A bad sector could not be overwritten in part. If this fails, so may a save.
		}
		if ignoreMissing(err) != nil {
			s.unsure = true
			c.Log.Warn("a record of the nodes' starts cannot be read", "path", path, "error", err)
		} else if err == nil {
			h.learnStarts(saved.Peers)
			own, s.saves = max(own, saved.Own), max(s.saves, number)
		}
	}
	s.saved = maps.Clone(s.latest)
	// This also syncs what a process that was killed has left in memory.
	err := errors.Join(writeStarts(c.FS, c.startsPath(0), nil), writeStarts(c.FS, c.startsPath(1), nil), syncDir(c.FS, c.FS.PathDir(c.Dir)))
	s.reserved = err == nil
	s.unsaved.Store(false)
	if s.own.Store(max(own, firstStart)); c.Recovering {
		s.own.Store(startAfter(own))
		s.change()
	}
}

func readStarts(c Config, path string) (saved *consensuspb.Starts, number uint64, err error) {
	f, err := c.FS.Open(path)
	if err != nil {
		return nil, 0, err
	}
	b, err := io.ReadAll(io.LimitReader(f, maxStartsBytes))
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, 0, err
	}
	saved = &consensuspb.Starts{}
	if path == c.Dir+startsSuffix {
		end := len(b) - 4
		if end < 1 || binary.LittleEndian.Uint32(b[end:]) != checksum(b[:end]) {
			return nil, 0, errStartsChecksum
		}
		return saved, 0, saved.UnmarshalVT(b[:end])
	}
	if len(b) < startsHeaderBytes || [startsHeaderBytes]byte(b) == [startsHeaderBytes]byte{} {
		return saved, 0, nil // It is only room.
	}
	end := startsHeaderBytes + int64(binary.LittleEndian.Uint32(b[4:]))
	if end > int64(len(b)) || binary.LittleEndian.Uint32(b) != checksum(b[4:end]) {
		return nil, 0, errStartsChecksum
	}
	return saved, binary.LittleEndian.Uint64(b[8:]), saved.UnmarshalVT(b[startsHeaderBytes:end])
}

// saveStarts writes the starts if they have changed, and has the loop hear the batches that were held for that.
func (h *Host) saveStarts() {
	c, s := &h.config, &h.starts
	s.saving.Lock()
	defer s.saving.Unlock()
	if s.unread || !s.unsaved.Swap(false) {
		return
	}
	saved := &consensuspb.Starts{Own: s.own.Load()}
	s.mu.Lock()
	latest := maps.Clone(s.latest)
	s.mu.Unlock()
	for peer, start := range latest {
		saved.Peers = append(saved.Peers, &consensuspb.Start{Node: peer.Node, Incarnation: peer.Incarnation, Number: start})
	}
	err := h.writeNextStarts(saved)
	// A host that is still opening fails at the next try. Else chance would decide whether its node starts at all.
	if h.opened.Load() && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS)) {
		h.fail(err) // Else it would seem sound, and be deaf for good.
	}
	if err != nil {
		if !s.failing {
			c.Log.Warn("cannot save the nodes' starts, and does not hear those that have restarted until it can", "error", err)
		}
		s.unsaved.Store(true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing = err != nil; err == nil {
		s.saved = latest
	}
	for _, release := range s.held {
		release(err == nil)
	}
	s.held = nil
}

func (h *Host) writeNextStarts(saved *consensuspb.Starts) error {
	c, s := &h.config, &h.starts
	body, err := saved.MarshalVT()
	if err != nil {
		return err
	}
	b := binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(body)))
	b = append(binary.LittleEndian.AppendUint64(b, s.saves+1), body...)
	binary.LittleEndian.PutUint32(b, checksum(b[4:]))
	if err = writeStarts(c.FS, c.startsPath(s.saves+1), b); err == nil && !s.reserved {
		err = syncDir(c.FS, c.FS.PathDir(c.Dir))
	}
	if err == nil {
		s.saves++
	}
	return err
}

// writeStarts overwrites the file's beginning. It adds room for a record twice as long, if the disk has that.
func writeStarts(files vfs.FS, path string, record []byte) (err error) {
	f, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if has, room := info.Size(), int64(max(startsRoomBytes, 2*len(record))); has < room {
		_, _ = f.WriteAt(make([]byte, room-has), has) // The record may fit without it.
	}
	if len(record) > 0 {
		if _, err := f.WriteAt(record, 0); err != nil {
			return err
		}
	}
	return f.SyncData()
}
