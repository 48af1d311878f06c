package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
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
	// beforeRename, in tests, lets another process act just before a partial file is renamed.
	beforeRename func()
}

// download says how the local file differed, which has no Kind if it did not. A time alone is mended, and does not count.
func (f fetcher) download(ctx context.Context, file seenFile) (client.Difference, error) {
	in := &lastFolder{top: f}
	defer in.close()
	d, lacking, err := in.examine(ctx, file)
	if lacking {
		err = in.save(ctx, file)
	}
	if err != nil {
		return d, err
	}
	return d, syncOpened(f.root.Open(path.Dir(file.local)))
}

// downloadBatch is download for each file, with one request for those that are lacking. `done` is told of each, and may end it.
func (f fetcher) downloadBatch(ctx context.Context, files []seenFile, done func(seenFile, client.Difference, error) error) error {
	in := &lastFolder{top: f}
	defer in.close()
	var wanted []seenFile
	var differences []client.Difference
	for _, file := range files {
		if d, lacking, err := in.examine(ctx, file); lacking {
			wanted, differences = append(wanted, file), append(differences, d)
		} else if err := done(file, d, err); err != nil {
			return err
		}
	}
	in.close() // While the request is out, the folder may be moved or replaced.
	read, readErr := readBatch(ctx, f.client, wanted)
	for i, file := range read {
		if err := done(file, differences[i], in.save(ctx, file)); err != nil {
			return err
		}
	}
	return readErr
}

// lastFolder keeps the folder of one file open for the next, which as a rule lies in it too.
type lastFolder struct {
	top  fetcher
	name string
	root *os.Root
}

// of returns a fetcher into the file's own folder, which it makes.
func (l *lastFolder) of(file seenFile) (in fetcher, err error) {
	if name := path.Dir(file.local); l.root == nil || l.name != name {
		l.close()
		if link := l.top.linkAbove(file.local); link != "" {
			return in, invalid("%s is a link, and nothing is written through one: remove it, or use sync --delete", inFolder(l.top.root.Name(), link))
		}
		l.name = name
		l.root, err = enter(l.top.root, name)
	}
	in = l.top
	in.root = l.root
	return in, err
}

func (l *lastFolder) close() {
	if l.root != nil {
		_ = l.root.Close()
		l.root = nil
	}
}

// examine reports whether a file's content must be saved. If it is there, it is given its attributes.
func (l *lastFolder) examine(ctx context.Context, file seenFile) (d client.Difference, lacking bool, err error) {
	f, want := l.top, attributesIn(file.stat.Metadata)
	switch {
	case ctx.Err() != nil:
		return d, false, interrupted(ctx)
	case f.dryRun && f.linkAbove(file.local) != "":
		return client.Difference{Path: file.local, Kind: added, SizeAfter: file.stat.Size}, false, nil
	case f.dryRun:
		d, _ = f.compare(ctx, file.stat.File, want, file.local)
		f.bar.done.Add(file.stat.Size)
		return d, false, nil
	}
	if err := f.checkApart(file.local, file.lookalikes); err != nil {
		return d, false, err
	}
	if f, err = l.of(file); err != nil {
		return d, false, err
	}
	base := path.Base(file.local)
	d, there := f.compare(ctx, file.stat.File, want, base)
	if d.Path = file.local; !there {
		return d, true, nil
	}
	if f.bar.done.Add(file.stat.Size); want.kind == kindLink {
		return d, false, nil
	}
	// Whoever wrote it may not have synced it.
	return d, false, cmp.Or(want.applyTo(f.root, base), syncOpened(f.root.Open(base)))
}

func (l *lastFolder) save(ctx context.Context, file seenFile) error {
	f, err := l.of(file)
	if err != nil {
		return err
	}
	want := attributesIn(file.stat.Metadata)
	if want.kind == kindLink {
		return f.makeLink(ctx, file, path.Base(file.local))
	}
	return f.makeFile(ctx, file, want, path.Base(file.local))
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

// makeLink makes the link whatever it says. Nothing is written through it, and root allows no way out of the folder.
func (f fetcher) makeLink(ctx context.Context, file seenFile, name string) error {
	r, err := file.open(ctx, f.client)
	if err != nil {
		return err
	}
	defer r.Close()
	if file.stat.Size > maxLinkBytes {
		return invalid("%s is marked as a link, but is too long for one", file.Address)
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
func (f fetcher) makeFile(ctx context.Context, file seenFile, want attributes, name string) error {
	out, partial, err := openPartial(f.root, name)
	if err != nil {
		return err
	}
	// The lock lasts until the file has its name.
	defer out.Close()
	err = f.complete(ctx, file, out)
	if partial == partialName(name) {
		if err != nil && worthKeeping(out, err) {
			return err
		}
		var gone error
		if partial, gone = f.withdraw(out, partial); gone != nil {
			return cmp.Or(err, gone)
		}
	}
	if err == nil {
		err = want.applyTo(f.root, partial)
	}
	if err == nil {
		err = f.root.Rename(partial, name)
	}
	if err != nil {
		_ = f.root.Remove(partial)
	}
	return err
}

// withdraw gives a partial file a name that no other download knows. Under the shared one, it may be deleted at any moment, and
// another download may begin there. So only a look after the move tells whose file it is.
func (f fetcher) withdraw(out *os.File, shared string) (private string, _ error) {
	private = partialName(shared + rand.Text())
	gone := invalid("%s was removed while it was being written", inFolder(f.root.Name(), shared))
	if !hasName(out, f.root, shared) {
		return "", gone
	}
	if f.beforeRename != nil {
		f.beforeRename()
	}
	if err := f.root.Rename(shared, private); errors.Is(err, os.ErrNotExist) {
		return "", gone
	} else if err != nil || hasName(out, f.root, private) {
		return private, err
	}
	// The other gets it back, or else fails as this one does.
	_, _ = f.root.Link(private, shared), f.root.Remove(private)
	return "", gone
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

func (f fetcher) complete(ctx context.Context, file seenFile, out *os.File) error {
	info, err := out.Stat()
	if err != nil {
		return err
	}
	var earlier io.ReaderAt
	if info.Size() > 0 {
		earlier = out
	}
	if err := file.writeTo(ctx, f.client, countingWriter{out, f.bar}, earlier); err != nil {
		return err
	}
	if earlier != nil {
		if err := out.Truncate(file.stat.Size); err != nil {
			return err
		}
	}
	if err := syncFile(out); err != nil {
		return err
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
