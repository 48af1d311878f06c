// Package schema says where each row of a namespace lies, and how the numbers in its header are counted.
//
// It owns the tables' first bytes, the form of their keys, and the gaps that a recovery leaves among the versions. It writes no row.
// All of this is stored, so it promises that a key never changes: the same arguments give the same bytes in every build.
package schema

import (
	"encoding/binary"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The first byte of a key names its table. Numbers are 8 bytes, big-endian, and the rows are in rows.proto.
const (
	Header = 'a'
	Places = 'P' // → Places

	// The tree and its history.
	Files     = 'f' // path → File, at the head
	DeadFiles = 'd' // path, NUL, version of death → File
	Versions  = 'v' // last version, 0xff → History; version, path → Changed
	// Traces and kept files stand in for changes that have expired, so that a diff from an older pin need not walk the
	// tree. A path has a trace from its creation until its deletion is let go, however often it is overwritten.
	Traces    = 'y' // version of creation, path → Mark
	Snapshots = 's' // name → Snapshot
	// These serve a branch that begins behind retention (../tree/deletions.go).
	Deletions = 'D' // version, the path of a tombstone or the key of a Forgotten → Mark
	Forgotten = 'g' // folder, NUL, "*" if the folders in it are meant too → Forgotten

	// Bytes.
	Blocks   = 'b' // hash → Block
	Packs    = 'p' // lease, writer, number → Pack
	Contents = 'c' // lease, writer, number → Contents, unless the pack waits to be re-coded
	Sparse   = 'm' // sixteenths that are live, roughly (16 more if recodable), lease, writer, number → Mark, for each pack with a dead byte
	Stores   = 'n' // node → Store
	Layouts  = 'L' // scheme, disks → Layout
	Members  = 'M' // scheme, disks, lane, lease, writer, number → Mark, for each pack

	// Repair and re-coding. What the loss of a node calls for has no table: Inspect derives it from the layouts.
	Replacements   = 'w' // a replacement's lease, writer, number → the PackId of the pack that has shards of that name
	Recodable      = 'R' // logged time of entry plus 1, lease, writer, number → Contents
	PreviousCopies = 'F' // entry → Moves; from level 0: the lease, writer, number in some shards' names, entry → PreviousCopy

	// Leases and transactions.
	Leases              = 'l' // ID → Lease
	LeaseIndex          = 'I' // kind, for an author a hash of that in 8 bytes, ID → Mark, for each lease from level 3 on (../leases/index.go)
	TransactionOutcomes = 't' // ref → TransactionOutcome
	Intents             = 'i' // lease, path → Intent
	Claims              = 'j' // lease, folder or path → Mark: the transaction rests on what its base has there
	Changes             = 'C' // lease, the folder or path that it reads, NUL, entry, place in the entry → an implicit transaction's Change
	Holds               = 'h' // lease, hash → Mark: a reference to the block

	// Collection.
	Pins       = 'r' // version → Pin
	Thinned    = 'T' // version → Thinned, for each that has a pin as the last of its hour
	FolderPins = 'Q' // version, folder → Pin, with only its count
	Kept       = 'x' // version of death, path → Changed, for each dead file or tombstone that is kept for a pin
	Cleanups   = 'q' // number → Cleanup

	// Requests.
	Outcomes     = 'o' // span of birth, entry → Outcomes
	SlowOutcomes = 'u' // birth, nonce → Result, of a large commit that outlasted half an outcome's life
	Keys         = 'k' // idempotency key → Key
	KeyAges      = 'e' // logged time, idempotency key → Mark
	Calls        = 'z' // span of logged time, digest of a call and its changes → Key
)

// Parts keeps the tables that commits look rows up in apart from those that are written in order and deleted by range.
// Each part has some place that nearly every write-back touches, such as the header. Its files therefore pile up there, and
// are compacted. A table of history by itself would leave a staircase of files, each over the last, that never gets deep.
func Parts() []string {
	return []string{string(Header), string(Contents), string(Files + 1)}
}

// Unordered names the tables that only an audit or a snapshot scans.
func Unordered() []byte { return []byte{Blocks} }

// History names the tables that have most of what a kept version costs, and that no commit reads.
func History() []byte { return []byte{Versions} }

// Passing names the tables whose rows are deleted by range, a few minutes after they were written.
func Passing() []byte { return []byte{Outcomes, Calls} }

// NumberedBytes is the length of a table's byte and one number.
const NumberedBytes = 1 + 8

// A key of up to usualKeyBytes is made on its user's stack.
const usualKeyBytes = 128

func TableKey(table byte) []byte { return []byte{table} }

func TextKey[T string | []byte](table byte, text T) []byte {
	return append(append(make([]byte, 0, usualKeyBytes), table), text...)
}

func NumberKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), table)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func NumberTextKey[T string | []byte](table byte, number uint64, text T) []byte {
	key := append(make([]byte, 0, usualKeyBytes), table)
	return append(binary.BigEndian.AppendUint64(key, number), text...)
}

// NumberOf returns the number that a key begins with.
func NumberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// DeathBytes is what follows the path in a dead file's key. No path holds a NUL, so dead files sort
// by path just as living ones do.
const DeathBytes = 1 + 8

func DeadFileKey(path string, death uint64) []byte {
	return binary.BigEndian.AppendUint64(append(TextKey(DeadFiles, path), 0), death)
}

func PathOfDead(deadFileKey []byte) string {
	return string(deadFileKey[1 : len(deadFileKey)-DeathBytes])
}

func DeathOf(deadFileKey []byte) uint64 {
	return binary.BigEndian.Uint64(deadFileKey[len(deadFileKey)-8:])
}

// AfterDeadFiles is the least key beyond a path's history.
func AfterDeadFiles(path string) []byte { return append(TextKey(DeadFiles, path), 1) }

func IDKey(table byte, id *blockpb.PackId) []byte {
	return NumberKey(table, id.GetLease(), id.GetWriter(), id.GetNumber())
}

func PackKey(id *blockpb.PackId) []byte { return IDKey(Packs, id) }

func SlowOutcomeKey(id *varvepb.RequestId) []byte {
	return NumberTextKey(SlowOutcomes, id.GetBirthMs(), id.GetNonce())
}

// PackIDBytes is the length of a pack's ID in a key.
const PackIDBytes = 3 * 8
