package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (a *app) txnCommand() *cobra.Command {
	command := parent("txn", "Write for hours, from many processes, and commit once",
		a.txnBeginCommand(),
		a.txnCommitCommand(),
		a.writing("abort varve://NS@TXN", "End a transaction, and drop all that it wrote", 1, a.abortTransaction),
		a.reading("ls NS", "List a namespace's open transactions", 1, inNamespace(a.listTransactions)),
	)
	command.Long = `A transaction reads its own writes over the version that it began at. Any command reads and writes in it
at varve://NS@TXN/PATH, and nobody else sees those writes until it commits.`
	return command
}

func (a *app) txnBeginCommand() *cobra.Command {
	var options client.BeginOptions
	var quiet bool
	command := a.writing("begin NS [--ttl DURATION]", "Begin a transaction at the newest version", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			options.Author = authorOr(options.Author)
			t, err := c.Begin(ctx, args[0], options)
			if err != nil {
				return err
			}
			return a.print(t, func(p page) {
				if quiet {
					p.line("%s", t.Ref)
				} else {
					p.line("%s%s@%s begins at version %d", client.Scheme, t.Namespace, t.Ref, t.Base)
				}
			})
		}))
	command.Flags().BoolVarP(&quiet, "quiet", "q", false, "print only the transaction's ref")
	command.Flags().Var(valueFlag("DURATION", &options.TTL, parseDuration), "ttl", "how long it may go unused, from 1s to 30d (default: the gateway's --txn-ttl)")
	command.Flags().Var(valueFlag("SIZE", &options.Bytes, positive[uint64](parseSize)), "size", "the most that it will upload; that much staging room is set aside now")
	command.Flags().StringVar(&options.Key, "key", "", "the idempotency key that it will commit with; a job that is run again then begins where its first run did, or is refused once that version has expired")
	addAuthor(command, &options.Author)
	return command
}

func (a *app) txnCommitCommand() *cobra.Command {
	return a.committing("commit varve://NS@TXN", "Make one version of all that a transaction wrote; it is safe to repeat", parseTransaction)
}

// committing returns the command that commits a transaction, or merges a branch.
func (a *app) committing(use, short string, parse func(*client.Client, string) (*client.Transaction, error)) *cobra.Command {
	var f commitFlags
	command := f.addCommitting(a.writing(use+" [--on-conflict ours|theirs]", short, 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			t, err := parse(c, args[0])
			if err != nil {
				return err
			}
			f.options.Author = authorOr(f.options.Author)
			if names.IsName(t.Ref) {
				f.options.Message = cmp.Or(f.options.Message, "merge "+t.Ref)
			}
			a.onContest = "Write the paths again at " + t.Address("PATH").String() + " and repeat this command, or repeat it with --on-conflict ours or theirs."
			if f.options.OnConflict == client.Ours {
				a.onContest = "Write the paths again, without a condition, and repeat this command; or repeat it with --on-conflict theirs."
			} else if f.options.OnConflict == client.Theirs {
				a.onContest = "Move those files elsewhere, or delete them, at " + t.Address("PATH").String() + " and repeat this command."
			}
			outcome, err := t.Commit(ctx, f.options)
			if err != nil {
				if slices.ContainsFunc(errs.From(err, "").Paths, func(p *varvepb.PathVersion) bool { return names.IsZarrMetadata(p.Path) }) {
					a.onContest = "Run the job again. Or, if the chunks of both fit one side's metadata, write that again at " + t.Address("PATH").String() + " and repeat this command."
				}
				if strings.Contains(messageOf(err), "may have come and gone") {
					a.onContest = "To go on, write or delete each path at " + t.Address("PATH").String() + " and repeat this command, or do as the message says."
				}
				return err
			}
			return a.printOutcome(outcome, t.Namespace, outcome, "")
		}))
	command.Long = short + `.

If another commit has changed one of its paths since its base, nothing is applied, the paths are listed, and it stays open.
Write those paths again and repeat the command, or choose a side for all of them: "ours" makes them what it sees there,
unless it wrote one with --if-absent or --if-version, and "theirs" leaves them as the newest version has them,
unless it moved a file there, which would then be nowhere.`
	command.Flags().StringVar((*string)(&f.options.OnConflict), "on-conflict", "", "who wins where another commit came first: `ours|theirs` (default: it is a conflict)")
	if command.Name() == "merge" {
		command.Flags().Var(valueFlag("STATE", &f.options.IfState, parseState), "if-state", "only if the branch is still as the --dry-run that printed this showed it")
	}
	return command
}

func (a *app) abortTransaction(ctx context.Context, c *client.Client, args []string) error {
	t, err := parseTransaction(c, args[0])
	if namespace, ref, _ := strings.Cut(strings.TrimPrefix(args[0], client.Scheme), "@"); names.IsImplicit(ref) {
		t, err = c.Transaction(namespace, ref), nil // It is a large commit, as `txn ls` shows it.
	}
	if err != nil {
		return err
	}
	if err := t.Abort(ctx); err != nil {
		return err
	}
	return a.print(map[string]string{"aborted": t.Ref}, func(p page) { p.line("aborted %s of %s", t.Ref, t.Namespace) })
}

func (a *app) listTransactions(ctx context.Context, c *client.Client, args []string) error {
	open, err := c.ListTransactions(ctx, args[0])
	if err != nil {
		return err
	}
	return a.print(open, func(p page) {
		p.line("REF\tSTATE\tBASE\tCHANGES\tSTAGED\tIDLE\tTTL\tBEGAN\tAUTHOR")
		for _, t := range open {
			p.line("%s\t%s\tv%d\t%d\t%s\t%v\t%v\t%s\t%s", t.Ref, t.State, t.Base, t.Changes, formatBytes(t.StagedBytes),
				t.Idle.Round(time.Second), t.TTL, formatTime(t.Began), printable(t.Author))
		}
	})
}

func parseTransaction(c *client.Client, text string) (*client.Transaction, error) {
	address, err := parseVersionOf(text)
	if err == nil && !address.InTransaction() {
		err = invalid("%q names no transaction: write varve://NS@txn-…, as `varve txn begin` printed it", text)
	}
	return c.Transaction(address.Namespace, address.Ref), err
}
