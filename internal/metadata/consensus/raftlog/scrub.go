package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// Position is a place in the log. The log's end never goes back.
type Position struct {
	Segment uint64
	Bytes   int64
}

func (p Position) before(other Position) bool {
	return p.Segment < other.Segment || p.Segment == other.Segment && p.Bytes < other.Bytes
}

// Synced returns how far the log is durable. It may be called after Close.
func (l *Log) Synced() Position {
	if p := l.synced.Load(); p != nil {
		return *p
	}
	return Position{}
}

// Scrub reads every segment as a start would, and returns the number of the newest that is damaged, or 0. New
// records go to a later one. pace is called with the size of each before it is read, and may end the scrub.
//
// All else that the log knows is in memory, so retiring the segments up to that one mends it.
func (l *Log) Scrub(pace func(bytes int64) error) (damaged uint64, err error) {
	var segments []segment
	err = l.await(request{alone: func() error {
		l.current().end = l.tail.end
		for _, s := range l.segments {
			segments = append(segments, *s)
		}
		return nil
	}})
	if err != nil {
		return 0, err
	}
	var room []byte
	for _, s := range segments {
		if err := pace(s.end); err != nil {
			return 0, err
		}
		room = slices.Grow(room, int(s.end))
		err := l.scrubSegment(s, room[:s.end])
		if oldest, _ := l.Span(); err == nil || s.number < oldest {
			continue // Its file may have been used again meanwhile.
		}
		// Retiring loses nothing, so a read that fails need not be shown to be a bad sector.
		if !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
			return 0, err
		}
		l.config.Log.Error("a segment of the Raft log is damaged", "segment", s.number, "error", err)
		damaged = s.number
	}
	if damaged == 0 {
		return 0, nil
	}
	return damaged, l.await(request{alone: func() error {
		if l.tail.damagedThrough = damaged; l.current().number > damaged {
			return nil
		}
		return l.rotate()
	}})
}

// scrubSegment opens the file anew, since its name may be gone.
func (l *Log) scrubSegment(s segment, data []byte) (err error) {
	f, err := l.config.FS.Open(l.segmentPath(s.number))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() < s.bytes {
		return fmt.Errorf("%w: it has %d of its %d bytes", ErrDamaged, info.Size(), s.bytes)
	}
	if _, err := io.ReadFull(f, data); err != nil {
		return cutShort(err)
	}
	for at := int64(0); at < s.end; {
		h, _, ok := parseFrame(data[at:])
		if !ok || h.salt != s.salt {
			return fmt.Errorf("%w: at byte %d", ErrDamaged, at)
		}
		at += frameHeaderBytes + h.bodyBytes
	}
	return nil
}

// cutShort tells a file that has lost its end from a disk that cannot read.
func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: a segment was cut short", ErrDamaged)
	}
	return err
}
