package audit

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// This is the layout of a namespace's keys, written down a second time on purpose. A table that the
// state machine gains is a fault until the audit has been taught what it must agree with.
const (
	tableHeader              = 'a'
	tableChanges             = 'C' // lease, folder or path, NUL, entry, place
	tableDeletions           = 'D' // version; a tombstone's path, or the key of a row of forgotten deletions
	tablePreviousCopies      = 'F' // entry; or the ID in some shards' names, entry
	tableLeaseIndex          = 'I' // kind, for an author a hash, lease
	tableLayouts             = 'L' // varints: scheme; for each disk in order, its node and twice its incarnation, plus 1 if faulty
	tableMembers             = 'M' // the same, lane, pack
	tablePlaces              = 'P'
	tableFolderPins          = 'Q' // version, folder
	tableRecodable           = 'R' // logged time, pack: its contents, while it waits to be re-coded
	tableThinned             = 'T' // version
	tableBlocks              = 'b' // hash
	tableContents            = 'c' // pack
	tableDeadFiles           = 'd' // path, NUL, version of death
	tableKeyAges             = 'e'
	tableFiles               = 'f' // path
	tableForgotten           = 'g' // folder, NUL, perhaps "*"
	tableHolds               = 'h' // lease, hash
	tableIntents             = 'i' // lease, path
	tableClaims              = 'j' // lease, folder
	tableKeys                = 'k'
	tableLeases              = 'l' // lease
	tableSparse              = 'm' // live sixteenths, rounded up to 0, 1, 3, 7 or 15 (16 more if it is to be re-coded), pack
	tableStores              = 'n'
	tableOutcomes            = 'o'
	tablePacks               = 'p' // lease, writer, number
	tableCleanups            = 'q' // number
	tablePins                = 'r' // version
	tableSnapshots           = 's' // name
	tableTransactionOutcomes = 't' // ref
	tableSlow                = 'u'
	tableVersions            = 'v' // last version, 0xff; version, path
	tableReplacements        = 'w' // a replacement's lease, writer, number
	tableKept                = 'x' // version of death, path
	tableTraces              = 'y' // version of creation, path
	tableCalls               = 'z' // span of logged time, digest

	// afterNumber is where a key goes on after its table and its first number.
	afterNumber  = 1 + 8
	packKeyBytes = 1 + 3*8
	requestBytes = 8 + 16
	hashBytes    = 32
	// A dead file's key has at least a table, a byte of path, a NUL and a version.
	leastDeadKeyBytes = 1 + 1 + 1 + 8
	maxCarriedHashes  = 4
	deathSumBytes     = 8
	historyMark       = "\xff"
	tombstoneBirth    = math.MaxUint64
)

// keyBytes returns how short and how long a table's keys may be, and 0 for a table that is not known.
func keyBytes(table byte) (least, most int) {
	switch table {
	case tableHeader, tablePlaces:
		return 1, 1
	case tableBlocks:
		return 1 + hashBytes, 1 + hashBytes
	case tableHolds:
		return afterNumber + hashBytes, afterNumber + hashBytes
	case tablePacks, tableContents, tableReplacements:
		return packKeyBytes, packKeyBytes
	case tableMembers:
		return packKeyBytes + 1, math.MaxInt
	case tablePreviousCopies:
		return afterNumber, packKeyBytes + 8
	case tableSparse, tableRecodable:
		return packKeyBytes + 8, packKeyBytes + 8
	case tableLeases, tableStores, tableCleanups, tablePins, tableThinned:
		return afterNumber, afterNumber
	case tableFiles, tableKeys, tableSnapshots, tableTransactionOutcomes, tableLayouts, tableForgotten:
		return 2, math.MaxInt
	case tableIntents, tableClaims, tableChanges, tableOutcomes, tableSlow, tableKeyAges, tableCalls:
		return afterNumber, math.MaxInt
	case tableVersions, tableTraces, tableKept, tableDeletions, tableLeaseIndex, tableFolderPins:
		return afterNumber + 1, math.MaxInt
	case tableDeadFiles:
		return leastDeadKeyBytes, math.MaxInt
	}
	return 0, 0
}

func keyOf(table byte, numbers ...uint64) []byte {
	key := []byte{table}
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func inTable(table byte, rest []byte) []byte { return append([]byte{table}, rest...) }

// numberAt returns the i-th of the numbers that follow a key's table.
func numberAt(key []byte, i int) uint64 { return binary.BigEndian.Uint64(key[1+8*i:]) }

func packKey(id *blockpb.PackId) []byte {
	return keyOf(tablePacks, id.GetLease(), id.GetWriter(), id.GetNumber())
}

func replacementKey(id *blockpb.PackId) []byte { return inTable(tableReplacements, packKey(id)[1:]) }

func deadKey(path []byte, death uint64) []byte {
	return binary.BigEndian.AppendUint64(append(inTable(tableDeadFiles, path), 0), death)
}

func splitDeadKey(key []byte) (path []byte, death uint64) {
	return key[1 : len(key)-9], binary.BigEndian.Uint64(key[len(key)-8:])
}

// describe puts a well-formed key into words.
func describe(key []byte) string {
	switch key[0] {
	case tableFiles:
		return fmt.Sprintf("the file %q", key[1:])
	case tableDeadFiles:
		path, death := splitDeadKey(key)
		return fmt.Sprintf("the file %q that died in version %d", path, death)
	case tableBlocks:
		return fmt.Sprintf("block %x", key[1:1+hashBytes])
	case tableReplacements:
		return fmt.Sprintf("replacement %d.%x.%d", numberAt(key, 0), numberAt(key, 1), numberAt(key, 2))
	case tableRecodable:
		return describe(inTable(tablePacks, key[afterNumber:]))
	case tableMembers:
		return describe(inTable(tablePacks, key[len(key)-packKeyBytes+1:]))
	case tableLayouts:
		return fmt.Sprintf("layout %x", key[1:])
	case tableStores:
		return fmt.Sprintf("node %d", numberAt(key, 0))
	case tablePacks, tableContents:
		return fmt.Sprintf("pack %d.%x.%d", numberAt(key, 0), numberAt(key, 1), numberAt(key, 2))
	case tableSparse:
		return fmt.Sprintf("%s, at %d sixteenths", describe(inTable(tablePacks, key[afterNumber:])), numberAt(key, 0)%16)
	case tableIntents:
		return fmt.Sprintf("the intent of lease %d on %q", numberAt(key, 0), key[afterNumber:])
	case tableClaims:
		return fmt.Sprintf("the claim of lease %d on %q", numberAt(key, 0), key[afterNumber:])
	case tableChanges:
		return fmt.Sprintf("the change %q of lease %d", key[afterNumber:], numberAt(key, 0))
	case tableHolds:
		return fmt.Sprintf("the hold of lease %d on block %x", numberAt(key, 0), key[afterNumber:])
	case tableLeases:
		return fmt.Sprintf("lease %d", numberAt(key, 0))
	case tableTraces:
		return fmt.Sprintf("the change to %q in version %d", key[afterNumber:], numberAt(key, 0))
	case tableFolderPins:
		return fmt.Sprintf("the pin of %q in version %d", key[afterNumber:], numberAt(key, 0))
	case tablePins:
		return fmt.Sprintf("the pin of version %d", numberAt(key, 0))
	}
	return fmt.Sprintf("the row %q", key)
}
