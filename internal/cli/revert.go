package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const maxNamedPaths = 100

func (a *app) revertCommand() *cobra.Command {
	var f commitFlags
	command := f.addCommitting(a.writing("revert varve://NS@REF[/PATH]", "Make a new version that undoes one commit", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			commit, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			return a.revert(ctx, c, commit, &f)
		}))
	command.Long = `Make a new version that undoes one commit, or its part under a path, and leaves later commits alone.
If one of its files now differs from how the commit left it, that is a conflict, and nothing is applied.`
	return command
}

// reversal is the undoing of one commit.
type reversal struct {
	head, before, after client.Address
	differences         []client.Difference
	// versions holds, for each difference, the version that must have last written its path; 0 means absent.
	versions []uint64
}

func (a *app) revert(ctx context.Context, c *client.Client, commit client.Address, f *commitFlags) error {
	head := client.Address{Namespace: commit.Namespace, Path: commit.Path}
	if f.options.Key != "" {
		// By the time of a repeat, a ref such as ~0 means another commit, or the commit has expired.
		digest := sha256.Sum256([]byte("revert " + commit.Ref + "/" + commit.Path))
		f.options.KeyDigest = digest[:]
	}
	if earlier, err := f.askKey(ctx, c, head); err != nil {
		return err
	} else if earlier.Replayed {
		return a.printOutcome(earlier, head.Namespace, earlier, "")
	}
	if changing, err := c.MayChange(ctx, commit); err != nil {
		return err
	} else if changing || commit.Ref == "" {
		return invalid("say which commit to undo, as in %s%s@v42, or @~0 for the last", client.Scheme, commit.Namespace)
	}
	page, err := c.List(ctx, commit, client.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	if page.Folder != "" {
		return invalid("%s is a snapshot of one folder, and so names no commit; undo v%d, or roll back to the snapshot", commit.Ref, page.At)
	}
	r := reversal{head: head, before: versionBefore(head, page.At), after: head.Pin(page.At)}
	_, release := hold(ctx, c, r.before)
	defer release()
	if r.differences, err = readDiff(ctx, c, r.before, r.after); err != nil {
		return err
	}
	if len(r.differences) == 0 {
		return errs.New(errs.NotFound, "version %d changed no file at %s, and S3's folder markers are not reverted", page.At, head)
	}
	r.versions = make([]uint64, len(r.differences))
	for i, d := range r.differences {
		if d.Kind != deleted {
			r.versions[i] = page.At
		}
	}
	f.options.Message = cmp.Or(f.options.Message, fmt.Sprint("revert ", r.after))
	// The log is asked first, since only it can recognise a repeat under the same idempotency key.
	if err = a.commit(ctx, c, head, r.batch(), f); !errs.Is(err, errs.Conflict) {
		return err
	}
	if err := r.allowRewrites(ctx, c); err != nil {
		return err
	}
	return a.commit(ctx, c, head, r.batch(), f)
}

func (r *reversal) batch() (b batch) {
	for i, d := range r.differences {
		change := client.Copy(d.Path, d.Path).FromRef(r.before.Ref)
		if d.Kind == added {
			change = client.Delete(d.Path)
		}
		b.changes = append(b.changes, change.IfVersion(r.versions[i]))
	}
	return b
}

// allowRewrites accepts files that were written since and are still the same, as after a later commit has been reverted.
func (r *reversal) allowRewrites(ctx context.Context, c *client.Client) error {
	page, err := c.List(ctx, r.head, client.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	now, release := hold(ctx, c, r.head.Pin(page.At))
	defer release()
	since, err := readDiff(ctx, c, r.after, now)
	if err != nil {
		return err
	}
	changed := map[string]bool{}
	for _, d := range since {
		changed[d.Path] = true
	}
	if err := r.readVersions(ctx, c, now); err != nil {
		return err
	}
	conflict := errs.New(errs.Conflict, "later commits have changed what %s did; revert those first", r.after.Ref)
	for i, d := range r.differences {
		if changed[d.Path] && len(conflict.Paths) < maxNamedPaths {
			conflict.Paths = append(conflict.Paths, &varvepb.PathVersion{Path: d.Path, Version: r.versions[i]})
		}
	}
	if conflict.Head = page.At; len(conflict.Paths) > 0 {
		return conflict
	}
	return nil
}

func (r *reversal) readVersions(ctx context.Context, c *client.Client, at client.Address) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for i, d := range r.differences {
		group.Go(func() error {
			stat, err := c.Stat(ctx, at.WithPath(d.Path))
			if r.versions[i] = stat.Version; errs.Is(err, errs.NotFound) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
