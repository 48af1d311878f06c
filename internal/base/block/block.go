// Package block owns the words for stored bytes: hashes, the names of shards, protection and coding.
// It touches no disk and no network.
package block

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tidewater-imaging/varve/proto/blockpb"
)

const (
	// MaxBytes bounds a block, and a pack.
	MaxBytes = 64 << 20
	// LargeBytes is the size from which a block has a pack of its own, and is striped under auto.
	LargeBytes = 1 << 20
	// MaxSends bounds how often the shards of one pack are sent, substitutes included.
	MaxSends = 256
)

// Hash names a block.
type Hash = [sha256.Size]byte

// Describe hashes a block.
func Describe(data []byte) *blockpb.Block {
	hash := sha256.Sum256(data)
	return &blockpb.Block{Sha256: hash[:], Size: uint32(len(data))}
}

// ShardName names a shard for all time (rule 1). It says nothing of the content, so that a late erase
// cannot hit a new upload of the same bytes.
type ShardName struct {
	Namespace, Lease, Writer, Serial uint64
}

// ShardNameBytes is the length of an encoded name.
const ShardNameBytes = 32

// NameShard returns the name of one send of one of a pack's shards.
func NameShard(namespace uint64, pack *blockpb.PackId, send uint32) ShardName {
	return ShardName{namespace, pack.GetLease(), pack.GetWriter(), pack.GetNumber()*MaxSends + uint64(send)}
}

// NameOf returns the name of a shard that a pack has, be it one of its first or a replacement.
func NameOf(namespace uint64, pack *blockpb.Pack, shard *blockpb.Shard) ShardName {
	return NameShard(namespace, cmp.Or(shard.GetReplacement(), pack.GetId()), shard.GetSend())
}

// Append encodes the name so that the shards of a namespace, and of a lease, sort together.
func (n ShardName) Append(to []byte) []byte {
	for _, part := range [...]uint64{n.Namespace, n.Lease, n.Writer, n.Serial} {
		to = binary.BigEndian.AppendUint64(to, part)
	}
	return to
}

// Compare orders names as their encodings are ordered.
func (n ShardName) Compare(other ShardName) int {
	switch {
	case n.Namespace != other.Namespace:
		return cmp.Compare(n.Namespace, other.Namespace)
	case n.Lease != other.Lease:
		return cmp.Compare(n.Lease, other.Lease)
	case n.Writer != other.Writer:
		return cmp.Compare(n.Writer, other.Writer)
	}
	return cmp.Compare(n.Serial, other.Serial)
}

// ParseShardName is the inverse of Append.
func ParseShardName(b []byte) (ShardName, bool) {
	if len(b) != ShardNameBytes {
		return ShardName{}, false
	}
	part := binary.BigEndian.Uint64
	return ShardName{part(b), part(b[8:]), part(b[16:]), part(b[24:])}, true
}

func (n ShardName) String() string {
	return fmt.Sprintf("%016x-%x-%016x-%x", n.Namespace, n.Lease, n.Writer, n.Serial)
}
