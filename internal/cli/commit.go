package cli

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"os/user"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// commitFlags are what every command that makes a version takes.
type commitFlags struct {
	options   client.PublishOptions
	recursive bool
	ifAbsent  bool
	ifVersion *uint64
	sendAll   bool
	// resumable is for files of this machine, which can be read from any place.
	resumable bool
	// branchID is set by aim.
	branchID uint64
}

// aim keeps a command that reads or waits before it writes to the branch that has the name at its start.
func (f *commitFlags) aim(ctx context.Context, c *client.Client, to client.Address) error {
	t, err := c.Transaction(to.Namespace, to.Ref).Bind(ctx)
	if err == nil {
		f.branchID = t.BranchID
	}
	return err
}

// addTo adds the flags of a command that names the paths to change.
func (f *commitFlags) addTo(command *cobra.Command) *cobra.Command {
	flags := f.addCommitting(command).Flags()
	flags.BoolVarP(&f.recursive, "recursive", "r", false, "act on all that is in a folder")
	flags.BoolVar(&f.ifAbsent, "if-absent", false, "only if no path to be written exists")
	flags.Var(optionalFlag("N", &f.ifVersion, parseVersion), "if-version", "only if the path (for cp and mv, the destination) was last written by this version")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-version")
	return command
}

// addCommitting adds the flags that concern a commit as a whole.
func (f *commitFlags) addCommitting(command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.StringVarP(&f.options.Message, "message", "m", "", "say why the version was made")
	flags.StringVar(&f.options.Key, "key", "", "idempotency key: repeated with the same one, the command applies once")
	flags.Var(optionalFlag("N", &f.options.IfHead, parseVersion), "if-head", "only if this is the namespace's newest version")
	addAuthor(command, &f.options.Author)
	return addLabels(command, &f.options.Labels)
}

func (f *commitFlags) addUploading(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.options.Protection, "protection", "", "auto, replicated or erasure, instead of the namespace's own")
	// This saves the first reading: 512 MiB took about 0.7 s, against 0.8 to 0.9 (journal 81; bug-06 has added a cost
	// since). It is off because such an upload cannot be resumed, and sends what is there already (journal 67). Turn it on
	// for new data over a fast, steady link.
	flags.BoolVar(&f.sendAll, "send-all", false, "upload even the blocks that the namespace already has")
}

func addAuthor(command *cobra.Command, author *string) {
	command.Flags().StringVar(author, "author", "", "who the log is to name (default: $VARVE_AUTHOR, or user@host)")
}

func authorOr(given string) string {
	if author := cmp.Or(given, os.Getenv("VARVE_AUTHOR")); author != "" {
		return author
	}
	name := os.Getenv("USER")
	if current, err := user.Current(); err == nil {
		name = current.Username
	}
	host, _ := os.Hostname()
	return cmp.Or(name, "unknown") + "@" + cmp.Or(host, "unknown")
}

// batch is the changes of one commit.
type batch struct {
	changes []client.Change
	// bytes is the size of the files to upload, as far as it is known.
	bytes int64
}

// commit makes one version, or one write to a transaction, and prints it.
func (a *app) commit(ctx context.Context, c *client.Client, to client.Address, b batch, f *commitFlags) error {
	outcome, err := a.publish(ctx, c, to, b, f)
	if err != nil {
		return err
	}
	return a.printOutcome(outcome, to.Namespace, outcome, describeUpload(len(b.changes), b.bytes))
}

func describeUpload(files int, bytes int64) string {
	if bytes == 0 {
		return ""
	}
	return fmt.Sprintf(": %s, %s", count(files, "file"), formatBytes(bytes))
}

func (a *app) publish(ctx context.Context, c *client.Client, to client.Address, b batch, f *commitFlags) (client.Outcome, error) {
	for i, change := range b.changes {
		b.changes[i] = f.conditional(change)
	}
	bar := a.startProgress("publishing")
	defer bar.finish()
	bar.total.Store(b.bytes)
	options := f.options
	options.Progress, options.Author, options.SkipKnown = bar.done.Store, authorOr(options.Author), !f.sendAll
	if f.resumable {
		options.ResumeAs = uploadName(options.Author, to)
	}
	if to.Ref != "" {
		t := c.Transaction(to.Namespace, to.Ref)
		t.BranchID = f.branchID
		return t.Publish(ctx, b.changes, options)
	}
	return c.Publish(ctx, to.Namespace, b.changes, options)
}

func (f *commitFlags) conditional(change client.Change) client.Change {
	switch {
	case f.ifAbsent:
		return change.IfAbsent()
	case f.ifVersion != nil:
		return change.IfVersion(*f.ifVersion)
	}
	return change
}

// uploadName is the same for a repeat, and tells a reader of `varve txn ls` whose upload it is.
func uploadName(author string, to client.Address) string {
	return fmt.Sprintf("%.40s (upload %08x)", author, crc32.ChecksumIEEE([]byte(to.Path)))
}

// printOutcome prints value as JSON, or else the outcome followed by `what`.
func (a *app) printOutcome(value any, namespace string, outcome client.Outcome, what string) error {
	where := fmt.Sprintf("version %d of %s", outcome.Version, namespace)
	if names.IsName(outcome.Transaction) {
		where = fmt.Sprintf("written to the branch %s of %s", outcome.Transaction, namespace)
	} else if outcome.Transaction != "" {
		where = fmt.Sprintf("staged in %s of %s", outcome.Transaction, namespace)
	}
	err := a.print(value, func(p page) {
		switch {
		case outcome.Replayed:
			p.line("%s was already made; nothing was applied again", where)
		case outcome.SkippedBytes > 0:
			p.line("%s%s (%s did not need to be sent)", where, what, formatBytes(outcome.SkippedBytes))
		default:
			p.line("%s%s", where, what)
		}
	})
	if err != nil {
		return fmt.Errorf("the write was applied (%s), but that could not be printed: %w", where, err)
	}
	return nil
}

// askKey returns the version that the command's key has made, if any. The log looks at a key before any condition, so
// a commit that can never apply finds that out. The changes matter only if the key has no digest to compare.
func (f *commitFlags) askKey(ctx context.Context, c *client.Client, to client.Address, changes ...client.Change) (client.Outcome, error) {
	if f.options.Key == "" || to.Ref != "" {
		return client.Outcome{}, nil
	}
	if len(changes) == 0 {
		// It lies where the command writes, since the access key may be limited to that folder.
		path := to.Path
		if isFolder(path) {
			path += "0"
		}
		changes = append(changes, client.Delete(path).IfVersion(math.MaxUint64))
	}
	never := client.PublishOptions{Key: f.options.Key, KeyDigest: f.options.KeyDigest, IfHead: new(uint64(math.MaxUint64))}
	outcome, err := c.Commit(ctx, to.Namespace, changes, never)
	switch client.Code(err) {
	case client.Conflict:
		return client.Outcome{}, nil
	case client.Unknown:
		return client.Outcome{}, errs.New(errs.Unavailable, "the namespace did not say whether the key has been used")
	}
	return outcome, err
}
