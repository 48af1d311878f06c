package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// syncDown makes a folder on this machine like one in a namespace.
func (a *app) syncDown(ctx context.Context, c *client.Client, address, dir string, s *syncer) error {
	if a.writes = false; !s.dryRun {
		a.afterInterrupt = "The folder may have been changed in part. Repeat the command, and it goes on where it stopped."
	}
	from, err := client.ParseAddress(address)
	if err != nil {
		return err
	}
	o := s.options
	switch {
	case strings.HasPrefix(dir, client.Scheme):
		return invalid("one side of a sync is a folder on this machine; between two addresses, use cp -r")
	case o.Message+o.Key+o.Author+o.Protection != "" || o.IfHead != nil || len(o.Labels) > 0 || s.ifVersion != nil || s.ifAbsent:
		return invalid("a sync downwards makes no commit, so it takes no message, key, protection or condition")
	}
	if err := names.CheckFolder(asFolder(from).Path); err != nil {
		return err
	}
	from, release := hold(ctx, c, asFolder(from))
	defer release()
	bar := a.startProgress("downloading")
	err = s.pull(ctx, fetcher{client: c, bar: bar, dryRun: s.dryRun}, from, dir)
	if bar.finish(); err != nil {
		return localError(err)
	}
	if s.dryRun {
		return a.printDryRun(s)
	}
	r := &s.report
	r.Changed = r.Added+r.Modified+r.Deleted > 0
	return a.print(r, func(p page) {
		p.line("%s has %s: %s", dir, cmp.Or(r.Transaction, fmt.Sprint("version ", r.Version)), r.counts())
	})
}

// pull reads the whole listing before it touches anything, so that a mistyped address deletes nothing.
func (s *syncer) pull(ctx context.Context, f fetcher, from client.Address, dir string) error {
	wanted := new(wanted)
	defer wanted.listed.close()
	t, err := listFolder(ctx, f.client, from, &s.selection, f.bar, wanted.add)
	if err == nil {
		err = wanted.finish()
	}
	if err == nil && s.delete && t.Files == 0 {
		err = invalid("%s holds no files, so --delete would remove all that is in %s", from, dir)
	}
	if s.report.Version, s.report.Transaction = t.Version, t.Transaction; err == nil && !s.dryRun {
		err = makeFolder(dir)
	}
	if err != nil {
		return err
	}
	if f.root, err = os.OpenRoot(dir); s.dryRun && errors.Is(err, fs.ErrNotExist) {
		return s.fetchAll(ctx, f, wanted, t)
	} else if err != nil {
		return err
	}
	defer f.root.Close()
	if !s.delete {
		return s.fetchAll(ctx, f, wanted, t)
	}
	// A folder's snapshot says nothing of what lies beside that folder.
	within := ""
	if strings.HasPrefix(t.Folder, from.Path) {
		within = t.Folder[len(from.Path):]
	}
	extra, err := s.findUnwanted(ctx, f.root, within, wanted)
	defer extra.files.close()
	if err != nil {
		return err
	} else if s.dryRun {
		return s.fetchAll(ctx, f, wanted, t)
	}
	if err = extra.makeRoom(); err == nil {
		err = s.fetchAll(ctx, f, wanted, t)
	}
	if client.Code(localError(err)) == client.Full && extra.deleteUnlike(wanted) {
		err = s.fetchAll(ctx, f, wanted, t)
	}
	if err != nil {
		return extra.putBack(err)
	}
	return extra.delete(ctx)
}

func (s *syncer) fetchAll(ctx context.Context, f fetcher, wanted *wanted, t tally) error {
	var lost casualties
	var used usedFolders
	done := func(file seenFile, d client.Difference, err error) error {
		if err == nil {
			if !wanted.done[file.number] {
				s.count(d)
			}
			wanted.done[file.number] = true
			used.add(file.local)
		}
		return lost.absorb(file.Address, err)
	}
	fetch := func(ctx context.Context, files []seenFile) error { return f.downloadBatch(ctx, files, done) }
	err := visitBatches(ctx, fetch, func(ctx context.Context, add func(seenFile)) error {
		for file, err := range wanted.all() {
			if err != nil {
				return err
			}
			if ctx.Err() != nil {
				return interrupted(ctx)
			}
			add(file)
		}
		return nil
	})
	if !s.dryRun {
		err = cmp.Or(err, used.sync(f.root))
	}
	return lost.err(t, err)
}
