package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A folder whose inode is bad can be neither listed, removed nor renamed. Its successor has the same name within anewDir, and that
// one's within anewDir/anewDir. The last that exists is in use, also after an fsck has brought an earlier one back.
const (
	anewDir       = "anew"
	maxSuccessors = 3
)

func folderNames() []string { return []string{segmentsDir, largeDir, indexDir, tempDir} }

func successorPath(files vfs.FS, dir, name string, successors int) string {
	return files.PathJoin(slices.Concat([]string{dir}, slices.Repeat([]string{anewDir}, successors), []string{name})...)
}

func countSuccessors(files vfs.FS, dir, name string) (count int) {
	for ; count < maxSuccessors; count++ {
		// A folder that has lost its inode still has its name in its parent.
		parent := files.PathDir(successorPath(files, dir, name, count+1))
		if names, _ := files.List(parent); !slices.Contains(names, name) {
			break
		}
	}
	return count
}

func folderInUse(files vfs.FS, dir, name string) string {
	return successorPath(files, dir, name, countSuccessors(files, dir, name))
}

// findFolders comes before any other use of the disk. It gives up a folder of shards only for rot, which cannot pass, and if loss is accepted.
func (d *disk) findFolders(acceptLoss bool) error {
	// Without the list of successors, a folder that has been given up would pass for the one in use.
	if names, err := d.fs.List(d.dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if slices.Contains(names, anewDir) {
		if _, err := d.fs.List(d.path(anewDir)); err != nil {
			return err
		}
	}
	for _, name := range folderNames() {
		d.folders[name] = folderInUse(d.fs, d.dir, name)
		_, err := d.fs.List(d.folders[name])
		switch ofShards := name == segmentsDir || name == largeDir; {
		case !errs.BadInode(err) || ofShards && !errs.RottenInode(err):
		case ofShards && !acceptLoss:
			return errs.New(errs.Damaged, "the store's folder %s needs an fsck: %v", d.folders[name], err)
		default:
			if err := d.giveUpFolder(name, err); err != nil {
				return err
			}
		}
	}
	return errors.Join(d.takeBack(segmentsDir), d.takeBack(largeDir))
}

// takeBack moves into the folder in use whatever an fsck has brought back in those before it. Replay then finds the shards.
// What cannot be moved stays for the next start.
func (d *disk) takeBack(name string) error {
	for successors := range countSuccessors(d.fs, d.dir, name) {
		former, moved := successorPath(d.fs, d.dir, name, successors), 0
		files, _ := d.fs.List(former)
		for _, file := range files {
			to := d.path(name, file)
			if _, err := d.fs.Stat(to); errors.Is(err, fs.ErrNotExist) && d.fs.Rename(d.fs.PathJoin(former, file), to) == nil {
				moved++
			}
		}
		if moved == 0 {
			continue
		}
		d.log.Info("a folder that had been given up reads again, and its files are taken back", "from", former, "files", moved)
		if err := errors.Join(d.syncDir(d.path(name)), d.syncDir(former)); err != nil {
			return err
		}
	}
	return nil
}

// giveUpFolder erases nothing.
func (d *disk) giveUpFolder(name string, cause error) error {
	successors := countSuccessors(d.fs, d.dir, name) + 1
	if successors > maxSuccessors {
		return cause
	}
	path := successorPath(d.fs, d.dir, name, successors)
	err := d.fs.MkdirAll(path, 0o700)
	for parent := path; successors >= 0 && err == nil; successors-- {
		parent = d.fs.PathDir(parent)
		err = d.syncDir(parent)
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	d.log.Error("a folder of the store cannot be used, and an empty one takes its place", "old", d.folders[name], "new", path, "error", cause)
	d.folders[name] = path
	return nil
}

// hasBadFolder reports whether a folder that has no successor, and may have shards, cannot be listed.
func (d *disk) hasBadFolder() bool {
	folders := []string{d.dir, folderInUse(d.fs, d.dir, segmentsDir), folderInUse(d.fs, d.dir, largeDir)}
	if names, _ := d.fs.List(d.dir); slices.Contains(names, anewDir) {
		folders = append(folders, d.path(anewDir))
	}
	return slices.ContainsFunc(folders, func(folder string) bool {
		_, err := d.fs.List(folder)
		return errs.BadInode(err)
	})
}

// openDead lets a node serve its other roles. The store is as one whose disk has died since its start: it takes no shard,
// does not say which it lacks, and changes none of the files. An empty one in memory stands in for them.
func openDead(c Config, unread *disk, cause error) (*Store, error) {
	s, err := openOnDisk(Config{FS: vfs.NewMem(), Dir: "store", Log: c.Log, TidyEvery: c.TidyEvery})
	if err != nil {
		return nil, errors.Join(cause, err)
	}
	s.standsInFor = unread
	s.disk.fail(fmt.Errorf("a folder in %s cannot be read: %w", c.Dir, cause))
	return s, nil
}
