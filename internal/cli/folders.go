package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// walkFolder is filepath.WalkDir by inFolder, and tells each visit its path within dir. It follows dir itself if that is
// a link, and no other. `folder` is "" or ends in "/". One that cannot be listed is visited again, with the error.
// Files come in the byte order of their paths, as they do in a namespace's listing.
func walkFolder(dir, folder string, visit func(within string, entry fs.DirEntry, err error) error) error {
	place := inFolder(dir, folder)
	all, err := listNames(place)
	if err != nil {
		return visit(strings.TrimSuffix(folder, "/"), nil, err)
	}
	for _, name := range all {
		entry := folderEntry{name, place}
		err := visit(folder+entry.Name(), entry, nil)
		if err == nil && entry.IsDir() {
			err = walkFolder(dir, folder+name.sorted, visit)
		}
		if err != nil && !errors.Is(err, filepath.SkipDir) {
			return err
		}
	}
	return nil
}

// listedName is the least that can be kept of an entry, since one folder may have millions.
type listedName struct {
	// sorted ends in "/" for a folder.
	sorted string
	kind   fs.FileMode
}

func listNames(place string) ([]listedName, error) {
	const namesAtOnce = 4096
	folder, err := os.OpenFile(place, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	var all []listedName
	for {
		entries, err := folder.ReadDir(namesAtOnce)
		if errors.Is(err, io.EOF) {
			slices.SortFunc(all, func(a, b listedName) int { return strings.Compare(a.sorted, b.sorted) })
			return all, nil
		} else if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			name := listedName{entry.Name(), entry.Type()}
			if entry.IsDir() {
				name.sorted += "/"
			}
			all = append(all, name)
		}
	}
}

// folderEntry is an fs.DirEntry.
type folderEntry struct {
	listedName
	place string
}

func (e folderEntry) Name() string               { return strings.TrimSuffix(e.sorted, "/") }
func (e folderEntry) IsDir() bool                { return e.kind.IsDir() }
func (e folderEntry) Type() fs.FileMode          { return e.kind }
func (e folderEntry) Info() (fs.FileInfo, error) { return os.Lstat(e.place + e.Name()) }
