package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A key that is revoked or has expired is spent, and so is a publication that has been withdrawn. Its record stays in the map, so that its holder is told why it is refused, until
// the room is needed. Then all spent keys leave at once, and the others are written again at that epoch. So a delta from before it
// holds every key that is left, and takes the place of those that a node has.

// Expired reports whether a key's time has run out by a second.
func Expired(key *clusterpb.Key, nowUnix int64) bool {
	return key.GetExpiresUnix() != 0 && nowUnix >= key.ExpiresUnix
}

// Revoked returns the record that ends a key for good.
func Revoked(key *clusterpb.Key) *clusterpb.Key {
	revoked := &clusterpb.Key{AccessKey: key.AccessKey, Name: key.Name, Revoked: true, Epoch: key.Epoch, Secret: key.Secret.CloneVT()}
	if key.Share != nil {
		revoked.Share = &clusterpb.Share{Namespace: key.Share.Namespace} // So that its admin can repeat a revocation that is pending.
	}
	return revoked
}

// KeysForgottenEpoch is that at which spent keys last left the map, or 0.
func (m *Map) KeysForgottenEpoch() uint64 { return m.keysForgottenEpoch }

// withoutSpentKeys returns copies of the keys that are to stay beside those that are being written. The first key always does, since
// its revocation lets other admins mend the root.
func (m *Map) withoutSpentKeys(written []*clusterpb.Key, nowUnix int64) (kept []*clusterpb.Key) {
	for _, key := range m.keys {
		spent := key.Revoked || Expired(key, nowUnix) || IsPublication(key) && len(key.LimitedGrants) == 0
		replaced := slices.ContainsFunc(written, func(other *clusterpb.Key) bool { return other.AccessKey == key.AccessKey })
		if !replaced && (!spent || key.AccessKey == trust.FirstAccessKey) {
			kept = append(kept, key.CloneVT())
		}
	}
	return append(kept, written...)
}

// putInPlaceOfSpentKeys reports false, and changes nothing, if even that would not make room.
func (m *Machine) putInPlaceOfSpentKeys(batch *tables.Batch, key *clusterpb.Key, nowUnix int64) bool {
	if m.state.level < level.Three {
		return false
	}
	kept := m.state.withoutSpentKeys(m.state.withEndedShares(key), nowUnix)
	if bytesOfKeys(kept) > maxKeysBytes {
		return false
	}
	batch.DeleteRange([]byte{keyTable}, []byte{keyTable + 1})
	m.change(batch, &clusterpb.Delta{Keys: kept, KeysForgottenEpoch: m.state.epoch + 1})
	return true
}
