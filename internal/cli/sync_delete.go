package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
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
	files spool[string]
	// inTheWay are files, and folders with nothing to keep. aside has the names that the first of them have been given.
	inTheWay, aside []string
	// leftAside is what earlier runs have set aside.
	leftAside []string
	// begun is set once some have been deleted for their room.
	begun bool
}

// findUnwanted follows no link, and leaves what is not selected, or not under a folder, which may be "".
func (s *syncer) findUnwanted(ctx context.Context, root *os.Root, folder string, wanted *wanted) (*unwanted, error) {
	u := &unwanted{root: root}
	// blocking is the folder at a file's place that the walk is in, while it has shown nothing to keep. Its files are `blocked`.
	var blocking string
	var blocked []string
	leave := func() {
		if blocking != "" {
			u.inTheWay, blocking, blocked = append(u.inTheWay, blocking), "", nil
		}
	}
	keep := func() {
		for _, name := range blocked {
			u.files.add(name)
		}
		blocking, blocked = "", nil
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
		switch {
		case isAside(entry.Name()) && !wanted.files.has(within) && !wanted.folders.has(within):
			if blocking == "" {
				u.leftAside = append(u.leftAside, within)
			}
			return filepath.SkipDir
		case entry.IsDir() && matchesAny(s.exclude, within):
			keep()
			return filepath.SkipDir
		case entry.IsDir():
			if blocking == "" && wanted.files.hasLike(within) && !wanted.folders.has(within) {
				blocking = within
			}
		case isPartial(entry.Name()):
		case wanted.files.has(within) || !s.takes(within) || !strings.HasPrefix(within, folder):
			keep()
		default:
			info, err := entry.Info()
			if err != nil {
				return err
			}
			s.count(client.Difference{Path: within, Kind: deleted, SizeBefore: info.Size()})
			switch {
			case blocking != "":
				blocked = append(blocked, within)
			case wanted.files.hasLike(within) || wanted.folders.hasLike(within):
				u.inTheWay = append(u.inTheWay, within)
			default:
				u.files.add(within)
			}
		}
		return nil
	})
	leave()
	return u, cmp.Or(err, u.files.finish())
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
func (u *unwanted) deleteUnlike(wanted *wanted) bool {
	// Of each hash it keeps a shorter one, by which a file may only be spared in error.
	seed, firstSizes, firstHashes := maphash.MakeSeed(), map[int64][]int64{}, map[uint64]struct{}{}
	for listed, err := range wanted.listed.all() {
		if err != nil {
			return false
		}
		if blocks, size := listed.File.Blocks, listed.File.Size; len(blocks) > 0 {
			firstHashes[maphash.String(seed, blocks[0].SHA256)] = struct{}{}
			if !slices.Contains(firstSizes[size], blocks[0].Size) {
				firstSizes[size] = append(firstSizes[size], blocks[0].Size)
			}
		}
	}
	for name, err := range u.files.all() {
		if err != nil {
			break
		}
		mayBeWanted := func(bytes int64) bool {
			hash, err := u.hashStart(name, bytes)
			_, found := firstHashes[maphash.String(seed, hash)]
			return err != nil || found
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
	take := func(name string, remove func(string) error) error {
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
		return nil
	}
	for name, err := range u.files.all() {
		if err == nil {
			err = take(name, u.root.Remove)
		}
		if err != nil {
			return err
		}
	}
	for _, name := range slices.Concat(u.aside, u.leftAside) {
		if err := take(name, u.root.RemoveAll); err != nil {
			return err
		}
	}
	return used.sync(u.root)
}
