package cluster

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// Anonymous is the access key of callers that have none. Its grants are what makes a namespace public.
	Anonymous = ""

	// maxKeysBytes keeps the whole map within one message.
	maxKeysBytes = 384 << 10
	// keyOverheadBytes is the most that a record's framing and its epoch add.
	keyOverheadBytes = 16
)

func firstKeys(epoch uint64) []*clusterpb.Key {
	return []*clusterpb.Key{
		{AccessKey: Anonymous, Name: "anonymous", Epoch: epoch},
		{AccessKey: trust.FirstAccessKey, Name: "admin", Admin: true, Epoch: epoch},
	}
}

// Key returns a key, even a revoked one, or nil.
func (m *Map) Key(accessKey string) *clusterpb.Key {
	if i, found := findKey(m.keys, accessKey); found {
		return m.keys[i]
	}
	return nil
}

// KeyNamed returns the key with that name that is not revoked, or nil.
func (m *Map) KeyNamed(name string) *clusterpb.Key {
	if i := slices.IndexFunc(m.keys, func(k *clusterpb.Key) bool { return k.Name == name && !k.Revoked }); i >= 0 {
		return m.keys[i]
	}
	return nil
}

// Keys returns every key, revoked ones too.
func (m *Map) Keys() []*clusterpb.Key { return m.keys }

// Public reports whether anonymous callers may read a namespace.
func (m *Map) Public(namespace string) bool {
	return RightOf(m.Key(Anonymous), namespace) >= varvepb.Right_READ
}

func findKey(sorted []*clusterpb.Key, accessKey string) (int, bool) {
	return slices.BinarySearchFunc(sorted, accessKey, func(k *clusterpb.Key, accessKey string) int { return cmp.Compare(k.AccessKey, accessKey) })
}

func (m *Map) putKeys(changed []*clusterpb.Key) {
	m.keys = slices.Clone(m.keys)
	for _, key := range changed {
		if i, found := findKey(m.keys, key.AccessKey); found {
			m.keys[i] = key
		} else {
			m.keys = slices.Insert(m.keys, i, key)
		}
	}
}

// withoutGrants returns the keys that lose a right when a namespace is deleted: its name may next be another lab's.
// The anonymous key is always among them, so that its epoch moves, and a late command cannot make that name public.
func (m *Map) withoutGrants(namespace string) (changed []*clusterpb.Key) {
	for _, key := range m.keys {
		if key.Share != nil && hasGrantIn(key, namespace) {
			changed = append(changed, Revoked(key))
		} else if hasGrantIn(key, namespace) || key.AccessKey == Anonymous {
			changed = append(changed, Granted(key, &varvepb.Grant{Namespace: namespace}))
		}
	}
	return changed
}

// DeletedAt returns an epoch after which no namespace has been deleted that had a name in which the key has a right.
func (m *Map) DeletedAt(key *clusterpb.Key) uint64 {
	if len(key.Grants)+len(key.LimitedGrants) == 0 {
		return 0
	}
	epoch := m.archivedEpoch // The archive cannot be searched by name.
	for _, ns := range m.namespaces {
		if ns.Tombstone != nil && hasGrantIn(key, ns.Name) {
			epoch = max(epoch, ns.Epoch)
		}
	}
	return epoch
}

// putKey is a compare-and-swap, so that a command which comes late cannot give back a right that was taken since,
// nor give one in the successor of the namespace that its sender saw.
func (m *Machine) putKey(batch *tables.Batch, key *clusterpb.Key, seenEpoch uint64, nowUnix int64) *errs.Error {
	if err := CheckKey(key); err != nil {
		return errs.From(err, errs.Invalid)
	}
	old := m.state.Key(key.AccessKey)
	switch holder := m.state.KeyNamed(key.Name); {
	case old.GetEpoch() != key.Epoch || old.GetRevoked():
		return errs.New(errs.Conflict, "key %s has been changed meanwhile", key.Name)
	case seenEpoch != 0 && m.state.DeletedAt(key) > seenEpoch:
		err := errs.New(errs.Conflict, "a namespace in which key %s was to have a right has been deleted meanwhile", key.Name)
		err.StaleRequest = true
		return err
	case old == nil && seenEpoch < m.state.keysForgottenEpoch:
		// It may be a late copy of the command that made a key which has since been revoked and forgotten.
		err := errs.New(errs.Conflict, "keys have been forgotten since key %s was asked for", key.Name)
		err.StaleRequest = true
		return err
	case holder != nil && holder != old:
		return errs.New(errs.Conflict, "key %s exists already", key.Name)
	case old.GetAdmin() && !key.Admin && !slices.ContainsFunc(m.state.keys, func(k *clusterpb.Key) bool { return k.Admin && k != old }):
		return errs.New(errs.Conflict, "%s is the last admin key; create another first", key.Name)
	}
	if err := m.checkShared(key, nowUnix); err != nil {
		return err
	}
	grows := !key.Revoked && key.SizeVT() > old.SizeVT()
	if grows && bytesOfKeys(m.state.keys)-old.SizeVT()+key.SizeVT()+keyOverheadBytes > maxKeysBytes {
		return m.putWhenFull(batch, key, nowUnix)
	}
	m.change(batch, &clusterpb.Delta{Keys: m.state.withEndedShares(key)})
	return nil
}

func (m *Machine) putWhenFull(batch *tables.Batch, key *clusterpb.Key, nowUnix int64) *errs.Error {
	const remedy = "; revoke keys or take rights away to make room"
	switch {
	case m.putInPlaceOfSpentKeys(batch, key, nowUnix):
		return nil
	case m.state.level < level.Three:
		return m.neverFits(remedy, "the cluster's keys, revoked ones included, have taken all %d bytes that they may", maxKeysBytes)
	}
	return m.neverFits(remedy, "the cluster's keys have taken all %d bytes that they may", maxKeysBytes)
}

func bytesOfKeys(keys []*clusterpb.Key) (sum int) {
	for _, key := range keys {
		sum += key.SizeVT() + keyOverheadBytes
	}
	return sum
}

// CheckKey reports why a record cannot be a key's.
func CheckKey(key *clusterpb.Key) error {
	if err := names.CheckKey(key.GetName()); err != nil {
		return err
	}
	most := varvepb.Right_ADMIN
	if key.AccessKey == Anonymous {
		most = varvepb.Right_READ
	}
	if key.Revoked && (key.Admin || len(key.Grants) > 0) || key.AccessKey == Anonymous && (key.Admin || key.Revoked) {
		return errs.New(errs.Invalid, "a revoked key has no rights, and anonymous callers are neither admins nor revoked")
	}
	for i, grant := range key.Grants {
		if err := names.CheckNamespace(grant.GetNamespace()); err != nil {
			return err
		}
		if grant.Right < varvepb.Right_READ || grant.Right > most || i > 0 && key.Grants[i-1].Namespace >= grant.Namespace {
			return errs.New(errs.Invalid, "key %s cannot have the right %v in %s", key.Name, grant.Right, grant.Namespace)
		}
	}
	return checkLimits(key)
}
