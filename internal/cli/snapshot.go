package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
)

func (a *app) snapshotCommand() *cobra.Command {
	var labels map[string]string
	create := func(ctx context.Context, c *client.Client, args []string) error {
		return a.createSnapshot(ctx, c, args, labels)
	}
	return parent("snapshot", "Give versions names that can be cited",
		addLabels(a.writing("create varve://NS[@REF][/FOLDER/] NAME", "Name a version, or one folder of it, for ever; the name is never used again", 2, create), &labels),
		a.reading("ls NS", "List a namespace's snapshots", 1, inNamespace(a.listSnapshots)),
		a.addYes(a.writing("rm NS NAME", "Delete a snapshot for good; its name stays taken", 2, inNamespace(a.removeSnapshot))),
		a.citeCommand(), a.publishCommand(), a.unpublishCommand(),
	)
}

func (a *app) createSnapshot(ctx context.Context, c *client.Client, args []string, labels map[string]string) error {
	of, err := client.ParseAddress(client.Scheme + strings.TrimPrefix(args[0], client.Scheme))
	if err != nil {
		return err
	}
	if !isFolder(of.Path) {
		return invalid("a snapshot is of a namespace or of a folder; for a folder write %s/", of)
	}
	outcome, err := c.CreateLabelledSnapshot(ctx, of, args[1], labels)
	if err != nil {
		return err
	}
	return a.print(client.Snapshot{Name: args[1], Version: outcome.Version, Folder: of.Path}, func(p page) {
		p.line("%s is version %d%s", client.Address{Namespace: of.Namespace, Ref: args[1]}, outcome.Version, prefixed(", only ", printable(of.Path)))
	})
}

func (a *app) listSnapshots(ctx context.Context, c *client.Client, args []string) error {
	snapshots, err := c.ListSnapshots(ctx, args[0])
	if err != nil {
		return err
	}
	return a.print(snapshots, func(p page) {
		p.line("NAME\tVERSION\tCREATED")
		for _, s := range snapshots {
			p.line("%s\t%d\t%s%s%s", s.Name, s.Version, formatTime(s.Created), prefixed("\tonly ", printable(s.Folder)), prefixed("\t", describeLabels(s.Labels)))
		}
	})
}

func (a *app) removeSnapshot(ctx context.Context, c *client.Client, args []string) error {
	if !a.yes {
		cited := client.Address{Namespace: args[0], Ref: args[1]}
		if err := a.confirm(ctx, fmt.Sprintf("this ends %s for good: citations of it stop working, the name can never be given again, and its version may expire", cited)); err != nil {
			return err
		}
	}
	if err := c.DeleteSnapshot(ctx, args[0], args[1]); err != nil {
		return err
	}
	return a.print(map[string]string{"deleted": args[1]}, func(p page) { p.line("deleted the snapshot %s of %s", args[1], args[0]) })
}
