package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A dead file's row, under its path, costs an insertion and a deletion at a random place. So most files that a small commit overwrites
// get none, and lie inline in that commit's row of history, which is written and deleted in order. The path's next file that has a row
// says in which versions they died. A read of an old version thus takes at most one row more.
const (
	maxInlineFileBytes = 512
	// MaxEarlierBytes hold about a dozen lifetimes. Then a dead file gets a row, and takes that list with it.
	MaxEarlierBytes = 32
)

// mayLieInline reports whether a file that the head has just overwritten can do without a row. One that a snapshot has will need
// a row anyway, and is the likeliest to be read. A staged commit reads its base while the head's history is not yet saved.
func (s *Step) mayLieInline(dead *pb.File) bool {
	return s.Header.Level >= level.One && s.Header.StagedCommit == nil && len(s.unsaved.Versions) > 0 &&
		len(dead.Earlier) < MaxEarlierBytes && !s.pins.readerHas(dead.Birth, s.Header.Head) && dead.SizeVT() <= maxInlineFileBytes
}

// buryInline lists the head's change to a path with the file that it has overwritten.
func (s *Step) buryInline(path string, dead, successor *pb.File) {
	earlier := dead.Earlier
	successor.Earlier = binary.AppendUvarint(s.Arena.Bytes(binary.MaxVarintLen64 + len(earlier))[:0], s.Header.Head-dead.Birth)
	if !disposedOf(s.Header, dead.Birth, path) {
		successor.Earlier = append(successor.Earlier, earlier...)
	}
	changed := s.Arena.Changed.New()
	dead.Earlier = nil
	changed.Birth, changed.File = dead.Birth, s.Arena.Bytes(dead.SizeVT())
	_, err := dead.MarshalToSizedBufferVT(changed.File)
	s.Rows.Fail(err)
	s.addChange(s.Header.Head, path, changed)
}

// disposedOf reports whether expiry has passed a change. The file that died in it then has a row, if any version needs it.
func disposedOf(h *pb.Header, version uint64, path string) bool {
	return version <= h.Oldest && bytes.Compare(schema.NumberTextKey(schema.Versions, version, path), h.DisposedTo) < 0
}

// deadFile returns the file that a path had at this version, if that has since died. living is what the table of files has there, or nil.
func (t Tree) deadFile(path string, living *pb.File) *pb.File {
	if t.Version == t.Header.Head {
		return nil
	}
	if file := t.inlineBefore(path, living); file != nil {
		return file
	}
	dead := t.Rows.Scan(schema.DeadFileKey(path, t.Version+1), schema.AfterDeadFiles(path))
	defer dead.Close()
	if !dead.Valid() {
		return nil
	}
	return t.fileOrEarlier(path, dead)
}

// fileOrEarlier returns the file under a cursor, or if that came after this version, what inlineBefore finds.
func (t Tree) fileOrEarlier(path string, cursor *tables.Cursor) *pb.File {
	file := &pb.File{}
	cursor.Read(file)
	if file.Birth > t.Version {
		return t.inlineBefore(path, file)
	}
	return file
}

// inlineBefore returns the file that a path had at this version, if a later one, which may be nil, leads to it.
func (t Tree) inlineBefore(path string, later *pb.File) *pb.File {
	for birth, death := range earlierLives(later) {
		if birth <= t.Version {
			return t.inlineFile(path, birth, death)
		}
	}
	return nil
}

// earlierLives yields the births and deaths of the inline files before one, the newest first.
func earlierLives(file *pb.File) iter.Seq2[uint64, uint64] {
	return func(yield func(birth, death uint64) bool) {
		for rest, death := file.GetEarlier(), file.GetBirth(); ; {
			life, n := binary.Uvarint(rest)
			if n <= 0 || !yield(death-life, death) {
				return
			}
			rest, death = rest[n:], death-life
		}
	}
}

func (t Tree) inlineFile(path string, birth, death uint64) *pb.File {
	if disposedOf(t.Header, death, path) {
		return nil
	}
	for _, changed := range ChangesFrom(t.Rows, schema.NumberTextKey(schema.Versions, death, path), death) {
		if file := (&pb.File{}); changed.Path == path && file.UnmarshalVT(changed.File) == nil && file.Birth == birth {
			return file
		}
	}
	t.Rows.Fail(fmt.Errorf("the history of version %d lacks the file that died at %q", death, path))
	return nil
}
