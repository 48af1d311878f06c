package tables

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Small tables are laid out for speed, and those that have outgrown memory for room, and for lookups that cost the same at any size.
// Pebble asks for each file's settings as it begins the file, so nothing has to be rewritten when they change. Any build reads all of them.
const (
	// Files are compressed once the tables take more than one part in compressedShare of their memory. Until then that would
	// save little, and it costs about a tenth of their CPU (journal 53).
	compressedShare = 4
	// A group's history is compressed harder from packedBytes on. That takes files of its own, which many small groups could not all have.
	packedBytes = 64 << 20
	// In blocks of this size it takes a tenth less room than in the usual 4 KiB, and is read at twice the speed (journal 404).
	packedBlockBytes = 32 << 10
	// A lookup reads a file's whole filter, and one block of its index. So once those no longer stay in the cache, each lookup would read
	// hundreds of KiB. Hence the index is in small blocks, and a level of over filteredCaches times the cache's size has no filters.
	// A lookup there reads one small block of rows (journal 402).
	filteredCaches  = 10
	indexBlockBytes = 8 << 10
	// Compactions run beside each other only when they are behind, and on half of the cores at most.
	maxCompactions = 4
	// The groups are measured so often, while they are written.
	measureEvery = 10 * time.Second
)

// packedCompression is Zstandard's quickest level. Without cgo, Pebble's usual one takes twice the CPU to save one byte in seventy.
var packedCompression = func() *sstable.CompressionProfile {
	profile := *sstable.ZstdCompression
	profile.DataBlocks.Level, profile.ValueBlocks.Level, profile.OtherBlocks.Level = 1, 1, 1
	return &profile
}()

// layout chooses the settings of new files.
type layout struct {
	// history are the tables of Options.History.
	history                        []byte
	compressedBytes, filteredBytes int64

	levelBytes [7]atomic.Int64
	compresses atomic.Bool
	// packed are the ranges of Pebble's keys that get the slower compression, in order.
	packed atomic.Pointer[spans]
	// measuredAt belongs to the writer.
	measuredAt time.Time
}

func (l *layout) apply(o *pebble.Options) {
	l.packed.Store(&spans{})
	for level := range o.Levels {
		o.Levels[level].FilterPolicy = &levelFilter{bloom.FilterPolicy(bloomBitsPerKey), l, level}
		o.Levels[level].Compression = l.slowestCompression
		o.Levels[level].IndexBlockSize = indexBlockBytes
	}
	// Level 0 is small, and a lookup meets many of its files. One index block for each spares it a level of index.
	o.Levels[0].IndexBlockSize = 256 << 10
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	o.Experimental.SpanPolicyFunc = l.policyFrom
	o.CompactionConcurrencyRange = func() (lower, upper int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), maxCompactions) }
}

// slowestCompression is that of the packed ranges. Pebble takes its fastest for all else, unless this is none.
func (l *layout) slowestCompression() *sstable.CompressionProfile {
	if l.compresses.Load() {
		return packedCompression
	}
	return sstable.NoCompression
}

// policyFrom ends a compaction's file where a packed range begins or ends.
func (l *layout) policyFrom(key []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	switch later := l.packed.Load().from(key); {
	case len(later) == 0:
		return pebble.SpanPolicy{PreferFastCompression: true}, nil, nil
	case later[0].has(key):
		return pebble.SpanPolicy{}, later[0].upper, nil
	default:
		return pebble.SpanPolicy{PreferFastCompression: true}, later[0].lower, nil
	}
}

// compressionOf is for a file that no compaction writes. Pebble may move one with history down through all levels as it is.
func (l *layout) compressionOf(level int, key []byte) *sstable.CompressionProfile {
	switch {
	case l.packed.Load().around(key) != nil:
		return packedCompression
	case level > 0 && l.compresses.Load():
		return sstable.SnappyCompression
	}
	return sstable.NoCompression
}

func (l *layout) isHistory(key []byte) bool {
	return bytes.IndexByte(l.history, byte(tableOf(key))) >= 0
}

// measure comes before each flush.
func (db *DB) measure(metrics *pebble.Metrics) {
	l, allBytes := &db.layout, int64(0)
	for level := range l.levelBytes {
		l.levelBytes[level].Store(metrics.Levels[level].TablesSize)
		allBytes += metrics.Levels[level].TablesSize
	}
	l.compresses.Store(allBytes > l.compressedBytes)
	if allBytes < packedBytes || len(l.history) == 0 || time.Since(l.measuredAt) < measureEvery {
		return
	}
	l.measuredAt = time.Now()
	var packed spans
	for _, group := range db.groupsWithFiles() {
		for _, table := range slices.Sorted(slices.Values(l.history)) {
			within := tableSpan(int(table))
			if diskBytes, _ := db.groupOf(group).diskBytes(within); diskBytes >= packedBytes/4 {
				packed = append(packed, span{appendKey(nil, group, within.lower), appendKey(nil, group, within.upper)})
			}
		}
	}
	l.packed.Store(&packed)
}

// groupsWithFiles returns those that have about packedBytes in files of their own, in order. It reads no file.
func (db *DB) groupsWithFiles() (groups []uint64) {
	levels, _ := db.pebble.SSTables() // It fails only when it is asked for more than this.
	sizes := map[uint64]uint64{}
	for _, file := range slices.Concat(levels...) {
		sizes[soleGroup(file.Smallest.UserKey, file.Largest.UserKey)] += file.Size
	}
	for group, size := range sizes {
		if group != 0 && size >= packedBytes/2 {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}

// levelFilter is Pebble's Bloom filter, but for a level that is too large for it.
type levelFilter struct {
	pebble.FilterPolicy
	layout *layout
	level  int
}

func (f *levelFilter) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	if f.layout.levelBytes[f.level].Load() > f.layout.filteredBytes {
		return noFilter{}
	}
	return f.FilterPolicy.NewWriter(kind)
}

// noFilter writes a Bloom filter that may have any key: one line of 64 bytes with all bits set, one probe, and the count of lines.
type noFilter struct{}

func (noFilter) AddKey([]byte) {}

func (noFilter) Finish(to []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(append(to, bytes.Repeat([]byte{0xff}, 64)...), 1), 1)
}
