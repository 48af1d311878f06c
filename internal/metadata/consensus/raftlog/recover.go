package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Exists reports whether the directory holds a log.
func Exists(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }), err
}

// recover rebuilds the index from the files, and leaves the tail ready for writing.
func (l *Log) recover() error {
	numbers, err := l.openDir()
	if err != nil {
		return err
	}
	if len(numbers) == 0 && l.config.Reached.Segment > 0 {
		return fmt.Errorf("%w: every segment is missing", ErrDamaged)
	}
	if len(numbers) == 0 {
		l.tail.floor = 1
		if _, err := l.makeSpare(); err != nil {
			return err
		}
		return l.beginSegment(1, 0)
	}
	var last replayed
	for i, number := range numbers {
		previous := last
		if last, err = l.replay(number, previous.data); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
		l.current().end = last.end
		if i > 0 && (number != numbers[i-1]+1 || last.previousBytes != previous.end) {
			return fmt.Errorf("%w: what came just before segment %d is missing", ErrDamaged, number)
		}
	}
	if last.sealed || numbers[0] > l.tail.floor {
		return fmt.Errorf("%w: a segment is missing", ErrDamaged)
	}
	if end := (Position{Segment: l.current().number, Bytes: last.end}); end.before(l.config.Reached) {
		return fmt.Errorf("%w: it ends at %v, and had reached %v", ErrDamaged, end, l.config.Reached)
	}
	for id, g := range l.groups {
		g.gather()
		if err := g.check(); err != nil {
			return fmt.Errorf("group %x: %w", id, err)
		}
	}
	return l.dropTornTail(last)
}

// openDir returns the numbers of the segments in order, and takes stock of the spares.
func (l *Log) openDir() (numbers []uint64, err error) {
	fs, dir := l.config.FS, l.config.Dir
	if err = fs.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	parent, err := fs.OpenDir(fs.PathDir(dir))
	if err != nil {
		return nil, err
	}
	if err = errors.Join(parent.Sync(), parent.Close()); err != nil {
		return nil, err
	}
	if l.dir, err = fs.OpenDir(dir); err != nil {
		return nil, err
	}
	l.recycleDir, err = fs.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if digits, ok := strings.CutSuffix(name, segmentSuffix); ok {
			number, err := strconv.ParseUint(digits, 16, 64)
			if err != nil {
				return nil, fmt.Errorf("%s is no segment: %w", name, err)
			}
			numbers = append(numbers, number)
		} else if strings.HasSuffix(name, spareSuffix) {
			if err := l.adoptSpare(fs.PathJoin(dir, name)); err != nil {
				return nil, err
			}
		}
	}
	// A process that was killed may have renamed files that a power loss would still name back.
	return numbers, l.dir.Sync()
}

func (l *Log) adoptSpare(path string) error {
	if info, err := l.config.FS.Stat(path); err != nil || info.Size() != l.config.SegmentBytes {
		return l.config.FS.Remove(path)
	}
	l.spares.add(path)
	return nil
}

// replayed is what reading one segment found.
type replayed struct {
	data          []byte
	end           int64 // of the last whole frame, not counting a seal
	synced        int64 // how much that frame knew to be durable
	previousBytes int64
	sealed        bool
}

func (l *Log) replay(number uint64, buffer []byte) (r replayed, err error) {
	s := &segment{number: number}
	if r.data, err = l.load(s, buffer); err != nil {
		return r, err
	}
	h, body, ok := parseFrame(r.data)
	if ok && h.format != frameFormat {
		return r, fmt.Errorf("format %d is unknown", h.format)
	}
	var header consensuspb.SegmentHeader
	if !ok || h.kind != frameOpen || header.UnmarshalVT(body) != nil || header.Number != number || header.SizeBytes > s.bytes {
		return r, fmt.Errorf("%w: its header or its size is wrong", ErrDamaged)
	}
	s.salt, r.previousBytes = h.salt, header.PreviousBytes
	for ; ok && h.salt == s.salt; h, body, ok = parseFrame(r.data[r.end:]) {
		switch {
		case h.format != frameFormat:
			return r, fmt.Errorf("format %d is unknown", h.format)
		case h.kind == frameSeal:
			r.sealed = true
			return r, nil
		case h.kind == frameRecords:
			if err := l.index(number, r.end+frameHeaderBytes, body); err != nil {
				return r, err
			}
		}
		l.tail.floor, r.synced = h.floor, min(h.synced, r.end)
		r.end += frameHeaderBytes + h.bodyBytes
	}
	return r, nil
}

// load opens a segment's file, adds it to the log, and reads it whole.
func (l *Log) load(s *segment, buffer []byte) (data []byte, err error) {
	if s.file, err = l.config.FS.OpenReadWrite(l.segmentPath(s.number), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	l.segments = append(l.segments, s)
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	s.bytes = info.Size()
	l.bytes.Add(s.bytes)
	data = slices.Grow(buffer[:0], int(s.bytes))[:s.bytes]
	_, err = io.ReadFull(io.NewSectionReader(s.file, 0, s.bytes), data)
	return data, err
}

// dropTornTail judges what lies beyond the last whole frame. A power loss can keep any of the unsynced
// pages, so a later frame proves nothing, unless it says that the broken one had been synced.
func (l *Log) dropTornTail(r replayed) error {
	s := l.current()
	staleEnd := r.end
	for at := r.end; ; at++ {
		skip := bytes.Index(r.data[at:], s.salt[:])
		if skip < 0 {
			break
		}
		at += int64(skip)
		if h, ok := parseHeader(r.data[at:]); ok && h.synced > r.end {
			return fmt.Errorf("%w: segment %d at byte %d", ErrDamaged, s.number, r.end)
		}
		staleEnd = at + saltBytes
	}
	// A stale frame must not come to life when a new one happens to end where it begins.
	if err := writeZeros(s.file, r.end, staleEnd); err != nil {
		return err
	}
	// What the last process wrote may be only in memory yet, and from here on it counts as durable. A sync alone would
	// not make it so: one that has failed leaves the pages readable and marks them clean.
	if _, err := s.file.WriteAt(r.data[r.synced:r.end], r.synced); err != nil {
		return err
	}
	l.tail.end = r.end
	if err := l.sync(); err != nil {
		return err
	}
	l.tail.unmarked = r.end+2*frameHeaderBytes <= s.bytes
	return nil
}
