package namespace

import (
	"bytes"
	"errors"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// QueryScratch is the memory of one query and its answer. The zero value is ready.
type QueryScratch struct {
	answer pb.Answer
	header headerRoom
	watch  tree.Watch
	arena  arena.Arena
	blocks blocks.Cache
	found  arena.Slab[foundRoom]
	places arena.Lists[blockpb.Place]
	many   arena.Slab[*pb.Located]
	// large has the files of many blocks that it has read, and largeBlocks is how many those have.
	large       map[fileAt]taggedFile
	largeBlocks int
}

// A file's whole row is read, and hashed for its etag, whatever range is asked for.
const largeFileBlocks, costlyBlocks = 32, 4096

type fileAt struct {
	path    string
	version uint64
}

type taggedFile struct {
	file *pb.File
	etag string
}

// fileIn reads a large file once, however many readers share the query. It is nil if there is none.
func (s *QueryScratch) fileIn(t tree.Tree, path string) (*pb.File, string) {
	found, again := s.large[fileAt{path, t.Version}]
	if again {
		return found.file, found.etag
	}
	t.Arena = &s.arena
	found.file = t.File(path)
	if found.file != nil {
		found.etag = etag(found.file)
	}
	if blocks := len(found.file.GetBlocks()); blocks >= largeFileBlocks {
		if s.large == nil {
			s.large = map[fileAt]taggedFile{}
		}
		s.large[fileAt{path, t.Version}], s.largeBlocks = found, s.largeBlocks+blocks
	}
	return found.file, found.etag
}

// WasCostly reports whether the files that were located had so many blocks that it was no brief look.
func (s *QueryScratch) WasCostly() bool { return s.largeBlocks >= costlyBlocks }

type foundRoom struct {
	located pb.Located
	file    varvepb.File
}

var queryScratches = poison.Pool{New: func() any { return &QueryScratch{} }}

// TakeQueryScratch returns one that has been used before, and so is likely to be in the processor's cache.
func TakeQueryScratch() *QueryScratch { return queryScratches.Get().(*QueryScratch) }

// GiveBack ends the life of the answer.
func (s *QueryScratch) GiveBack() {
	s.answer, s.header.Header, s.watch = pb.Answer{}, pb.Header{}, tree.Watch{}
	s.large, s.largeBlocks = nil, 0
	s.arena.Reset()
	s.blocks.Reset()
	s.found.Reset()
	s.places.Reset()
	s.many.Reset()
	queryScratches.Put(s)
}

// headerRoom keeps the last settings that it has decoded. They are most of a header's allocations, and seldom differ.
type headerRoom struct {
	pb.Header
	settings        *varvepb.Settings
	encodedSettings []byte
}

func (r *headerRoom) read(rows *tables.Reader) *pb.Header {
	if !rows.Get(schema.TableKey(schema.Header), r) {
		rows.Fail(errors.New("the namespace has no header"))
	}
	return &r.Header
}

// UnmarshalVT leaves all else to the generated code.
func (r *headerRoom) UnmarshalVT(data []byte) error {
	const fieldSettings = 4
	for at := 0; at < len(data); {
		number, field, payload, err := schema.NextField(data[at:])
		if err != nil {
			return err
		}
		if number == fieldSettings {
			return errors.Join(r.Header.UnmarshalVT(data[:at]), r.decodeSettings(payload), r.Header.UnmarshalVT(data[at+len(field):]))
		}
		at += len(field)
	}
	return r.Header.UnmarshalVT(data)
}

func (r *headerRoom) decodeSettings(encoded []byte) error {
	if r.settings == nil || !bytes.Equal(encoded, r.encodedSettings) {
		settings := &varvepb.Settings{}
		if err := settings.UnmarshalVT(encoded); err != nil {
			return err
		}
		r.settings, r.encodedSettings = settings, append(r.encodedSettings[:0], encoded...)
	}
	r.Settings = r.settings
	return nil
}
