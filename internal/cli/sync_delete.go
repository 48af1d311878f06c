package cli

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A sync downwards deletes only once all that it wants is on the disk, since an unwanted file may be the last copy of a renamed one.
// What stands in the way of a download, as when a file has become a folder, waits under another name until then.

const asideSuffix = ".replaced"

func isAside(base string) bool {
	const randomLetters, alphabet = 26, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" // Those of rand.Text.
	rest, begins := strings.CutPrefix(base, partialPrefix)
	random, ends := strings.CutSuffix(rest, asideSuffix)
	return begins && ends && len(random) >= randomLetters && strings.Trim(random, alphabet) == ""
}

// unwanted is what a sync is to delete in its folder.
type unwanted struct {
	root  *os.Root
	files []string
	// inTheWay are files, and folders with nothing to keep. aside has the names that the first of them have been given.
	inTheWay, aside []string
	// leftAside is what earlier runs have set aside.
	leftAside []string
	// begun is set once some have been deleted for their room.
	begun bool
}

// places knows the paths of a download, also as a file system that ignores case sees them.
type places struct{ files, folders, likeFiles, likeFolders map[string]bool }

func placesOf(files []*seenFile) places {
	p := places{map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, file := range files {
		p.files[file.local], p.likeFiles[looksOf(file.local)] = true, true
		for folder := path.Dir(file.local); !p.folders[folder]; folder = path.Dir(folder) {
			p.folders[folder], p.likeFolders[looksOf(folder)] = true, true
		}
	}
	return p
}

// findUnwanted follows no link, and leaves what is not selected, or not under a folder, which may be "".
func (s *syncer) findUnwanted(ctx context.Context, root *os.Root, folder string, files []*seenFile) (*unwanted, error) {
	u, wanted := &unwanted{root: root}, placesOf(files)
	// blocking is the folder at a file's place that the walk is in, while it has shown nothing to keep. Its files follow the first `before`.
	blocking, before := "", 0
	leave := func() {
		if blocking != "" {
			u.inTheWay, u.files, blocking = append(u.inTheWay, blocking), u.files[:before], ""
		}
	}
	err := walkFolder(root.Name(), "", func(within string, entry fs.DirEntry, err error) error {
		if ctx.Err() != nil {
			return interrupted(ctx)
		} else if err != nil {
			return err
		}
		if !strings.HasPrefix(within, blocking+"/") {
			leave()
		}
		switch looks := looksOf(within); {
		case isAside(entry.Name()) && !wanted.files[within] && !wanted.folders[within]:
			if blocking == "" {
				u.leftAside = append(u.leftAside, within)
			}
			return filepath.SkipDir
		case entry.IsDir() && matchesAny(s.exclude, within):
			blocking = ""
			return filepath.SkipDir
		case entry.IsDir():
			if blocking == "" && wanted.likeFiles[looks] && !wanted.folders[within] {
				blocking, before = within, len(u.files)
			}
		case isPartial(entry.Name()):
		case wanted.files[within] || !s.takes(within) || !strings.HasPrefix(within, folder):
			blocking = ""
		default:
			info, err := entry.Info()
			if err != nil {
				return err
			}
			s.count(client.Difference{Path: within, Kind: deleted, SizeBefore: info.Size()})
			if blocking == "" && (wanted.likeFiles[looks] || wanted.likeFolders[looks]) {
				u.inTheWay = append(u.inTheWay, within)
			} else {
				u.files = append(u.files, within)
			}
		}
		return nil
	})
	leave()
	return u, err
}

func (u *unwanted) makeRoom() error {
	for _, name := range u.inTheWay {
		aside := path.Join(path.Dir(name), partialPrefix+rand.Text()+asideSuffix)
		if err := u.root.Rename(name, aside); err != nil {
			return err
		}
		u.aside = append(u.aside, aside)
	}
	return nil
}

// deleteUnlike is for a disk that is full. It deletes the files that cannot be a copy of a wanted one, and reports whether there were any.
func (u *unwanted) deleteUnlike(wanted []*seenFile) bool {
	firstSizes, firstHashes := map[int64][]int64{}, map[string]bool{}
	for _, file := range wanted {
		if blocks, size := file.stat.Blocks, file.stat.Size; len(blocks) > 0 {
			if firstHashes[blocks[0].SHA256] = true; !slices.Contains(firstSizes[size], blocks[0].Size) {
				firstSizes[size] = append(firstSizes[size], blocks[0].Size)
			}
		}
	}
	for _, name := range u.files {
		mayBeWanted := func(bytes int64) bool {
			hash, err := u.hashStart(name, bytes)
			return err != nil || firstHashes[hash]
		}
		info, err := u.root.Lstat(name)
		if err == nil && info.Mode().IsRegular() && !slices.ContainsFunc(firstSizes[info.Size()], mayBeWanted) && u.root.Remove(name) == nil {
			u.begun = true
		}
	}
	return u.begun
}

func (u *unwanted) hashStart(name string, bytes int64) (string, error) {
	file, err := u.root.Open(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.CopyN(sum, file, bytes)
	return hex.EncodeToString(sum.Sum(nil)), err
}

// putBack follows a download that has failed, and adds to its error what could not have its name again.
func (u *unwanted) putBack(cause error) error {
	failure := errs.From(localError(cause), errs.Invalid).CloneVT()
	if !u.begun {
		failure.Message += "; nothing was deleted"
	}
	for i, aside := range u.aside {
		name := u.inTheWay[i]
		removeEmptyFolders(u.root, name)
		if _, err := u.root.Lstat(name); !errors.Is(err, fs.ErrNotExist) || u.root.Rename(aside, name) != nil {
			failure.Message += fmt.Sprintf("; the earlier %q is kept as %q until a sync succeeds", name, aside)
		}
	}
	return failure
}

func removeEmptyFolders(root *os.Root, top string) {
	if info, err := root.Lstat(top); err != nil || !info.IsDir() {
		return
	}
	folders := []string{top}
	_ = walkFolder(root.Name(), top+"/", func(within string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			folders = append(folders, within)
		}
		return nil
	})
	for _, folder := range slices.Backward(folders) {
		_ = root.Remove(folder) // One that is not empty stays.
	}
}

// delete takes a folder away with its last file.
func (u *unwanted) delete(ctx context.Context) error {
	var used usedFolders
	for i, name := range slices.Concat(u.files, u.aside, u.leftAside) {
		remove := u.root.RemoveAll
		if i < len(u.files) {
			remove = u.root.Remove
		}
		if ctx.Err() != nil {
			return interrupted(ctx)
		} else if err := remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for folder := path.Dir(name); folder != "."; folder = path.Dir(folder) {
			if err := u.root.Remove(folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
				break
			}
			used.names.Delete(folder)
			name = folder
		}
		used.add(name)
	}
	return used.sync(u.root)
}
