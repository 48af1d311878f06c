package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	parallelFiles = 8
	pageFiles     = 10_000
)

// tally is the result of a command that reads files.
type tally struct {
	// Version is the version of the namespace that was read.
	Version uint64 `json:"version"`
	// Transaction is set if that, or a branch, was read, over its base at Version.
	Transaction string `json:"transaction,omitempty"`
	Files       int    `json:"files"`
	Bytes       int64  `json:"bytes"`
	// Folder is set if a snapshot of only that was read.
	Folder string `json:"folder,omitempty"`
	// Skipped counts the files that were there already.
	Skipped int `json:"skipped,omitempty"`
	// Renamed holds, by its path within the folder, the name of each file that could not be saved under its own.
	Renamed map[string]string `json:"renamed,omitempty"`
}

func (t tally) String() string {
	if t.Transaction != "" {
		return fmt.Sprintf("%s (%s) of %s", count(t.Files, "file"), formatBytes(t.Bytes), t.Transaction)
	}
	return fmt.Sprintf("%s (%s) of version %d", count(t.Files, "file"), formatBytes(t.Bytes), t.Version)
}

// transactionOf returns the ref of a transaction or a branch. If it cannot tell, the read that goes with it says why.
func transactionOf(ctx context.Context, c *client.Client, address client.Address) string {
	if changing, _ := c.MayChange(ctx, address); changing {
		return address.Ref
	}
	return ""
}

// walk visits every file of a folder at one version, several batches at once, until a visit fails. It leaves out what is not chosen.
// It takes no path on trust: each is well formed and lies within the folder. Only a whole namespace may be empty.
// If the files are to be saved, each is given its lookalikes.
func walk(ctx context.Context, c *client.Client, folder client.Address, chosen *selection, toSave bool, bar *progress,
	visit func(context.Context, []seenFile) error,
) (t tally, err error) {
	err = visitBatches(ctx, visit, func(ctx context.Context, add func(seenFile)) (err error) {
		if !toSave {
			t, err = listFolder(ctx, c, folder, chosen, bar, add)
			return err
		}
		sieve := newSieve(add)
		defer sieve.close()
		t, err = listFolder(ctx, c, folder, chosen, bar, sieve.add)
		if err != nil {
			return err
		}
		return sieve.finish()
	})
	return t, err
}

// visitBatches visits the files that `list` adds, while it adds more.
func visitBatches(ctx context.Context, visit func(context.Context, []seenFile) error, list func(ctx context.Context, add func(seenFile)) error) error {
	group, visiting := errgroup.WithContext(ctx)
	group.SetLimit(1 + parallelFiles)
	batches := batcher{emit: func(files []seenFile) { group.Go(func() error { return visit(visiting, files) }) }}
	var last []seenFile
	group.Go(func() error {
		err := list(visiting, func(file seenFile) {
			if comesLast(file.local) {
				last = append(last, file)
			} else {
				batches.add(file)
			}
		})
		if err == nil {
			batches.flush()
		}
		return err
	})
	err := group.Wait()
	for i := 0; err == nil && i < len(last); i++ {
		err = visit(ctx, last[i:i+1])
	}
	return err
}

// listFolder is the listing of a walk. It has blocks and metadata, so a file can be compared without a request of its own.
func listFolder(ctx context.Context, c *client.Client, folder client.Address, chosen *selection, bar *progress, add func(seenFile)) (tally, error) {
	t := tally{Transaction: transactionOf(ctx, c, folder)}
	unplaced := map[string]*client.File{}
	files := layout{place: func(path, local string) {
		file := seenFile{Address: folder.Pin(t.Version).WithPath(path), stat: client.Stat{File: *unplaced[path], At: t.Version}}
		delete(unplaced, path)
		file.local = strings.TrimPrefix(local, folder.Path)
		add(file)
	}}
	for page, err := range c.Pages(ctx, folder, client.ListOptions{Recursive: true, Blocks: true, Metadata: true, Limit: pageFiles}) {
		if err != nil {
			return t, err
		}
		page.Files = slices.DeleteFunc(page.Files, func(file client.File) bool { return !chosen.takes(strings.TrimPrefix(file.Path, folder.Path)) })
		for _, file := range page.Files {
			if names.CheckPath(file.Path) != nil || !strings.HasPrefix(file.Path, folder.Path) {
				return t, invalid("the listing of %s holds the impossible path %q", folder, file.Path)
			}
			t.Bytes += file.Size
		}
		t.Version, t.Folder, t.Files = page.At, page.Folder, t.Files+len(page.Files)
		bar.total.Store(t.Bytes)
		for i, file := range page.Files {
			if ctx.Err() != nil {
				return t, interrupted(ctx)
			}
			unplaced[file.Path] = &page.Files[i]
			files.add(file.Path)
		}
	}
	files.finish()
	if t.Files == 0 && chosen.checkUnused() != nil {
		return t, errs.New(errs.NotFound, "no file under %s is chosen by --include and --exclude", folder)
	}
	if t.Files == 0 && folder.Path != "" {
		return t, errs.New(errs.NotFound, "there is no file under %s", folder)
	}
	return t, nil
}

// suggestRecursive explains an error that comes of taking a folder for a file.
func suggestRecursive(ctx context.Context, c *client.Client, file client.Address, err error) error {
	if !errs.Is(err, errs.NotFound) || isFolder(file.Path) {
		return err
	}
	if found, _ := c.Resolve(ctx, file); isFolder(found.Path) {
		return errs.New(errs.NotFound, "%s is a folder, not a file: use -r to act on all that is in it", file)
	}
	return err
}

// casualties are the files that could not be read, while the others went on.
type casualties struct {
	mu    sync.Mutex
	paths []*varvepb.PathVersion
	// worst is the first error, or the first that is damage.
	worst *errs.Error
}

func (c *casualties) add(file client.Address, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := errs.From(err, errs.Unavailable)
	if c.worst == nil || e.Code == errs.Damaged && c.worst.Code != errs.Damaged {
		c.worst = e
	}
	path := &varvepb.PathVersion{Path: file.Path}
	if len(e.Paths) == 1 {
		path.Version = e.Paths[0].Version
	}
	c.paths = append(c.paths, path)
}

// absorb keeps an error that concerns only this file, since the others are worth all the more. It returns any other.
func (c *casualties) absorb(file client.Address, err error) error {
	if err = localError(err); errs.Is(err, errs.Damaged) || errs.Is(err, errs.Invalid) {
		c.add(file, err)
		return nil
	}
	return err
}

// err names every casualty. `stopped` is what ended the walk early, if anything did.
func (c *casualties) err(t tally, stopped error) error {
	if c.worst == nil {
		return stopped
	}
	e := errs.New(c.worst.Code, "%d of %s could not be read or saved; for one, %s", len(c.paths), count(t.Files, "file"), c.worst.Message)
	if stopped != nil {
		e.Message += "; not all the others were tried: " + messageOf(stopped)
	}
	slices.SortFunc(c.paths, func(x, y *varvepb.PathVersion) int { return strings.Compare(x.Path, y.Path) })
	e.Paths = c.paths
	return e
}
