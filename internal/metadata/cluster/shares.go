package cluster

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Shares and publications are what a namespace's admin adds to the keys. A publication is a record among them, so that it reaches
// every gateway, outlasts the root's loss and is withdrawn just as a key is.

const (
	publicationPrefix = "published:"
	// One lab must not fill the map for all, and all together must leave the cluster's admin room for keys.
	maxSharedBytesEach = 64 << 10
	maxSharedBytes     = maxKeysBytes * 3 / 4
)

func publicationKey(namespace, snapshot string) string {
	return publicationPrefix + namespace + "@" + snapshot
}

// IsPublication reports whether a record is a publication's, even one that has been withdrawn, and no caller's key.
func IsPublication(key *clusterpb.Key) bool {
	return strings.HasPrefix(key.GetAccessKey(), publicationPrefix)
}

// Publication returns the record of a snapshot's publication. If there is none, it is a blank one to fill in.
func (m *Map) Publication(namespace, snapshot string) *clusterpb.Key {
	accessKey := publicationKey(namespace, snapshot)
	if key := m.Key(accessKey); key != nil {
		return key
	}
	return &clusterpb.Key{AccessKey: accessKey, Name: fmt.Sprintf("published-%.10x", sha256.Sum256([]byte(accessKey)))}
}

// Publications returns the records of a namespace's, withdrawn ones too, or with "" those of all. They are in the order of their names.
func (m *Map) Publications(namespace string) []*clusterpb.Key {
	prefix := publicationPrefix
	if namespace != "" {
		prefix = publicationKey(namespace, "")
	}
	first, _ := findKey(m.keys, prefix)
	end, _ := findKey(m.keys, prefix+"\xff")
	return m.keys[first:end]
}

// sharedFrom returns the namespace of a share or a publication that holds, and else "".
func sharedFrom(key *clusterpb.Key) string {
	if key.Share == nil && key.Publication == nil || len(key.LimitedGrants) == 0 {
		return ""
	}
	return key.LimitedGrants[0].Namespace
}

// checkShared comes before a share or a publication is written.
func (m *Machine) checkShared(key *clusterpb.Key, nowUnix int64) *errs.Error {
	namespace := sharedFrom(key)
	if namespace == "" {
		return nil
	}
	if key.Share != nil && RightOf(m.state.Key(key.Share.Maker), namespace) < varvepb.Right_ADMIN {
		return errs.New(errs.Denied, "the key that was to share it is no longer an admin of %s", namespace)
	}
	if key.SizeVT() <= m.state.Key(key.AccessKey).SizeVT() {
		return nil
	}
	own, all := key.SizeVT(), key.SizeVT()
	for _, other := range m.state.keys {
		if from := sharedFrom(other); from != "" && other.AccessKey != key.AccessKey && !Expired(other, nowUnix) {
			all += other.SizeVT() + keyOverheadBytes
			if from == namespace {
				own += other.SizeVT() + keyOverheadBytes
			}
		}
	}
	const remedy = "; revoke shares or withdraw publications to make room"
	switch {
	case own > maxSharedBytesEach:
		return m.neverFits(remedy, "the shares and publications of %s have taken all %d bytes that they may", namespace, maxSharedBytesEach)
	case all > maxSharedBytes:
		return m.neverFits(remedy, "the cluster's shares and publications have taken all %d bytes that they may", maxSharedBytes)
	}
	return nil
}

// withEndedShares returns a key that is being written, and the revocations of the shares that it could no longer make.
func (m *Map) withEndedShares(maker *clusterpb.Key) []*clusterpb.Key {
	changed := []*clusterpb.Key{maker}
	for _, key := range m.keys {
		if key.Share != nil && !key.Revoked && key.Share.Maker == maker.AccessKey && RightOf(maker, key.Share.Namespace) < varvepb.Right_ADMIN {
			changed = append(changed, Revoked(key))
		}
	}
	return changed
}
