package membership

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const (
	identityFile      = "identity"
	spareIdentityFile = "identity.spare"
	mapFile           = "map"
)

// LoadIdentity reads the identity in a folder, or returns nil if there is none. It mends either copy from the
// other, and fails with ErrChecksum if there is one but no sound one.
func LoadIdentity(files vfs.FS, dir string) (*membershippb.Identity, error) {
	identity, spare := &membershippb.Identity{}, &membershippb.Identity{}
	err, spareErr := LoadRecord(files, dir, identityFile, identity), LoadRecord(files, dir, spareIdentityFile, spare)
	lost := func(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrChecksum) }
	switch {
	case err == nil && spareErr == nil && proto.Equal(identity, spare):
		return identity, nil
	case err == nil:
	case errors.Is(err, syscall.EIO) && spareErr == nil:
		// Without a sound spare this is no proof of loss, since the whole disk may be failing reads for a while.
		identity = spare
	case !lost(err):
		return nil, err
	case spareErr == nil:
		identity = spare
	case !lost(spareErr):
		return nil, spareErr
	case errors.Is(err, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist):
		return nil, nil
	default:
		return nil, errors.Join(err, spareErr)
	}
	_ = SaveIdentity(files, dir, identity) // One copy will do for a start on a full disk.
	return identity, nil
}

// PeekIdentity returns a sound copy of the identity in a folder, or nil. It changes nothing.
func PeekIdentity(files vfs.FS, dir string) *membershippb.Identity {
	for _, name := range []string{identityFile, spareIdentityFile} {
		if identity := new(membershippb.Identity); LoadRecord(files, dir, name, identity) == nil {
			return identity
		}
	}
	return nil
}

// HasOlderRecords reports whether a folder was written by a build that recorded no formats. It changes nothing.
func HasOlderRecords(files vfs.FS, dir string) bool {
	for name, record := range map[string]message{
		identityFile: &membershippb.Identity{}, spareIdentityFile: &membershippb.Identity{}, mapFile: &clusterpb.Delta{},
	} {
		if errors.Is(LoadRecord(files, dir, name, record), ErrOlderFormat) {
			return true
		}
	}
	return false
}

// SaveIdentity replaces the identity in a folder, atomically and durably. Nothing is done on its strength until
// both copies are written, so after a crash between the two either may be believed.
func SaveIdentity(files vfs.FS, dir string, identity *membershippb.Identity) error {
	if err := SaveRecord(files, dir, identityFile, identity); err != nil {
		return err
	}
	return SaveRecord(files, dir, spareIdentityFile, identity)
}

// MendIdentity writes a running node's identity anew if either copy has rotted. One that is missing is left so,
// since its volume may be unmounted.
func MendIdentity(files vfs.FS, dir string, identity *membershippb.Identity) (rotten bool, err error) {
	for _, name := range []string{identityFile, spareIdentityFile} {
		if errors.Is(LoadRecord(files, dir, name, &membershippb.Identity{}), ErrChecksum) {
			return true, SaveIdentity(files, dir, identity)
		}
	}
	return false, nil
}

// LoadMap returns a cache with the map that the node last saved. A map can be fetched again,
// so one that is missing or damaged is no error, and leaves the cache empty. An empty clusterID takes any map.
func LoadMap(files vfs.FS, dir, clusterID string, log *slog.Logger) *cluster.Cache {
	maps := cluster.NewCache()
	saved := &clusterpb.Delta{}
	switch err := LoadRecord(files, dir, mapFile, saved); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		log.Warn("the saved map is damaged, and will be fetched again", "error", err)
	case saved.ClusterId != clusterID && clusterID != "":
		log.Warn("the saved map is of another cluster, and will be fetched again", "cluster", saved.ClusterId)
	default:
		maps.Merge(saved)
		maps.Promise(saved.PromisedEra)
	}
	return maps
}

// These keep the saving of a large map, which every node writes whole and syncs, rare and below a MiB a second.
const restPerNamespace, restPerNode = 200 * time.Microsecond, 5 * time.Millisecond

// saveMaps saves a change at once after a quiet spell, and a run of changes once in a while.
func (m *Member) saveMaps(ctx context.Context) {
	var savedEpoch uint64
	for {
		changed := m.Maps.Changed()
		stopping := ctx.Err() != nil
		if current := m.Maps.Map(); current.Epoch() > savedEpoch {
			if err := m.saveMap(); err != nil {
				m.Log.Warn("cannot save the map", "error", err)
			} else {
				savedEpoch = current.Epoch()
			}
			pause(ctx, m.round/4+time.Duration(len(current.Namespaces()))*restPerNamespace+time.Duration(len(current.Nodes()))*restPerNode, nil)
		}
		if stopping {
			m.saving.Lock()
			m.closed = true
			m.saving.Unlock()
			return
		}
		pause(ctx, pulse.Next(m.DownAfter), changed)
	}
}

// saveMap writes the map as it is now, with the era that the node has promised.
func (m *Member) saveMap() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	return m.writeMap()
}

// writeMap needs `saving`.
func (m *Member) writeMap() error {
	whole, err := m.Maps.Map().CheckedSince(0)
	if err != nil {
		return err
	}
	whole.PromisedEra = m.Maps.Era()
	err = SaveRecord(m.FS, m.Dir, mapFile, whole)
	if err == nil {
		m.savedEpoch = whole.Epoch
	}
	return err
}
