package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const partialPrefix, partialSuffix = ".varve-", ".partial"

// partialName is where a file grows until it is whole. It is the same each time, so that a repeat finds it.
func partialName(name string) string {
	sum := sha256.Sum256([]byte(path.Base(name)))
	return path.Join(path.Dir(name), partialPrefix+hex.EncodeToString(sum[:12])+partialSuffix)
}

func isPartial(base string) bool {
	return strings.HasPrefix(base, partialPrefix) && strings.HasSuffix(base, partialSuffix)
}

// comesLast reports whether a file is named like a partial one. The download of another would take it for its own.
func comesLast(name string) bool { return isPartial(path.Base(name)) }

// maxLinkBytes is Linux's limit on what a link says.
const maxLinkBytes = 4095

// fetcher downloads into one folder, and can reach nothing outside it.
type fetcher struct {
	client *client.Client
	// root is nil in a dry run, if there is no such folder yet.
	root   *os.Root
	bar    *progress
	dryRun bool
	// spell, in tests, stands for a file system that takes several names for one.
	spell func(name string) string
}

// download says how the local file differed, which has no Kind if it did not. A time alone is mended, and does not count.
func (f fetcher) download(ctx context.Context, seen seenFile, name string) (client.Difference, error) {
	file := seen.Address
	stat, err := seen.stat(ctx, f.client)
	if err != nil {
		return client.Difference{}, err
	}
	want := attributesIn(stat.Metadata)
	if link := f.linkAbove(name); link != "" && f.dryRun {
		return client.Difference{Path: name, Kind: added, SizeAfter: stat.Size}, nil
	} else if link != "" {
		return client.Difference{}, invalid("%s is a link, and nothing is written through one: remove it, or use sync --delete", inFolder(f.root.Name(), link))
	}
	if f.dryRun {
		d, _ := f.compare(ctx, stat.File, want, name)
		f.bar.done.Add(stat.Size)
		return d, nil
	}
	if err := f.checkApart(name, seen.lookalikes); err != nil {
		return client.Difference{}, err
	}
	if f.root, err = enter(f.root, path.Dir(name)); err != nil {
		return client.Difference{}, err
	}
	defer f.root.Close()
	base := path.Base(name)
	d, there := f.compare(ctx, stat.File, want, base)
	d.Path = name
	if there {
		if f.bar.done.Add(stat.Size); want.kind == kindLink {
			return d, nil
		}
		return d, want.applyTo(f.root, base)
	}
	if want.kind == kindLink {
		return d, f.makeLink(ctx, file, stat, base)
	}
	return d, f.makeFile(ctx, file, stat, want, base)
}

// enter makes a folder and opens it, by no link. What is done through it stays there, whatever links come meanwhile.
func enter(root *os.Root, folder string) (*os.Root, error) {
	first, rest, deeper := strings.Cut(folder, "/")
	if err := root.Mkdir(first, 0o777); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	inner, err := root.OpenRoot(first)
	if err != nil {
		return nil, err
	}
	opened, openedErr := inner.Stat(".")
	named, namedErr := root.Lstat(first)
	if err = errors.Join(openedErr, namedErr); err == nil && !os.SameFile(opened, named) {
		err = invalid("%s has become a link, and nothing is written through one", inFolder(root.Name(), first))
	}
	if err == nil && !deeper {
		return inner, nil
	}
	defer inner.Close()
	if err != nil {
		return nil, err
	}
	return enter(inner, rest)
}

// linkAbove returns the first of a file's folders that is a link, if any is. Root would follow one that stays inside it,
// and so another file of the download could be overwritten.
func (f fetcher) linkAbove(name string) string {
	for end := range name {
		if name[end] != '/' || f.root == nil {
			continue
		}
		if info, err := f.root.Lstat(name[:end]); err == nil && info.Mode()&os.ModeSymlink != 0 {
			return name[:end]
		}
	}
	return ""
}

// compare also reports whether the content is there, going by hashes. What cannot be read is not.
func (f fetcher) compare(ctx context.Context, remote client.File, want attributes, name string) (d client.Difference, there bool) {
	d = client.Difference{Path: name, Kind: added, SizeAfter: remote.Size}
	if f.root == nil {
		return d, false
	}
	info, err := f.root.Lstat(name)
	if err != nil || info.IsDir() {
		return d, false
	}
	d.Kind, d.SizeBefore = modified, info.Size()
	has := attributesOf(info)
	source := client.Opener(remote.Size, func() (io.ReadCloser, error) { return f.root.Open(name) })
	switch {
	case has.kind == kindLink && want.kind == kindLink:
		target, _ := f.root.Readlink(name)
		source = client.Bytes([]byte(target))
	case want.kind == kindLink || !info.Mode().IsRegular() || info.Size() != remote.Size:
		return d, false
	}
	blocks, err := source.BlocksLike(ctx, remote.Blocks)
	// Another download may have replaced it meanwhile, whose file must not get this one's mode and time.
	now, nowErr := f.root.Lstat(name)
	if there = errors.Join(err, nowErr) == nil && os.SameFile(info, now) && sameBlocks(blocks, remote.Blocks); there && has.kind == want.kind {
		d.Kind = ""
	}
	return d, there
}

// openAsSeen opens a file for one who goes by its Stat. In a branch or a transaction another file may have taken its place,
// whose bytes must not pass for those of the first.
func openAsSeen(ctx context.Context, c *client.Client, file client.Address, seen client.Stat) (*client.VerifiedReader, error) {
	r, err := c.OpenVerified(ctx, file.Pin(seen.At))
	if err == nil && (r.ETag != seen.ETag || r.ContentType != seen.ContentType || !maps.Equal(r.Metadata, seen.Metadata) || !maps.Equal(r.S3Headers, seen.S3Headers)) {
		_ = r.Close()
		return nil, replacedMeanwhile(file)
	}
	return r, err
}

// makeLink makes the link whatever it says. Nothing is written through it, and root allows no way out of the folder.
func (f fetcher) makeLink(ctx context.Context, file client.Address, stat client.Stat, name string) error {
	r, err := openAsSeen(ctx, f.client, file, stat)
	if err != nil {
		return err
	}
	defer r.Close()
	if r.Size > maxLinkBytes {
		return invalid("%s is marked as a link, but is too long for one", file)
	}
	target, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	temporary := partialName(name + rand.Text())
	if err := f.root.Symlink(string(target), temporary); err != nil {
		return err
	}
	if err = f.root.Rename(temporary, name); err != nil {
		_ = f.root.Remove(temporary)
	}
	return err
}

// makeFile gives the file its name only when it is whole and verified.
func (f fetcher) makeFile(ctx context.Context, file client.Address, stat client.Stat, want attributes, name string) error {
	out, partial, err := openPartial(f.root, name)
	if err != nil {
		return err
	}
	// The lock lasts until the file has its name.
	defer out.Close()
	err = f.complete(ctx, file, stat, out)
	if partial == partialName(name) && !hasName(out, f.root, partial) { // Another download may have begun under that name since.
		return cmp.Or(err, invalid("%s was removed while it was being written", inFolder(f.root.Name(), partial)))
	}
	if err == nil {
		err = want.applyTo(f.root, partial)
	}
	if err == nil {
		err = f.root.Rename(partial, name)
	}
	if err != nil && (partial != partialName(name) || !worthKeeping(out, err)) {
		_ = f.root.Remove(partial)
	}
	return err
}

func sameBlocks(a, b []client.Block) bool {
	return slices.EqualFunc(a, b, func(x, y client.Block) bool { return x.SHA256 == y.SHA256 })
}

// openPartial takes up what an earlier download left, unless another process is at work on it.
// A file that is itself named like a partial one takes up nothing, which could be another such file.
func openPartial(root *os.Root, name string) (*os.File, string, error) {
	partial := partialName(name)
	if info, err := root.Lstat(partial); !isPartial(name) && (err != nil || info.Mode().IsRegular()) {
		out, err := root.OpenFile(partial, os.O_RDWR|os.O_CREATE, 0o666)
		if err == nil && syscall.Flock(int(out.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil && hasName(out, root, partial) {
			if !hasOtherNames(out) {
				return out, partial, nil
			}
			_ = root.Remove(partial)
		}
		_ = out.Close()
	}
	partial = partialName(name + rand.Text())
	out, err := root.OpenFile(partial, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	return out, partial, err
}

// hasName finds a file that its last writer renamed just before letting go of it.
func hasName(file *os.File, root *os.Root, name string) bool {
	opened, openedErr := file.Stat()
	named, namedErr := root.Lstat(name)
	return errors.Join(openedErr, namedErr) == nil && os.SameFile(opened, named)
}

// hasOtherNames finds a file that may be whole and in use elsewhere, as after `cp -al`.
func hasOtherNames(file *os.File) bool {
	var status syscall.Stat_t
	return syscall.Fstat(int(file.Fd()), &status) == nil && status.Nlink > 1
}

func (f fetcher) complete(ctx context.Context, file client.Address, stat client.Stat, out *os.File) error {
	info, err := out.Stat()
	if err != nil {
		return err
	}
	var earlier io.ReaderAt
	if info.Size() > 0 {
		earlier = out
	}
	if err := f.client.Resume(ctx, file, stat, countingWriter{out, f.bar}, earlier); err != nil {
		return err
	}
	if earlier != nil {
		if err := out.Truncate(stat.Size); err != nil {
			return err
		}
	}
	// Some file systems report a failed write only on closing. Closing a second handle hears of it, and keeps the lock.
	second, err := syscall.Dup(int(out.Fd()))
	if err != nil {
		return err
	}
	return syscall.Close(second)
}

// worthKeeping reports whether a download has got somewhere, and may well succeed if it is repeated.
func worthKeeping(partial *os.File, cause error) bool {
	info, err := partial.Stat()
	return err == nil && info.Size() > 0 && (errs.Is(cause, errs.Unavailable) || errs.Is(cause, errs.Overloaded))
}
