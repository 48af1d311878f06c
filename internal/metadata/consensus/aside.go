package consensus

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
)

// A damaged log and its tables are moved into a folder beside them. While that is named blankFolder, the host has
// forgotten which replicas it had and makes none, so a crash at any step leads back to the same state. Forget gives
// the folder a name of its own.
const (
	asidePrefix = "damaged-"
	blankFolder = asidePrefix + "new"
	// maxAsides ends the attempts on a disk that damages whatever it is given.
	maxAsides         = 4
	forgettingsAtOnce = 256
)

// Open brings back every replica on the disk. It fails if the log or the tables have gone missing, as on a volume that
// is not mounted. If they are damaged it fails too, or with Config.Heal sets them aside and returns a blank host.
// With Config.Heal, a file or a folder that cannot be read gives a host that has failed, and is Soundness.Unreadable.
func Open(config Config) (*Host, error) {
	config = config.withDefaults()
	h, err := openOrSetAside(config)
	if !config.Heal || !config.MustExist || !errs.BadInode(err) {
		return h, err
	}
	if h, err = openOrSetAside(config); errs.BadInode(err) {
		return openUnreadable(config, err)
	}
	return h, err
}

func openOrSetAside(config Config) (*Host, error) {
	blank, err := moveAside(config)
	if err != nil {
		return nil, err
	}
	h, err := open(config, blank)
	if !config.Heal || blank || !isDamage(err) {
		return h, err
	}
	config.Log.Error("the log or the tables are damaged, and are set aside", "error", err)
	if markErr := markBlank(config); markErr != nil {
		return nil, errors.Join(err, markErr)
	}
	return openOrSetAside(config)
}

// SetAside gives up every replica here. They stop now, and the next Open returns a blank host.
func (h *Host) SetAside() error {
	if err := markBlank(h.config); err != nil {
		h.fail(err)
		h.integrity.failed(err) // It may have stopped already, for damage that now cannot be mended here.
		return err
	}
	h.cancel(errs.New(errs.Unavailable, "this node's replicas are damaged, and are being rebuilt"))
	return nil
}

func markBlank(c Config) error {
	folders, err := asides(c)
	if err != nil {
		return err
	}
	if len(folders) >= maxAsides {
		return fmt.Errorf("%s has been damaged %d times before it could be mended; replace its disk", c.Dir, len(folders)+1)
	}
	if err := c.FS.MkdirAll(c.FS.PathJoin(c.Dir, blankFolder), 0o750); err != nil {
		return err
	}
	return syncDir(c.FS, c.Dir)
}

// moveAside reports whether the host is to be blank, and if so clears the way for it.
func moveAside(c Config) (blank bool, err error) {
	aside := c.FS.PathJoin(c.Dir, blankFolder)
	if _, err := c.FS.Stat(aside); err != nil {
		return false, ignoreMissing(err)
	}
	for _, part := range []string{logFolder, tablesFolder} {
		from, to := c.FS.PathJoin(c.Dir, part), c.FS.PathJoin(aside, part)
		if _, err = c.FS.Stat(to); err == nil {
			err = c.FS.RemoveAll(from) // It is of an earlier blank host.
		} else if ignoreMissing(err) == nil {
			err = c.FS.Rename(from, to)
		}
		if ignoreMissing(err) != nil {
			return false, err
		}
	}
	return true, errors.Join(syncDir(c.FS, aside), syncDir(c.FS, c.Dir))
}

// Forget ends a host's blankness. It is given, for each group, an ID no lower than any that this incarnation may
// have had there. They count as dropped, since a replica that began again empty could undo a vote or a commit.
func (h *Host) Forget(spent map[uint64]ReplicaID) error {
	if !h.integrity.blank.Load() {
		return nil
	}
	var work errgroup.Group
	work.SetLimit(forgettingsAtOnce)
	for group, id := range spent {
		work.Go(func() error {
			return h.reset(group, id, func(s *raftlog.State) { s.Dropped, s.Condemned = true, "it was set aside" })
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	c := h.config
	if err := c.FS.Rename(c.FS.PathJoin(c.Dir, blankFolder), c.FS.PathJoin(c.Dir, asidePrefix+rand.Text())); err != nil {
		return err
	}
	if err := syncDir(c.FS, c.Dir); err != nil {
		h.fail(err)
		return err
	}
	h.integrity.blank.Store(false)
	return nil
}

// HasAside reports whether a damaged log and tables are being kept.
func (h *Host) HasAside() (bool, error) {
	folders, err := asides(h.config)
	return len(folders) > 0, err
}

// RemoveAside deletes them. It is for when all of their groups are whole without them.
func (h *Host) RemoveAside() error {
	folders, err := asides(h.config)
	for _, folder := range folders {
		err = errors.Join(err, h.config.FS.RemoveAll(folder))
	}
	return err
}

func asides(c Config) (paths []string, err error) {
	names, err := c.FS.List(c.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, asidePrefix) && name != blankFolder {
			paths = append(paths, c.FS.PathJoin(c.Dir, name))
		}
	}
	return paths, err
}

// isEmpty tells a folder that is gone, or a volume that is not mounted, from one that has lost some of its files.
func isEmpty(files vfs.FS, dir string) (bool, error) {
	names, err := files.List(dir)
	return len(names) == 0 || len(names) == 1 && names[0] == "lost+found", ignoreMissing(err)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
