package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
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

	// local has the files of this machine, in the order of their paths.
	local plan
	// lost holds the files that cannot be read, and so are sent even if their hashes match.
	lost map[writtenFile]bool
	// heal is given the local files before that is looked up.
	heal func(*plan) error
	// lacks has the last word before a path is deleted.
	lacks func(path string) (bool, error)

	mu      sync.Mutex
	changes plan
	report  syncReport
	// differences are kept only in a dry run.
	differences differences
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
	// Differences are listed only in a dry run. They come last, where printDryRunAsJSON adds them.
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
			defer s.differences.close()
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
			s.heal = func(files *plan) error { return a.healFrom(ctx, c, to.Namespace, files, &s.commitFlags) }
			defer s.changes.close()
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
		return a.printDryRun(s)
	}
	earlier, err := s.askKey(ctx, c, to)
	switch ifHead := s.options.IfHead; {
	case err != nil:
		return err
	case earlier.Replayed:
		return a.printOutcome(syncReport{Outcome: earlier}, to.Namespace, earlier, "")
	case s.changes.count == 0 && ifHead != nil && *ifHead != r.Version:
		conflict := errs.New(errs.Conflict, "the head is version %d, not %d", r.Version, *ifHead)
		conflict.Head = r.Version
		return conflict
	case s.changes.count == 0:
		return a.print(r, func(p page) { p.line("nothing differs in %s; nothing was written", count(r.Unchanged, "file")) })
	}
	slices.SortFunc(s.changes.held, func(x, y writtenStep) int { return strings.Compare(x.Path, y.Path) })
	r.Outcome, err = a.publishPlan(ctx, c, to, &s.changes, s.changeOf, &s.commitFlags)
	if err != nil {
		return err
	}
	if r.Changed = !r.Replayed; r.Replayed {
		*r = syncReport{Outcome: r.Outcome}
	}
	return a.printOutcome(r, to.Namespace, r.Outcome, ": "+r.counts())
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
	s.report.Transaction = to.Ref
	defer s.local.close()
	asked := to
	to, release := hold(ctx, c, to)
	defer release()
	if err := s.walkLocal(ctx, dir, to.Path, func(file localFile) { s.local.add(step{localFile: file}) }); err != nil {
		return err
	}
	s.lacks = func(path string) (bool, error) { return s.isAbsent(ctx, dir, strings.TrimPrefix(path, to.Path)) }
	if s.delete && s.local.count == 0 {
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
	return s.compareAll(ctx, c, to, int64(ns.Settings.BlockSize), bar)
}

func (s *syncer) findLost(ctx context.Context, c *client.Client, at client.Address) (err error) {
	if !s.dryRun {
		if err := s.heal(&s.local); err != nil {
			return err
		}
	}
	s.lost, err = lostAt(ctx, c, at)
	return err
}

// compareAll goes through the listing and the local files side by side, since both are in the order of their paths.
func (s *syncer) compareAll(ctx context.Context, c *client.Client, to client.Address, blockSize int64, bar *progress) error {
	next, stop := iter.Pull2(s.local.steps())
	defer stop()
	locals := &localCursor{next: next, onlyHere: func(local localFile) {
		s.note(step{localFile: local}, client.Difference{Kind: added, SizeAfter: local.size})
	}}
	locals.advance()
	for page, err := range c.Pages(ctx, to, client.ListOptions{Recursive: true, Blocks: true, Metadata: true, Limit: pageFiles}) {
		if err == nil {
			s.report.Version = page.At
			page.Files = slices.DeleteFunc(page.Files, func(file client.File) bool { return !s.takes(strings.TrimPrefix(file.Path, to.Path)) })
			err = s.comparePage(ctx, locals, page.Files, blockSize, bar)
		}
		if err != nil {
			return err
		}
	}
	return locals.finish()
}

// localCursor finds the local file of each listed path. It passes those that the listing lacks to onlyHere.
type localCursor struct {
	next     func() (step, error, bool)
	onlyHere func(localFile)
	// current is the first that is left, if `more` is set.
	current step
	more    bool
	sought  string
	err     error
}

func (l *localCursor) advance() {
	l.current, l.err, l.more = l.next()
	l.more = l.more && l.err == nil
}

func (l *localCursor) find(path string) (local localFile, found bool, _ error) {
	if path <= l.sought {
		// Its file would have been passed, and so be taken for absent.
		return local, false, invalid("the listing has %q after %q; nothing was applied", path, l.sought)
	}
	for l.sought = path; l.more && l.current.path < path; l.advance() {
		l.onlyHere(l.current.localFile)
	}
	local, found = l.current.localFile, l.more && l.current.path == path
	if found {
		l.advance()
	}
	return local, found, l.err
}

func (l *localCursor) finish() error {
	for ; l.more; l.advance() {
		l.onlyHere(l.current.localFile)
	}
	return l.err
}

func (s *syncer) comparePage(ctx context.Context, locals *localCursor, files []client.File, blockSize int64, bar *progress) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for _, remote := range files {
		local, found, err := locals.find(remote.Path)
		switch {
		case err != nil:
			return cmp.Or(group.Wait(), err)
		case found:
			group.Go(func() error {
				defer bar.done.Add(local.size)
				return s.compareFile(ctx, local, remote, blockSize)
			})
		case s.delete:
			if absent, err := s.lacks(remote.Path); err != nil {
				return cmp.Or(group.Wait(), err)
			} else if absent {
				s.note(step{localFile{path: remote.Path}, true, remote.Stamp()}, client.Difference{Kind: deleted, SizeBefore: remote.Size})
			}
		}
	}
	return group.Wait()
}

func (s *syncer) compareFile(ctx context.Context, local localFile, remote client.File, blockSize int64) error {
	if local.size == remote.Size {
		blocks, err := local.source().BlocksLike(ctx, remote.Blocks)
		if err != nil {
			return local.explain(err)
		}
		if sameBlocks(blocks, remote.Blocks) && local.kind == attributesIn(remote.Metadata).kind && s.keepEqual(remote) {
			return nil
		}
		if isEven(blocks, blockSize) {
			local.blocks = blocks
		}
	}
	s.note(step{localFile: local, listed: remote.Stamp()}, client.Difference{Kind: modified, SizeBefore: remote.Size, SizeAfter: local.size})
	return nil
}

func isEven(blocks []client.Block, blockSize int64) bool {
	return !slices.ContainsFunc(blocks[:max(0, len(blocks)-1)], func(b client.Block) bool { return b.Size != blockSize })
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

// changeOf has a condition, which keeps it from undoing a write that the listing did not show.
func (s *syncer) changeOf(planned step) client.Change {
	change := client.Delete(planned.path)
	if !planned.deletes {
		change = client.Put(planned.path, planned.source()).WithMetadata(planned.with(nil))
	}
	if s.report.Transaction != "" {
		return change.IfStamp(planned.listed)
	}
	return change.IfVersion(planned.listed.Version)
}

func (s *syncer) note(planned step, d client.Difference) {
	d.Path = planned.path
	s.count(d)
	if !s.dryRun {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.changes.add(planned)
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
		s.differences.add(d)
	}
}
