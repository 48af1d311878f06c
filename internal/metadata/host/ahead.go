package host

import (
	"bytes"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
)

// The sender's next message waits for an entry's decoding, and a decoded entry takes several times its bytes.
const maxAheadEntryBytes, maxAheadBytes = 128 << 10, 2 << 20

// decodedAhead has the entries that leaders decoded as they proposed them, which spares a namespace's one applying
// goroutine a tenth of its work. Raft copies an entry, so it is known by its bytes.
type decodedAhead struct {
	entries sync.Map // checksum → decodedEntry
	bytes   atomic.Int64
}

type decodedEntry struct {
	entry   []byte
	decoded *namespace.Decoded
}

// add returns what to call in place of done, so that an entry which is never applied here is dropped too.
func (a *decodedAhead) add(entry []byte, done func(any, error)) func(any, error) {
	if len(entry) > maxAheadEntryBytes || a.bytes.Load() > maxAheadBytes {
		return done
	}
	sum := crc32.ChecksumIEEE(entry)
	a.bytes.Add(int64(len(entry)))
	a.entries.Store(sum, decodedEntry{entry, namespace.Decode(entry)})
	return func(result any, err error) {
		a.entries.Delete(sum)
		a.bytes.Add(-int64(len(entry)))
		done(result, err)
	}
}

// take gives each decoded entry out once, since applying changes it.
func (a *decodedAhead) take(entry []byte) *namespace.Decoded {
	if a.bytes.Load() > 0 && len(entry) <= maxAheadEntryBytes {
		found, _ := a.entries.LoadAndDelete(crc32.ChecksumIEEE(entry))
		if kept, ok := found.(decodedEntry); ok && bytes.Equal(kept.entry, entry) {
			return kept.decoded
		}
	}
	return namespace.Decode(entry)
}
