package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// A download that has succeeded is on the disk. Each file is synced before it gets its name, and each folder once, at the end.

// syncFile takes a file system that cannot sync, as some that are remote, at its word.
func syncFile(file *os.File) error {
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// syncOpened takes what an Open has returned. A folder that may be written and not read cannot be synced.
func syncOpened(file *os.File, err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(syncFile(file), file.Close())
}

// folderAbove is filepath.Dir, but leaves link/.. to the system.
func folderAbove(name string) string {
	above, _ := filepath.Split(strings.TrimRight(name, "/"))
	return cmp.Or(above, ".")
}

// makeFolder is os.MkdirAll, and puts the names of the new folders on the disk.
func makeFolder(dir string) error {
	var changed []string
	for name := dir; name != "."; name = folderAbove(name) {
		if _, err := os.Stat(name); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		changed = append(changed, folderAbove(name))
	}
	err := os.MkdirAll(dir, 0o777)
	for i := 0; err == nil && i < len(changed); i++ {
		err = syncOpened(os.Open(changed[i]))
	}
	return err
}

// usedFolders are those on the way to a download's files.
type usedFolders struct{ names sync.Map }

func (u *usedFolders) add(file string) {
	for known := false; !known; {
		file = path.Dir(file)
		_, known = u.names.LoadOrStore(file, nil)
	}
}

func (u *usedFolders) sync(root *os.Root) error {
	for name := range u.names.Range {
		if err := syncOpened(root.Open(name.(string))); err != nil {
			return err
		}
	}
	return nil
}
