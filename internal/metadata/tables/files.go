package tables

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// New files wait in these folders, which each Open removes.
const importFolder, writeBackFolder = "import", "write-back"

// newFiles writes rows, in the order of their keys, into files that Pebble can take in. The first failure sticks.
type newFiles struct {
	db       *DB
	folder   string
	category vfs.DiskWriteCategory
	level    int // whose settings the files have
	// compression, if set, is that of every file. isPacked says that the one being written has the slower kind.
	compression *sstable.CompressionProfile
	isPacked    bool
	unfiltered  bool

	paths  []string
	writer *sstable.Writer
	key    []byte
	writes uint64
	err    error
}

func (f *newFiles) set(group uint64, key, value []byte) {
	if f.ready(group, key) {
		f.err = f.writer.Set(f.key, value)
	}
}

func (f *newFiles) setChunk(redoKey, data []byte) { f.set(math.MaxUint64, redoKey[prefixBytes:], data) }

func (f *newFiles) delete(group uint64, key []byte) {
	if f.ready(group, key) {
		f.err = f.writer.Delete(f.key)
	}
}

func (f *newFiles) deleteRange(group uint64, s span) {
	if f.ready(group, s.lower) {
		f.err = f.writer.DeleteRange(appendKey(nil, group, s.lower), appendKey(nil, group, s.upper))
	}
}

// ready begins every write.
func (f *newFiles) ready(group uint64, key []byte) bool {
	f.key = appendKey(f.key[:0], group, key)
	if f.err == nil && f.writer == nil {
		f.err = f.begin()
	}
	f.writes++
	return f.err == nil
}

// begin chooses the file's compression by its first key.
func (f *newFiles) begin() error {
	db := f.db
	dir := db.disk.PathJoin(db.dir, f.folder)
	if err := db.disk.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	path := db.disk.PathJoin(dir, fmt.Sprintf("%d.sst", db.newFiles.Add(1)))
	file, err := db.disk.Create(path, f.category)
	if err != nil {
		return err
	}
	f.paths = append(f.paths, path)
	// To sync the whole file at once would hold up the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: db.options.BytesPerSync})
	options := db.options.MakeWriterOptions(f.level, db.options.FormatMajorVersion.MaxTableFormat())
	options.Compression = cmp.Or(f.compression, db.layout.compressionOf(f.level, f.key))
	f.isPacked = options.Compression == packedCompression
	if f.isPacked {
		options.BlockSize = packedBlockBytes
	}
	if f.unfiltered {
		options.FilterPolicy = pebble.NoFilterPolicy
	}
	f.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

// endBeyond ends a file that has reached a size.
func (f *newFiles) endBeyond(bytes uint64) {
	if f.writer != nil && f.err == nil && f.writer.Raw().EstimatedSize() >= bytes {
		_ = f.end() // It sticks.
	}
}

// end syncs the file as it closes it.
func (f *newFiles) end() error {
	if f.writer != nil {
		f.err, f.writer = cmp.Or(f.err, f.writer.Close()), nil
	}
	return f.err
}

// take ends the files of another, whose keys are all later, and makes them its own.
func (f *newFiles) take(other *newFiles) {
	f.err = cmp.Or(f.end(), other.end())
	f.paths, other.paths = append(f.paths, other.paths...), nil
}

// ingest has Pebble take the files, and drop what it has in a range if that is not empty, in one durable step.
func (f *newFiles) ingest(excised pebble.KeyRange) error {
	ctx, err := context.Background(), f.end()
	switch {
	case err != nil:
	case len(f.paths) > 0 && excised.Valid():
		_, err = f.db.pebble.IngestAndExcise(ctx, f.paths, nil, nil, excised)
	case len(f.paths) > 0:
		err = f.db.pebble.Ingest(ctx, f.paths)
	case excised.Valid():
		err = f.db.pebble.Excise(ctx, excised)
	}
	return err
}

// close removes the files that Pebble has not taken. What it fails to remove goes at the next Open.
func (f *newFiles) close() {
	_ = f.end()
	for _, path := range f.paths {
		_ = f.db.disk.Remove(path)
	}
	f.paths = nil
}
