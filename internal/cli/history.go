package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func (a *app) logCommand() *cobra.Command {
	var options client.LogOptions
	command := a.reading("log [-n N] ADDRESS", "List the commits to a namespace, a folder or a file, newest first", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			of, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			if options.Limit < 0 {
				return invalid("-n cannot be negative")
			}
			entries, err := readLog(ctx, c, of, options)
			if err != nil {
				return err
			}
			return a.print(entries, func(p page) { describeLog(p, entries) })
		})
	command.Flags().IntVarP(&options.Limit, "limit", "n", 0, "show at most `N` commits (default: all that are retained)")
	command.Flags().StringArrayVar(&options.Labels, "label", nil, "only commits with this `KEY[=VALUE]`; may be repeated, for those that have all")
	return command
}

func readLog(ctx context.Context, c *client.Client, of client.Address, options client.LogOptions) ([]client.LogEntry, error) {
	entries := []client.LogEntry{}
	for entry, err := range c.Log(ctx, of, options) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func describeLog(p page, entries []client.LogEntry) {
	for _, e := range entries {
		p.line("%s", logLine(e))
	}
}

func logLine(e client.LogEntry) string {
	message := printable(e.Message)
	switch {
	case e.KeptIn != 0:
		message = fmt.Sprintf("(this version has been thinned out; the file is in v%d)", e.KeptIn)
	case e.Expired:
		message = "(this version has expired)"
	case e.Thinned:
		message = "(thinned) " + message
	}
	if len(e.Labels) > 0 {
		message += " [" + describeLabels(e.Labels) + "]"
	}
	return fmt.Sprintf("v%d\t%s\t%s\t%s\t%s\t%s", e.Version, formatTime(e.Time), cmp.Or(e.Committer, "-"), cmp.Or(printable(e.Author), "-"),
		cmp.Or(e.Action, count(e.Changes, "change")), message)
}

func (a *app) diffCommand() *cobra.Command {
	var stat bool
	command := a.reading("diff FROM [TO]", "List the files that differ between two versions of a namespace", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			from, fromErr := client.ParseAddress(args[0])
			to, err := client.ParseAddress(args[len(args)-1])
			if err = cmp.Or(fromErr, err); err != nil {
				return err
			}
			if from.Namespace != to.Namespace || asFolder(from).Path != asFolder(to).Path {
				return invalid("a diff compares one place at two versions: the addresses may differ only in their @REF")
			}
			var differences []client.Difference
			if len(args) == 1 {
				differences, err = readImpliedDiff(ctx, c, from)
			} else {
				differences, err = readDiff(ctx, c, from, to)
			}
			if err != nil {
				return err
			}
			if stat {
				sums := sumDifferences(asFolder(from).Path, differences)
				return a.print(sums, func(p page) { describeSums(p, sums) })
			}
			return a.print(differences, func(p page) { describeDifferences(p, differences) })
		})
	command.Long = `List the files that were added, deleted or modified on the way from one version to another. Each address may
be at a version, a snapshot, the newest version, a branch or an open transaction. With a path, both name the same file or folder.

One address is compared with the newest version. Without a ref it shows the last commit, and a branch or a transaction shows its own writes.`
	command.Flags().BoolVar(&stat, "stat", false, "print only counts and bytes, for each folder and in all")
	command.Args = cobra.RangeArgs(1, 2)
	return command
}

// readImpliedDiff takes a later pair of versions if others' commits have let one expire before it was held.
func readImpliedDiff(ctx context.Context, c *client.Client, one client.Address) (differences []client.Difference, failure error) {
	const mostPairs = 30
	var last client.Address
	for range mostPairs {
		from, to, err := impliedPair(ctx, c, one)
		if err != nil {
			return nil, err
		} else if from == last {
			break
		}
		if differences, failure = readDiff(ctx, c, from, to); client.Code(failure) != client.NotFound {
			break
		}
		last = from
	}
	return differences, failure
}

// impliedPair returns what a diff of one address compares.
func impliedPair(ctx context.Context, c *client.Client, one client.Address) (from, to client.Address, err error) {
	head := client.Address{Namespace: one.Namespace, Path: one.Path}
	changing, err := c.MayChange(ctx, one)
	if err != nil || one.Ref != "" && !changing {
		return one, head, err
	}
	page, err := c.List(ctx, one, client.ListOptions{Limit: 1})
	if changing {
		return head.Pin(page.At), one, err
	}
	return versionBefore(head, page.At), head.Pin(page.At), err
}

func readDiff(ctx context.Context, c *client.Client, from, to client.Address) ([]client.Difference, error) {
	from, releaseFrom := hold(ctx, c, from)
	defer releaseFrom()
	to, releaseTo := hold(ctx, c, to)
	defer releaseTo()
	differences := []client.Difference{}
	for d, err := range c.Diff(ctx, from.Namespace, client.DiffOptions{FromRef: from.Ref, ToRef: to.Ref, Path: from.Path, Limit: pageFiles}) {
		if err != nil {
			return nil, err
		}
		differences = append(differences, d)
	}
	return differences, nil
}

// The kinds of a client.Difference.
const (
	added    = "added"
	modified = "modified"
	deleted  = "deleted"
)

func describeDifferences(p page, differences []client.Difference) {
	for _, d := range differences {
		size := formatBytes(d.SizeAfter)
		switch {
		case d.SameBytes:
			size = "type or metadata only"
		case d.Kind == deleted:
			size = formatBytes(d.SizeBefore)
		case d.Kind == modified:
			size = formatBytes(d.SizeBefore) + " -> " + size
		}
		p.line("%s\t%s\t%s", d.Kind, size, printable(d.Path))
	}
}

func (a *app) rollbackCommand() *cobra.Command {
	var f commitFlags
	command := f.addCommitting(a.writing("rollback varve://NS@REF[/FOLDER]", "Make a new version that holds just what an older one did", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			from, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			if from.Ref == "" || from.InTransaction() {
				return invalid("say which version or snapshot to go back to, as in %s%s@v42", client.Scheme, from.Namespace)
			}
			head, restore := client.Address{Namespace: from.Namespace}, client.Restore(asFolder(from).Path, from.Ref)
			if err := checkRollback(ctx, c, from); err != nil {
				// The folder may be gone because this is a repeat.
				earlier, keyErr := f.askKey(ctx, c, head, restore)
				if !earlier.Replayed {
					return cmp.Or(keyErr, err)
				}
				return a.printOutcome(earlier, head.Namespace, earlier, "")
			}
			f.options.Message = cmp.Or(f.options.Message, "roll back to "+asFolder(from).String())
			return a.commit(ctx, c, head, batch{changes: []client.Change{restore}}, &f)
		}))
	command.Long = `Make a new version in which the namespace, or one folder, is just what it was at a version or snapshot.
No bytes move, and no history is lost: the versions in between stay, so a rollback can itself be rolled back.`
	return command
}

// checkRollback keeps a mistyped path from making a version that changes nothing.
func checkRollback(ctx context.Context, c *client.Client, from client.Address) error {
	if err := checkNoFile(ctx, c, from); err != nil || from.Path == "" {
		return err
	}
	folder := asFolder(from)
	for _, at := range []client.Address{folder, {Namespace: from.Namespace, Path: folder.Path}} {
		for _, err := range c.Files(ctx, at, client.ListOptions{Recursive: true, Limit: 1}) {
			return err
		}
	}
	return errs.New(errs.NotFound, "there is no folder %q, at %s or now", folder.Path, from.Ref)
}

// checkNoFile keeps a file from being taken for a folder of its name, whose rollback would do nothing and succeed.
func checkNoFile(ctx context.Context, c *client.Client, address client.Address) error {
	if isFolder(address.Path) {
		return nil
	}
	switch _, err := c.Stat(ctx, address); {
	case err == nil:
		return invalid("%s is a file, and only folders are rolled back: bring it back with cp", address)
	case client.Code(err) != client.NotFound:
		return err
	}
	return nil
}

func versionBefore(a client.Address, version uint64) client.Address {
	a.Ref = names.RefBefore(version)
	return a
}
