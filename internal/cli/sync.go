package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// syncer works out what makes a folder in a namespace like one on this machine.
type syncer struct {
	commitFlags
	selection
	delete, dryRun bool

	// unmatched holds, by path, the local files that the listing has not shown yet.
	unmatched map[string]localFile
	// lost holds the files that cannot be read, and so are sent even if their hashes match.
	lost map[writtenFile]bool
	// heal is given the local files before that is looked up.
	heal func([]client.Source) error
	// lacks has the last word before a path is deleted.
	lacks func(path string) (bool, error)

	// fetched has the local paths that a sync downwards has counted.
	fetched sync.Map

	mu sync.Mutex
	batch
	report syncReport
}

// syncReport is the result of a sync. If it wrote nothing, its version is the one that was compared.
type syncReport struct {
	client.Outcome
	Changed   bool `json:"changed"`
	Added     int  `json:"added"`
	Modified  int  `json:"modified"`
	Deleted   int  `json:"deleted"`
	Unchanged int  `json:"unchanged"`
	// Healed counts those of the modified files that were equal, but lost.
	Healed int `json:"healed"`
	// Differences are listed only in a dry run.
	Differences []client.Difference `json:"differences,omitzero"`
}

func (r *syncReport) counts() string {
	text := fmt.Sprintf("%d added, %d modified, %d deleted, %d unchanged", r.Added, r.Modified, r.Deleted, r.Unchanged)
	if r.Healed > 0 {
		text += fmt.Sprintf("; %d of the modified had only been lost", r.Healed)
	}
	return text
}

func (a *app) syncCommand() *cobra.Command {
	var s syncer
	command := a.writing("sync [--delete] [--dry-run] FROM TO", "Transfer what differs in a folder: up as one commit, or down", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			if s.dryRun {
				s.report.Differences = []client.Difference{}
			}
			if strings.HasPrefix(args[0], client.Scheme) {
				return a.syncDown(ctx, c, args[0], args[1], &s)
			}
			to, err := parseTarget(args[1])
			if err != nil {
				return err
			}
			to = asFolder(to)
			if err := names.CheckFolder(to.Path); err != nil {
				return err
			}
			s.heal = func(sources []client.Source) error { return a.healParts(ctx, c, to.Namespace, sources, &s.commitFlags) }
			bar := a.startProgress("comparing")
			err = s.compare(ctx, c, args[0], to, bar)
			bar.finish()
			if err != nil {
				return localError(err)
			}
			return a.finishSync(ctx, c, to, &s)
		})
	command.Long = `Make TO hold the files of FROM. One is a folder on this machine, and the other an address. Contents are compared
by their blocks' hashes, never by time. What --include and --exclude leave out is not deleted either.

Upwards, only blocks that the namespace lacks are sent; and if nothing differs, no version is made.
A file that ` + "`varve lost`" + ` lists is sent again, which heals it.
If another writer changes one of the same paths meanwhile, the sync is a conflict and applies nothing.
That holds in a branch or a transaction too, though there over 1,000 changes go in parts, and the earlier parts stay.`
	s.addUploading(s.addTo(command))
	s.resumable = true
	s.addPatterns(command)
	s.addFollowing(command)
	flags := command.Flags()
	// This makes TO a mirror; nothing was measured. It is off because a wrong FROM would then delete files, and local ones
	// have no history (journal, bug-15 has such a case). Turn it on when TO should hold nothing else, after a --dry-run.
	flags.BoolVar(&s.delete, "delete", false, "also delete the files that FROM lacks")
	flags.BoolVar(&s.dryRun, "dry-run", false, "only list what would change")
	_ = flags.MarkHidden("recursive") // A sync always is.
	return command
}

func (a *app) finishSync(ctx context.Context, c *client.Client, to client.Address, s *syncer) error {
	r := &s.report
	if s.dryRun {
		return a.printDryRun(r)
	}
	earlier, err := s.askKey(ctx, c, to)
	switch ifHead := s.options.IfHead; {
	case err != nil:
		return err
	case earlier.Replayed:
		return a.printOutcome(syncReport{Outcome: earlier}, to.Namespace, earlier, "")
	case len(s.changes) == 0 && ifHead != nil && *ifHead != r.Version:
		conflict := errs.New(errs.Conflict, "the head is version %d, not %d", r.Version, *ifHead)
		conflict.Head = r.Version
		return conflict
	case len(s.changes) == 0:
		return a.print(r, func(p page) { p.line("nothing differs in %s; nothing was written", count(r.Unchanged, "file")) })
	}
	slices.SortFunc(s.changes, func(x, y client.Change) int { return strings.Compare(x.Path(), y.Path()) })
	if r.Outcome, err = a.publish(ctx, c, to, s.batch, &s.commitFlags); err != nil {
		return err
	}
	if r.Changed = !r.Replayed; r.Replayed {
		*r = syncReport{Outcome: r.Outcome}
	}
	return a.printOutcome(r, to.Namespace, r.Outcome, ": "+r.counts())
}

func (a *app) printDryRun(r *syncReport) error {
	slices.SortFunc(r.Differences, func(x, y client.Difference) int { return strings.Compare(x.Path, y.Path) })
	return a.print(r, func(p page) {
		describeDifferences(p, r.Differences)
		p.line("dry run: %s", r.counts())
	})
}

func (s *syncer) compare(ctx context.Context, c *client.Client, dir string, to client.Address, bar *progress) error {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return invalid("%s is not a folder: publish one file with put", dir)
	}
	if changing, err := c.MayChange(ctx, to); err != nil || to.Ref != "" && !changing {
		return cmp.Or(err, invalid("%s cannot be written: snapshots never change", to))
	}
	if !s.dryRun {
		if err := s.aim(ctx, c, to); err != nil {
			return err
		}
	}
	s.unmatched, s.report.Transaction = map[string]localFile{}, to.Ref
	asked := to
	to, release := hold(ctx, c, to)
	defer release()
	if err := s.walkLocal(ctx, dir, to.Path, func(file localFile) { s.unmatched[file.path] = file }); err != nil {
		return err
	}
	s.lacks = func(path string) (bool, error) { return s.isAbsent(ctx, dir, strings.TrimPrefix(path, to.Path)) }
	if s.delete && len(s.unmatched) == 0 {
		return invalid("%s holds no files to publish, and may be a volume that is not mounted; to delete all of %s, use rm -r", dir, asked)
	}
	ns, err := c.GetNamespace(ctx, to.Namespace)
	if err != nil {
		return err
	}
	if s.options.Key != "" && !s.dryRun {
		if s.options.KeyDigest, err = s.digest(ctx, to.Path, int64(ns.Settings.BlockSize)); err != nil {
			return err
		}
	}
	if err := s.findLost(ctx, c, asked); err != nil {
		return err
	}
	for page, err := range c.Pages(ctx, to, client.ListOptions{Recursive: true, Blocks: true, Metadata: true, Limit: pageFiles}) {
		if err == nil {
			s.report.Version = page.At
			page.Files = slices.DeleteFunc(page.Files, func(file client.File) bool { return !s.takes(strings.TrimPrefix(file.Path, to.Path)) })
			err = s.comparePage(ctx, page.Files, int64(ns.Settings.BlockSize), bar)
		}
		if err != nil {
			return err
		}
	}
	for _, local := range s.unmatched {
		s.note(s.ifStill(put(local, local.source()), client.File{}), client.Difference{Kind: added, SizeAfter: local.size})
	}
	s.unmatched = nil
	return nil
}

func (s *syncer) findLost(ctx context.Context, c *client.Client, at client.Address) (err error) {
	if !s.dryRun {
		sources := make([]client.Source, 0, len(s.unmatched))
		for _, local := range s.unmatched {
			sources = append(sources, local.source())
		}
		if err := s.heal(sources); err != nil {
			return err
		}
	}
	s.lost, err = lostAt(ctx, c, at)
	return err
}

func (s *syncer) comparePage(ctx context.Context, files []client.File, blockSize int64, bar *progress) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for _, remote := range files {
		local, found := s.unmatched[remote.Path]
		delete(s.unmatched, remote.Path)
		switch {
		case found:
			group.Go(func() error {
				defer bar.done.Add(local.size)
				return s.compareFile(ctx, local, remote, blockSize)
			})
		case s.delete:
			if absent, err := s.lacks(remote.Path); err != nil {
				return cmp.Or(group.Wait(), err)
			} else if absent {
				s.note(s.ifStill(client.Delete(remote.Path), remote), client.Difference{Kind: deleted, SizeBefore: remote.Size})
			}
		}
	}
	return group.Wait()
}

func (s *syncer) compareFile(ctx context.Context, local localFile, remote client.File, blockSize int64) error {
	source := local.source()
	if local.size == remote.Size {
		blocks, err := source.BlocksLike(ctx, remote.Blocks)
		if err != nil {
			return errs.New(client.Code(err), "cannot read %q: %s", local.name, messageOf(err))
		}
		if sameBlocks(blocks, remote.Blocks) && local.kind == attributesIn(remote.Metadata).kind && s.keepEqual(remote) {
			return nil
		}
		if !slices.ContainsFunc(blocks[:max(0, len(blocks)-1)], func(b client.Block) bool { return b.Size != blockSize }) {
			source = source.WithBlocks(blocks)
		}
	}
	s.note(s.ifStill(put(local, source), remote), client.Difference{Kind: modified, SizeBefore: remote.Size, SizeAfter: local.size})
	return nil
}

// keepEqual counts a file that has the local one's content, and reports whether it can be left alone.
func (s *syncer) keepEqual(remote client.File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost[writtenFile{remote.Path, remote.Version}] {
		s.report.Healed++
		return false
	}
	s.report.Unchanged++
	return true
}

func put(local localFile, source client.Source) client.Change {
	return client.Put(local.path, source).WithMetadata(local.with(nil))
}

// ifStill keeps a change from undoing a write that the listing did not show.
func (s *syncer) ifStill(change client.Change, listed client.File) client.Change {
	if s.report.Transaction != "" {
		return change.IfSeen(listed)
	}
	return change.IfVersion(listed.Version)
}

func (s *syncer) note(change client.Change, d client.Difference) {
	d.Path = change.Path()
	if s.count(d); !s.dryRun {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.changes, s.bytes = append(s.changes, change), s.bytes+d.SizeAfter
	}
}

func (s *syncer) count(d client.Difference) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch d.Kind {
	case added:
		s.report.Added++
	case modified:
		s.report.Modified++
	case deleted:
		s.report.Deleted++
	default:
		s.report.Unchanged++
		return
	}
	if s.dryRun {
		s.report.Differences = append(s.report.Differences, d)
	}
}
