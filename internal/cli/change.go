package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func (a *app) rmCommand() *cobra.Command {
	var f commitFlags
	return f.addTo(a.writing("rm [-r] ADDRESS", "Delete files in one commit; older versions keep them", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			target, err := parseTarget(args[0])
			if err != nil {
				return err
			}
			change := client.Delete(target.Path)
			if f.recursive {
				change = client.Delete(asFolder(target).Path).Recursive()
			} else if err := checkFile(target); err != nil {
				return err
			}
			return suggestRecursive(ctx, c, target, a.commit(ctx, c, target, batch{changes: []client.Change{change}}, &f))
		}))
}

func (a *app) mvCommand() *cobra.Command {
	var f commitFlags
	return f.addTo(a.writing("mv [-r] FROM TO", "Rename files within a namespace, in one commit", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			from, to, err := parsePair(args, f.recursive)
			switch {
			case err != nil:
				return err
			case from.Ref != "" && !names.MayTakeWrites(from.Ref):
				return invalid("%s cannot be moved: versions and snapshots never change; use cp", from)
			case from.Namespace != to.Namespace:
				return invalid("a move between namespaces cannot be atomic: use cp, then rm")
			case from.Ref != to.Ref:
				return invalid("a move cannot leave a snapshot, nor enter or leave a branch or a transaction: give both addresses the same @REF, or use cp")
			}
			return suggestRecursive(ctx, c, from, a.commit(ctx, c, to, f.single(client.Move(from.Path, to.Path)), &f))
		}))
}

func (a *app) cpCommand() *cobra.Command {
	var f commitFlags
	command := a.writing("cp [-r] FROM TO", "Copy files in one commit", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			from, to, err := parsePair(args, f.recursive)
			if err != nil {
				return err
			}
			if err := f.aim(ctx, c, to); err != nil {
				return err
			}
			defer keepAlive(ctx, c, to)()
			return suggestRecursive(ctx, c, from, a.copy(ctx, c, from, to, &f))
		})
	command.Long = `Copy a file, or with -r the contents of a folder, in one commit. FROM may be at any version or snapshot.
Within a namespace no bytes move. Between two, or out of a branch or a transaction, they are read, verified and published anew.`
	f.addUploading(f.addTo(command))
	return command
}

func (a *app) copy(ctx context.Context, c *client.Client, from, to client.Address, f *commitFlags) error {
	earlier, digest, err := f.askCopyKey(ctx, c, from, to)
	if err != nil {
		return err
	} else if earlier.Replayed {
		return a.printOutcome(earlier, to.Namespace, earlier, "")
	}
	changing, err := c.MayChange(ctx, from)
	if err != nil {
		return a.withoutSource(ctx, c, from, to, f, err)
	}
	if from.Namespace != to.Namespace || changing && from.Ref != to.Ref {
		held, release := hold(ctx, c, from)
		defer release()
		b, err := copyAcross(ctx, c, held, to, changing)
		if err != nil {
			return a.withoutSource(ctx, c, from, to, f, err)
		}
		if err := f.labelSource(ctx, c, held, to); err != nil {
			return err
		}
		// A transaction's file may change between two readings, whose blocks must not be mixed.
		f.sendAll, f.options.KeyDigest = f.sendAll || changing, digest
		return a.commit(ctx, c, to, b, f)
	}
	if f.options.Protection != "" {
		return invalid("--protection cannot apply to a copy within a namespace, which shares the blocks that are there")
	}
	if from.Ref == "" && to.Ref != "" {
		// Left without a ref, the source would be read as the transaction sees it.
		held, release := hold(ctx, c, from)
		defer release()
		page, err := c.List(ctx, held, client.ListOptions{Limit: 1})
		if err != nil {
			return err
		}
		from = held.Pin(page.At)
	}
	change := client.Copy(from.Path, to.Path)
	if from.Ref != to.Ref {
		change = change.FromRef(from.Ref)
	}
	return a.commit(ctx, c, to, f.single(change), f)
}

// askCopyKey is for a copy whose bytes are published anew. Its key compares the addresses, as that of a copy within a namespace does,
// since a repeat may find other files there. The digest is nil if the key has been used with the changes themselves. Its encoding must not change.
func (f *commitFlags) askCopyKey(ctx context.Context, c *client.Client, from, to client.Address) (_ client.Outcome, digest []byte, _ error) {
	if f.options.Key == "" {
		return client.Outcome{}, nil, nil
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "cp %x %x %x %x", from.Namespace, from.Ref, from.Path, to.Path))
	asked := commitFlags{options: client.PublishOptions{Key: f.options.Key, KeyDigest: sum[:]}}
	earlier, err := asked.askKey(ctx, c, to)
	if errs.Is(err, errs.Invalid) {
		return client.Outcome{}, nil, nil
	}
	return earlier, sum[:], err
}

// withoutSource answers a copy whose source cannot be read. If its key has made a version, this may be a repeat of that.
func (a *app) withoutSource(ctx context.Context, c *client.Client, from, to client.Address, f *commitFlags, cause error) error {
	if !errs.Is(cause, errs.NotFound) {
		return cause
	}
	var asked []client.Change
	if from.Namespace == to.Namespace && names.IsName(from.Ref) {
		asked = f.single(client.Copy(from.Path, to.Path).FromRef(from.Ref)).changes // So it was, if that was a snapshot.
	}
	switch earlier, err := f.askKey(ctx, c, to, asked...); {
	case earlier.Replayed:
		return a.printOutcome(earlier, to.Namespace, earlier, "")
	case errs.Is(err, errs.Invalid) && strings.Contains(messageOf(err), "use a new key"):
		made, _, _ := strings.Cut(messageOf(err), ", with other")
		return errs.New(errs.Unknown, "%s, and %s is gone, so it cannot be told whether that was this copy; see `varve log`", made, from)
	case err != nil && !errs.Is(err, errs.NotFound):
		return err
	}
	return cause
}

func (f *commitFlags) single(change client.Change) batch {
	if f.recursive {
		change = change.Recursive()
	}
	return batch{changes: []client.Change{change}}
}

// parsePair returns two folders if recursive, and else two files.
func parsePair(args []string, recursive bool) (from, to client.Address, err error) {
	from, err = client.ParseAddress(args[0])
	if err != nil {
		return from, to, err
	}
	to, err = parseTarget(args[1])
	if err != nil {
		return from, to, err
	}
	if recursive {
		return asFolder(from), asFolder(to), nil
	}
	return from, to.WithPath(destination(to.Path, from.Path)), checkFile(from)
}

// copyAcross returns puts whose bytes come from one version of another namespace, or from a transaction, when their turn comes.
func copyAcross(ctx context.Context, c *client.Client, from, to client.Address, changing bool) (batch, error) {
	files, err := filesAt(ctx, c, from)
	if err != nil {
		return batch{}, err
	}
	ahead := &readAhead{client: c, fetches: map[int]func() ([]seenFile, error){}}
	batches := batcher{emit: func(files []seenFile) { ahead.batches = append(ahead.batches, files) }}
	for _, file := range files {
		batches.add(*file)
	}
	batches.flush()
	var b batch
	for i, files := range ahead.batches {
		for j, file := range files {
			stat := file.stat
			source := client.Opener(stat.Size, func() (io.ReadCloser, error) { return ahead.open(ctx, i, j) })
			if !changing {
				source = source.WithBlocks(stat.Blocks)
			}
			put := client.Put(to.Path+strings.TrimPrefix(file.Path, from.Path), source)
			b.changes = append(b.changes, put.WithContentType(stat.ContentType).WithMetadata(stat.Metadata).WithS3Headers(stat.S3Headers))
			b.bytes += stat.Size
		}
	}
	return b, nil
}

// filesAt returns a file, or those of a folder. They are in one order, so that a repeat under the same idempotency key is the same request.
func filesAt(ctx context.Context, c *client.Client, from client.Address) (files []*seenFile, err error) {
	if !isFolder(from.Path) {
		stat, err := c.Stat(ctx, from)
		return []*seenFile{{Address: from.Pin(stat.At), stat: stat}}, err
	}
	_, err = listFolder(ctx, c, from, &selection{}, &progress{}, func(file seenFile) { files = append(files, &file) })
	slices.SortFunc(files, func(x, y *seenFile) int { return strings.Compare(x.Path, y.Path) })
	return files, err
}
