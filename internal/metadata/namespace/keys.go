package namespace

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The first byte of a key names its table. Numbers are 8 bytes, big-endian, and the rows are in rows.proto.
const (
	tableHeader = 'a'
	tablePlaces = 'P' // → Places

	// The tree and its history.
	tableFiles     = 'f' // path → File, at the head
	tableDeadFiles = 'd' // path, NUL, version of death → File
	tableVersions  = 'v' // last version, 0xff → History; version, path → Changed
	// Traces and kept files stand in for changes that have expired, so that a diff from an older pin need not walk the
	// tree. A path has a trace from its creation until its deletion is let go, however often it is overwritten.
	tableTraces    = 'y' // version of creation, path → Mark
	tableSnapshots = 's' // name → Snapshot
	// These serve a branch that begins behind retention (deletions.go).
	tableDeletions = 'D' // version, the path of a tombstone or the key of a Forgotten → Mark
	tableForgotten = 'g' // folder, NUL, "*" if the folders in it are meant too → Forgotten

	// Bytes.
	tableBlocks   = 'b' // hash → Block
	tablePacks    = 'p' // lease, writer, number → Pack
	tableContents = 'c' // lease, writer, number → Contents, unless the pack waits to be re-coded
	tableSparse   = 'm' // sixteenths that are live, roughly (16 more if recodable), lease, writer, number → Mark, for each pack with a dead byte
	tableStores   = 'n' // node → Store
	tableLayouts  = 'L' // scheme, disks → Layout
	tableMembers  = 'M' // scheme, disks, lane, lease, writer, number → Mark, for each pack

	// Repair and re-coding. What the loss of a node calls for has no table: Inspect derives it from the layouts.
	tableReplacements = 'w' // a replacement's lease, writer, number → the PackId of the pack that has shards of that name
	tableRecodable    = 'R' // logged time of entry plus 1, lease, writer, number → Contents
	tableFallbacks    = 'F' // entry → Moves; from level 0: the lease, writer, number in some shards' names, entry → Fallback

	// Leases and transactions.
	tableLeases  = 'l' // ID → Lease
	tableFates   = 't' // ref → Fate
	tableIntents = 'i' // lease, path → Intent
	tableClaims  = 'j' // lease, folder or path → Mark: the transaction rests on what its base has there
	tableChanges = 'C' // lease, the folder or path that it reads, NUL, entry, place in the entry → a spill's Change
	tableHolds   = 'h' // lease, hash → Mark: a reference to the block

	// Collection.
	tablePins     = 'r' // version → Pin
	tableKept     = 'x' // version of death, path → Changed, for each dead file or tombstone that is kept for a pin
	tableCleanups = 'q' // number → Cleanup

	// Requests.
	tableOutcomes     = 'o' // span of birth, entry → Outcomes
	tableSlowOutcomes = 'u' // birth, nonce → Result, of a large commit that outlasted half an outcome's life
	tableKeys         = 'k' // idempotency key → Key
	tableKeyAges      = 'e' // logged time, idempotency key → Mark
	tableCalls        = 'z' // span of logged time, digest of a call and its changes → Key
)

// Parts keeps the tables that commits look rows up in apart from those that are written in order and deleted by range.
// Each part has some place that nearly every write-back touches, such as the header. Its files therefore pile up there, and
// are compacted. A table of history by itself would leave a staircase of files, each over the last, that never gets deep.
func Parts() []string {
	return []string{string(tableHeader), string(tableContents), string(tableFiles + 1)}
}

// Unordered names the tables that only an audit or a snapshot scans.
func Unordered() []byte { return []byte{tableBlocks} }

// numberedBytes is the length of a table's byte and one number.
const numberedBytes = 1 + 8

// A key of up to usualKeyBytes is made on its user's stack.
const usualKeyBytes = 128

func tableKey(table byte) []byte { return []byte{table} }

func textKey[T string | []byte](table byte, text T) []byte {
	return append(append(make([]byte, 0, usualKeyBytes), table), text...)
}

func numberKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), table)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func numberTextKey[T string | []byte](table byte, number uint64, text T) []byte {
	key := append(make([]byte, 0, usualKeyBytes), table)
	return append(binary.BigEndian.AppendUint64(key, number), text...)
}

// numberOf returns the number that a key begins with.
func numberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// deathBytes is what follows the path in a dead file's key. No path holds a NUL, so dead files sort
// by path just as living ones do.
const deathBytes = 1 + 8

func deadFileKey(path string, death uint64) []byte {
	return binary.BigEndian.AppendUint64(append(textKey(tableDeadFiles, path), 0), death)
}

func pathOfDead(deadFileKey []byte) string {
	return string(deadFileKey[1 : len(deadFileKey)-deathBytes])
}

func deathOf(deadFileKey []byte) uint64 {
	return binary.BigEndian.Uint64(deadFileKey[len(deadFileKey)-8:])
}

// afterDeadFiles is the least key beyond a path's history.
func afterDeadFiles(path string) []byte { return append(textKey(tableDeadFiles, path), 1) }

func idKey(table byte, id *blockpb.PackId) []byte {
	return numberKey(table, id.GetLease(), id.GetWriter(), id.GetNumber())
}

func packKey(id *blockpb.PackId) []byte { return idKey(tablePacks, id) }

// appendContentsKey gives the pack's place in the queue if it waits to be re-coded, which saves a row.
func appendContentsKey(key []byte, pack packName, recodableMs uint64) []byte {
	if recodableMs != 0 {
		return pack.appendTo(binary.BigEndian.AppendUint64(append(key, tableRecodable), recodableMs))
	}
	return pack.appendTo(append(key, tableContents))
}

// sparseRecodable sets apart the sparse packs that wait to be re-coded, so that compaction need not step over them.
const sparseRecodable = 16

// notSparse is the class of a pack that is full or empty.
const notSparse = math.MaxUint64

// sparseClass sorts the emptiest packs first. The sixteenths are rounded up to 0, 1, 3, 7 or 15, so it changes only when the
// live bytes have halved.
func sparseClass(row *packRow) uint64 {
	if row.liveBytes == 0 || row.liveBytes >= row.size {
		return notSparse
	}
	return uint64(1)<<bits.Len64(16*uint64(row.liveBytes)/uint64(row.size)) - 1 + sparseRecodable*min(1, row.recodableMs)
}

// nameInKey returns the ID that a key ends with.
func nameInKey(key []byte) packName { return parsePackName(key[len(key)-packIDBytes:]) }

func packOfKey(key []byte) *blockpb.PackId { return nameInKey(key).into(&blockpb.PackId{}) }

func slowOutcomeKey(id *varvepb.RequestId) []byte {
	return numberTextKey(tableSlowOutcomes, id.GetBirthMs(), id.GetNonce())
}
