package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// replay adds to the index what the log holds past its checkpoint, and returns the newest segment.
func replay(d *disk, x *index, found func(block.ShardName)) (segmentID, error) {
	ids, err := openAccounts(d, x)
	if err != nil {
		return 0, err
	}
	end := x.checkpoint
	reached := func() checkpoint { return end }
	var data []byte
	skipped, err := d.listSegmentsWith(skippedSuffix)
	if err != nil {
		return 0, err
	}
	for _, id := range ids {
		from, unseen := x.checkpoint.unseenFrom(id)
		// One that no row points to would be erased unread. But its rows may have been dropped while it was rotten, or away.
		if slices.Contains(skipped, id) || d.accounts.liveBytes(id) == 0 {
			from.offset = 0
		} else if !unseen {
			continue
		}
		// An earlier start has done without this one, so its damage must not stop a later one, however that grows.
		if data, err = d.readSegment(from, data); unreadable(err) && (!unseen || slices.Contains(skipped, id)) {
			d.accounts.change(id, func(a *account) { a.unread = true })
			err = errUnopened
		}
		if errors.Is(err, errUnopened) {
			if unseen {
				end.pass(from)
			}
			if err := d.skip(id); err != nil {
				return 0, err
			}
			continue
		} else if err != nil {
			return 0, err
		}
		// The mark comes before the checkpoint can pass the records that were not read.
		if d.accounts.account(id).unread {
			if err := d.skip(id); err != nil {
				return 0, err
			}
		}
		entries, clean, err := scan(data, from)
		if err != nil {
			return 0, err
		}
		if !clean {
			d.log.Warn("a segment has torn or damaged records", "path", d.segmentPath(id))
			d.faults.noteLoss()
		}
		// A process that was killed leaves records that can be read and are not synced, and the originals of
		// those that are copies must not be removed on their strength.
		if err := d.syncSegment(id); err != nil {
			return 0, err
		}
		for _, e := range entries {
			found(e.name)
		}
		apply := func(e *edit, next entry) error { return d.applyReplayed(e, next, data[next.at.offset-from.offset:]) }
		if unseen {
			end.pass(position{id, from.offset + uint32(len(data))})
		}
		// Once the disk has failed the index cannot flush, and adding more would end in a wait for ever.
		if err := errors.Join(x.add(entries, reached, apply), d.failure()); err != nil {
			return 0, err
		}
	}
	if err := adoptLarge(d, x, reached); err != nil {
		return 0, err
	}
	return end[0].segment, d.forgetSkipped(skipped, ids)
}

// unseenFrom reports whether a segment may have records that the index has not seen, and where they would begin.
func (c checkpoint) unseenFrom(id segmentID) (position, bool) {
	for _, at := range c {
		if at.segment == id {
			return at, true
		}
	}
	return position{segment: id}, id > c[0].segment
}

// pass takes in a segment that has been read to its end.
func (c *checkpoint) pass(end position) {
	i := slices.IndexFunc(c[:], func(at position) bool { return at.segment == end.segment })
	c[max(i, 0)] = end
}

// openAccounts gives each segment its account, and returns those that have files, oldest first.
func openAccounts(d *disk, x *index) ([]segmentID, error) {
	err := x.scan(liveKeys, nil, func(key, row []byte) (bool, error) {
		if len(row) != liveRowBytes || row[0] != rowFormat {
			return false, fmt.Errorf("a row has an unknown format: %x", row)
		}
		d.accounts.change(segmentID(binary.BigEndian.Uint64(key[len(liveKeys):])), func(a *account) {
			a.liveBytes, a.missing = int64(binary.LittleEndian.Uint64(row[1:])), true
		})
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	ids, err := d.listSegments()
	if err != nil {
		return nil, err
	}
	var present []segmentID
	for _, id := range ids {
		info, err := d.fs.Stat(d.segmentPath(id))
		if errors.Is(err, fs.ErrNotExist) {
			d.log.Warn("a segment's file is corrupt, and its shards count as lost; only fsck frees its room", "error", err)
			d.faults.noteLoss()
			continue
		}
		if present = append(present, id); errors.Is(err, syscall.EIO) {
			d.leaveUnread(id, err)
			continue
		} else if err != nil {
			return nil, err
		}
		d.accounts.change(id, func(a *account) { a.fileBytes, a.missing = info.Size(), false })
	}
	return present, nil
}

func (d *disk) syncSegment(id segmentID) error {
	file, err := d.fs.Open(d.segmentPath(id))
	if err != nil {
		return err
	}
	return errors.Join(d.sync(file.SyncData), file.Close())
}

// applyReplayed points a row to a record that replay has found, unless it is a copy and the original is as good.
// The original is known to be synced, while the copy may be torn, or be the write at which the disk failed.
func (d *disk) applyReplayed(e *edit, next entry, record []byte) error {
	before, found, err := e.find(next.name)
	if err != nil {
		return err
	}
	if found && before.kind == kindBytes && next.kind == kindBytes && !d.accounts.account(before.at.segment).missing {
		if next.unsound {
			return nil
		}
		if same, err := d.holdsSame(before, record[headerBytes:next.recordBytes()]); same || transient(err) {
			return err
		}
		if err := d.writeAgain(next.at, record[:next.recordBytes()]); errs.OutOfFiles(err) {
			return err
		} else if err != nil {
			d.log.Warn("a shard's copy may not be on the disk, and is not used", "shard", next.name, "error", err)
			d.faults.note(next.name)
			return nil
		}
	}
	if next.unsound {
		d.faults.note(next.name)
	}
	after := next.place()
	after.trashed = before.trashed
	e.replace(next.name, before, after)
	return nil
}

// writeAgain puts on the disk a record that may be in the page cache alone. Linux keeps a page whose writing has failed as clean,
// and reports that only once, so a sync by itself proves nothing.
func (d *disk) writeAgain(at position, record []byte) error {
	file, err := d.fs.OpenReadWrite(d.segmentPath(at.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(slices.Clone(record), int64(at.offset)); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// holdsSame reports whether the record at p can be read, and has that body.
func (d *disk) holdsSame(p place, body []byte) (bool, error) {
	file, err := d.fs.Open(d.segmentPath(p.at.segment))
	if err != nil {
		return false, err
	}
	sh := shard{file: file, offset: int64(p.at.offset), disk: d}
	defer sh.close()
	held := make([]byte, p.recordBytes()-headerBytes)
	err = sh.read(held, headerBytes)
	return err == nil && bytes.Equal(held, body), err
}

// adoptLarge puts back into the index the large shards whose records the log has lost, which it may do without a trace.
// It takes the damaged ones too, since a file with no row is never scrubbed, reported or erased.
func adoptLarge(d *disk, x *index, end func() checkpoint) error {
	files, err := d.fs.List(d.path(largeDir))
	if err != nil {
		return err
	}
	f := x.finder()
	defer f.close()
	slices.Sort(files) // nearly the order of the index
	var adopted []entry
	for _, file := range files {
		name, ok := nameOfLarge(file)
		if !ok {
			continue
		}
		if _, found, err := f.find(name); err != nil {
			return err
		} else if found {
			continue
		}
		if size, err := d.sizeOfLarge(name); err == nil {
			adopted = append(adopted, entry{header: header{kindFile, size, name}})
		} else {
			d.faults.note(name) // A guess in its row would outlast an error that passes. The next start tries again.
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	if err := x.add(adopted, end, applyWritten); err != nil {
		return err
	}
	_, err = x.flush() // the damage that led here may be tidied away before the next start
	return err
}

// nameOfLarge is the inverse of ShardName.String. fmt.Sscanf would take over half of a full store's start.
func nameOfLarge(file string) (name block.ShardName, ok bool) {
	for _, number := range [...]*uint64{&name.Namespace, &name.Lease, &name.Writer, &name.Serial} {
		var digits string
		var err error
		digits, file, _ = strings.Cut(file, "-")
		if *number, err = strconv.ParseUint(digits, 16, 64); err != nil {
			return name, false
		}
	}
	return name, file == ""
}

// sizeOfLarge goes by the file's header, or else by its length. A wrong size fails the shard's sums, and so has it repaired.
func (d *disk) sizeOfLarge(name block.ShardName) (int, error) {
	if sh, err := d.openLarge(name, unknownSize); err == nil {
		defer sh.close()
		return sh.size, nil
	}
	info, err := d.fs.Stat(d.largePath(name))
	if err != nil {
		return 0, err
	}
	body := int(max(0, min(info.Size(), 2*block.MaxBytes)-headerBytes))
	pieces := (body + pieceBytes + sumBytes - 1) / (pieceBytes + sumBytes)
	return max(0, body-pieces*sumBytes), nil
}

// readSegment reads from a position to the end of its segment, into buffer if that is large enough.
func (d *disk) readSegment(from position, buffer []byte) (data []byte, err error) {
	if d.accounts.account(from.segment).unread {
		return buffer, errUnopened
	}
	file, err := d.fs.Open(d.segmentPath(from.segment))
	if errors.Is(err, syscall.EIO) {
		d.leaveUnread(from.segment, err)
		return buffer, errUnopened
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	length := int(max(0, min(info.Size(), maxSegmentBytes)-int64(from.offset)))
	data = slices.Grow(buffer[:0], length)[:length]
	_, err = io.ReadFull(io.NewSectionReader(file, int64(from.offset), int64(length)), data)
	if unreadable(err) {
		d.log.Warn("a part of a segment cannot be read", "path", d.segmentPath(from.segment), "error", err)
		d.faults.noteLoss()
		var whole bool
		whole, err = readAround(file, data, int64(from.offset))
		d.accounts.change(from.segment, func(a *account) { a.unread = !whole })
	}
	return data, err
}

// scan finds the records in data, which lies at `from`, and reports whether it is sound records and then their end.
//
// Whatever follows the last sound record is taken for a torn write, and dropped. Before it, a record with
// damaged bytes is kept, since its other pieces can still be read, and one with a damaged header is passed by.
func scan(data []byte, from position) (entries []entry, clean bool, err error) {
	kept, cleanRecords, cleanBytes := 0, 0, 0
	for offset := 0; offset < len(data); {
		skip := bytes.Index(data[offset:], []byte(recordMagic))
		if skip < 0 {
			break
		}
		offset += skip
		at := position{from.segment, from.offset + uint32(offset)}
		if !hasHeader(data[offset:], at) {
			offset++
			continue
		}
		h, understood := parseHeader(data[offset:])
		if !understood {
			return nil, false, fmt.Errorf("segment %x has a record of an unknown format at %d", at.segment, at.offset)
		}
		whole := soundRecord(h, data[offset:])
		entries = append(entries, entry{header: h, at: at, unsound: !whole})
		if whole {
			kept = len(entries)
			if offset == cleanBytes {
				cleanRecords, cleanBytes = cleanRecords+1, cleanBytes+h.recordBytes()
			}
		}
		offset += h.recordBytes()
	}
	end := data[cleanBytes:min(len(data), cleanBytes+endBytes)]
	return entries[:kept], cleanRecords == len(entries) && bytes.Count(end, []byte{0}) == len(end), nil
}

func soundRecord(h header, record []byte) bool {
	return len(record) >= h.recordBytes() && soundBody(h, record[headerBytes:h.recordBytes()])
}

func soundBody(h header, body []byte) bool {
	return h.kind == kindFile || sound(h.name, body[:sumsBytes(h.size)], body[sumsBytes(h.size):])
}
