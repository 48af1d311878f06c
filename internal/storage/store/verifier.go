package store

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

// verifier looks at shards for one caller. It goes by their files' names, so as to miss one that has just gone, but only once for
// shards that lie together.
type verifier struct {
	finder
	files openSegments
	// wantedBytes of the next shard are to be checked, if its glance can take them in. checkedBytes then were.
	wantedBytes, checkedBytes int
	// later are the names that it has yet to come to, end to end.
	later []byte
	// held is what it has last read, from heldAt in the log.
	held   []byte
	heldAt position
}

func (s *Store) verifier() *verifier {
	return &verifier{finder: s.index.finder(), files: openSegments{disk: s.disk}}
}

func (q *verifier) close() {
	q.finder.close()
	q.files.close()
	recycle.Put(q.held)
}

// front returns a record's first bytes, which last until the next call. The shards of a batch are read back in the order in
// which they were written, so one read serves many.
func (q *verifier) front(sh *shard, p place, bytes int) ([]byte, error) {
	if skip := int(p.at.offset) - int(q.heldAt.offset); p.at.segment != 0 && p.at.segment == q.heldAt.segment && skip > 0 && skip+bytes <= len(q.held) {
		return q.held[skip:][:bytes], nil
	}
	if p.kind == kindBytes && bytes == p.recordBytes() {
		// If that fails, each is read by itself, since the fault may be another's.
		if more := q.adjoiningBytes(position{p.at.segment, p.at.offset + uint32(bytes)}); more > 0 && q.hold(sh, bytes+more) == nil {
			q.heldAt = p.at
			return q.held[:bytes], nil
		}
	}
	err := q.hold(sh, bytes)
	return q.held, err
}

func (q *verifier) hold(sh *shard, bytes int) error {
	if cap(q.held) < bytes {
		recycle.Put(q.held)
		q.held = recycle.Get(bytes)
	}
	q.held, q.heldAt = q.held[:bytes], position{}
	return sh.read(q.held, 0)
}

// adjoiningBytes counts the later shards that follow each other from a position, and are so short that a glance reads them whole.
func (q *verifier) adjoiningBytes(from position) (bytes int) {
	for encoded := range slices.Chunk(q.later, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		p, _, _ := q.index.recent.find(name)
		if p.at != (position{from.segment, from.offset + uint32(bytes)}) || p.size > pieceBytes || bytes >= chunkBytes/4 {
			break
		}
		bytes += p.recordBytes()
	}
	return bytes
}

// openSegments opens shards one after another, and has one file open at a time. A record that has moved meanwhile may read
// as other bytes, so it is for callers that check them, and then look again.
type openSegments struct {
	disk *disk
	last shard
	id   segmentID // 0 for a large shard's own file
}

// open returns a shard that is good until the next call, and is not to be closed.
func (o *openSegments) open(name block.ShardName, p place) (sh shard, err error) {
	switch {
	case p.kind == kindFile:
		o.close()
		p.at = position{}
		o.last, err = o.disk.openOwn(name, p.size)
	case o.last.file == nil || o.id != p.at.segment:
		err = o.openSegment(p.at.segment)
	}
	o.id = p.at.segment
	return shard{file: o.last.file, name: name, offset: int64(p.at.offset), size: p.size, disk: o.disk}, o.disk.suspect(err)
}

func (o *openSegments) openSegment(id segmentID) error {
	o.close()
	wasOpen := o.disk.readers.inUse(fileID{segment: id})
	shared, err := o.disk.openShared(fileID{segment: id})
	if err != nil {
		return err
	}
	o.last = (shard{file: shared.file, disk: o.disk, shared: shared})
	if !wasOpen || o.disk.stillNamed(shared) {
		return nil
	}
	o.close()
	file, err := o.disk.fs.Open(o.disk.segmentPath(id))
	if err == nil {
		o.last.file = file
	}
	return err
}

func (o *openSegments) close() {
	if o.last.file != nil {
		o.last.close()
		o.last = shard{}
	}
}
