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

// seenFile is a file that is to be read.
type seenFile struct {
	client.Address
	// listed is set if it is one of a folder. A branch or a transaction cannot be pinned, so what is read must be what one listing showed.
	listed *client.File
	// lookalikes are the local paths of earlier files that a file system might take for this one's.
	lookalikes []string
}

func (f seenFile) stat(ctx context.Context, c *client.Client) (client.Stat, error) {
	stat, err := c.Stat(ctx, f.Address)
	if f.listed != nil && err == nil && !stat.IsSameWrite(*f.listed) {
		err = replacedMeanwhile(f.Address)
	}
	return stat, err
}

func replacedMeanwhile(file client.Address) error {
	return errs.New(errs.Conflict, "%s has been replaced while it was being read", file)
}

// walk visits every file of a folder at one version, several at once, until a visit fails. It takes no
// path on trust: each is well formed and lies within the folder. Only a whole namespace may be empty.
func walk(ctx context.Context, c *client.Client, folder client.Address, bar *progress,
	visit func(ctx context.Context, file seenFile) error,
) (tally, error) {
	return walkLaidOut(ctx, c, folder, &selection{}, nil, bar, func(ctx context.Context, file seenFile, _ string) error { return visit(ctx, file) })
}

// walkLaidOut also tells each visit the path, within the folder, that the file can have on this machine. It leaves out what is not chosen.
// `saved` is nil unless the files are to be saved.
func walkLaidOut(ctx context.Context, c *client.Client, folder client.Address, chosen *selection, saved lookalikes, bar *progress,
	visit func(ctx context.Context, file seenFile, local string) error,
) (tally, error) {
	t := tally{Transaction: transactionOf(ctx, c, folder)}
	var last []func(context.Context) error
	outer := ctx
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + parallelFiles)
	unplaced := map[string]*client.File{}
	files := layout{place: func(path, local string) {
		file := seenFile{Address: folder.Pin(t.Version).WithPath(path), listed: unplaced[path]}
		delete(unplaced, path)
		if local = strings.TrimPrefix(local, folder.Path); saved != nil {
			file.lookalikes = saved.add(local)
		}
		run := func(ctx context.Context) error { return visit(ctx, file, local) }
		if comesLast(local) {
			last = append(last, run)
		} else {
			group.Go(func() error { return run(ctx) })
		}
	}}
	group.Go(func() error {
		for page, err := range c.Pages(ctx, folder, client.ListOptions{Recursive: true, Limit: pageFiles}) {
			if err != nil {
				return err
			}
			page.Files = slices.DeleteFunc(page.Files, func(file client.File) bool { return !chosen.takes(strings.TrimPrefix(file.Path, folder.Path)) })
			for _, file := range page.Files {
				if names.CheckPath(file.Path) != nil || !strings.HasPrefix(file.Path, folder.Path) {
					return invalid("the listing of %s holds the impossible path %q", folder, file.Path)
				}
				t.Bytes += file.Size
			}
			t.Version, t.Files = page.At, t.Files+len(page.Files)
			bar.total.Store(t.Bytes)
			for _, file := range page.Files {
				if ctx.Err() != nil {
					return interrupted(ctx)
				}
				unplaced[file.Path] = &file
				files.add(file.Path)
			}
		}
		files.finish()
		return nil
	})
	if err := group.Wait(); err != nil {
		return t, err
	}
	for _, run := range last {
		if err := run(outer); err != nil {
			return t, err
		}
	}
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
