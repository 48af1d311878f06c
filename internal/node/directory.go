package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// Beside these, a node's directory holds its formats, the identity and the map, which belong to membership, the witness's ledger,
// and the small files that consensus keeps beside its folder.
const (
	lockFile    = "lock"
	spoolFile   = "spool"
	storeFolder = "store"
	metaFolder  = "meta"
)

// lockDirectory makes the directory if need be, and keeps other processes out of it.
func lockDirectory(files vfs.FS, dir string) (io.Closer, error) {
	if err := makeDirectory(files, dir); err != nil {
		return nil, fmt.Errorf("make the node's directory: %w", err)
	}
	lock, err := files.Lock(files.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another node running in it? %w", dir, err)
	}
	return lock, nil
}

// makeDirectory syncs the parent of each folder that it makes, or a loss of power could take the whole node away.
func makeDirectory(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDirectory(files, parent); err != nil {
		return err
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDirectory(files, parent)
}

func syncDirectory(files vfs.FS, dir string) error {
	folder, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// openIdentity returns the directory's identity, which it makes if the directory is new. It refuses a directory that
// has lost a part: such a node would break the promises that its incarnation made, or keep those of another.
// A folder that is there may still be blank; only its role can tell, and checks when it opens.
func (n *node) openIdentity() (*membershippb.Identity, error) {
	files, dir := n.FS, n.Dir
	const remedy = "put it back, or move the whole directory aside so that the node joins as a new disk"
	identity, err := membership.LoadIdentity(files, dir)
	if errors.Is(err, membership.ErrChecksum) {
		n.rolledBack = &membership.RolledBack{Reason: "both copies of its identity are damaged"}
		return &membershippb.Identity{}, nil
	}
	if err != nil {
		return nil, errs.New(errs.Damaged, "the node's identity is unreadable (%v); %s", err, remedy)
	}
	for _, role := range []struct {
		folder string
		held   bool
	}{{storeFolder, identity.GetNode().GetStore()}, {metaFolder, identity.GetNode().GetMeta()}} {
		path := files.PathJoin(dir, role.folder)
		names, err := files.List(path)
		switch {
		case errs.BadInode(err) && identity.GetHasRun(): // Its role sees to that.
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case identity == nil && len(names) > 0:
			return nil, errs.New(errs.Damaged, "%s holds data, but the identity file beside it is gone; %s", path, remedy)
		case identity.GetHasRun() && role.held && len(names) == 0:
			return nil, errs.New(errs.Damaged, "node %s has run here, but %s is gone; %s", identity.Node.Name, path, remedy)
		}
	}
	if identity != nil {
		return identity, nil
	}
	identity, n.newborn = membership.NewIdentity(), true
	return identity, membership.SaveIdentity(files, dir, identity)
}

// scrubIdentity looks as often as the log and the tables are scrubbed. Only a start reads the identity, so rot in it would
// otherwise add up unseen, and cost the whole disk when the node next restarts, which may be along with others.
func (n *node) scrubIdentity(ctx context.Context) {
	ticker := time.NewTicker(min(n.CompareEvery, n.ScrubEvery))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		n.saved.mu.Lock()
		rotten, err := membership.MendIdentity(n.FS, n.Dir, n.saved.identity)
		n.saved.mu.Unlock()
		if rotten {
			n.Log.Warn("the node's identity was damaged, and is written anew", "error", err)
		}
	}
}
