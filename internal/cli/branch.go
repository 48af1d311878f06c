package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func (a *app) branchCommand() *cobra.Command {
	var meant branchFlags
	merge := a.committing("merge varve://NS@NAME",
		"Make one version of all that a branch changed, which ends the branch; it is safe to repeat", meant.parse)
	remove := a.writing("rm varve://NS@NAME", "Delete a branch, and all that was written to it", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			t, err := meant.parse(c, args[0])
			if err != nil {
				return err
			}
			return a.removeBranch(ctx, t)
		})
	meant.addTo(merge)
	a.addDryRun(merge, &meant)
	meant.addTo(remove)
	command := parent("branch", "Work apart for as long as you like, and merge it as one commit",
		a.writing("create varve://NS[@REF] NAME", "Make a branch at the newest version, or at any other that is kept", 2, a.createBranch),
		merge, remove,
		a.reading("ls NS", "List a namespace's branches", 1, inNamespace(a.listBranches)),
	)
	command.Long = `A branch is a transaction that has a name and does not expire. Any command reads and writes it at varve://NS@NAME/PATH,
and S3 as the bucket NS--NAME. "varve diff varve://NS@NAME" shows what it has changed.

A branch has no history of its own: what is overwritten or deleted there is gone, and a merge is one commit.`
	return command
}

func (a *app) createBranch(ctx context.Context, c *client.Client, args []string) error {
	at, err := parseVersionOf(args[0])
	if err != nil {
		return err
	}
	if err := names.CheckSnapshot(at.Namespace, args[1]); err != nil {
		return err
	}
	t, err := c.Begin(ctx, at.Namespace, client.BeginOptions{Branch: args[1], Ref: at.Ref, Author: authorOr("")})
	if err != nil {
		return err
	}
	info := client.TransactionInfo{Ref: t.Ref, Base: t.Base, State: "open", Author: authorOr(""), BranchID: t.BranchID}
	return a.print(branchJSON{t.Ref, info}, func(p page) { p.line("%s begins at version %d, and has the ID %d", t.Address(""), t.Base, t.BranchID) })
}

type branchJSON struct {
	Name string `json:"name"`
	client.TransactionInfo
}

func (a *app) removeBranch(ctx context.Context, t *client.Transaction) error {
	said := "deleted the branch %s of %s"
	if err := t.Abort(ctx); errs.Is(err, errs.Conflict) && strings.Contains(messageOf(err), "has already committed") {
		said = "the branch %s of %s has been merged, and is gone already"
	} else if err != nil {
		return err
	}
	return a.print(map[string]string{"deleted": t.Ref}, func(p page) { p.line(said, t.Ref, t.Namespace) })
}

func (a *app) listBranches(ctx context.Context, c *client.Client, args []string) error {
	open, err := c.ListBranches(ctx, args[0])
	if err != nil {
		return err
	}
	branches := make([]branchJSON, len(open))
	for i, t := range open {
		branches[i] = branchJSON{t.Ref, t}
	}
	return a.print(branches, func(p page) {
		p.line("NAME\tBASE\tCHANGES\tCREATED\tAUTHOR\tID")
		for _, t := range open {
			p.line("%s\tv%d\t%d\t%s\t%s\t%d", t.Ref, t.Base, t.Changes, formatTime(t.Began), printable(t.Author), t.BranchID)
		}
	})
}

// branchFlags say which of the branches that have had a name is meant.
type branchFlags struct{ id uint64 }

func (f *branchFlags) addTo(command *cobra.Command) {
	command.Flags().Uint64Var(&f.id, "branch-id", 0, "only the branch with this `ID`, as create and ls print it (needed for a day after an earlier branch of the name has ended)")
}

func (f *branchFlags) parse(c *client.Client, text string) (*client.Transaction, error) {
	address, err := parseVersionOf(text)
	if err == nil && !names.IsName(address.Ref) {
		err = invalid("%q names no branch: write varve://NS@NAME", text)
	}
	t := c.Transaction(address.Namespace, address.Ref)
	t.BranchID = f.id
	return t, err
}
