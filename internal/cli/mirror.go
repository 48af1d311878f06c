package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/mirror"
)

func (a *app) mirrorCommand() *cobra.Command {
	return parent("mirror", "Bring a namespace from another cluster, with its history, and keep it level",
		a.mirrorCreateCommand(),
		a.mirrorPromoteCommand(),
		a.reading("ls", "List the mirrors that are not finished", 0, a.listMirrors),
		a.addYes(a.writing("rm NS", "Delete a mirror that is not finished, with all that it has brought", 1, inNamespace(a.removeMirror))),
	)
}

func (a *app) mirrorCreateCommand() *cobra.Command {
	var options mirror.Options
	var from string
	var once bool
	command := a.writing("create NS --from CONFIG [--once]", "Bring a namespace with its versions, snapshots and branches, and follow it; repeat it to go on", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) (err error) {
			if from == "" {
				return invalid("give --from CONFIG, the config of the cluster that has the source")
			}
			options.To, options.Name = c, args[0]
			options.Source, err = parseNamespace(cmp.Or(options.Source, args[0]))
			if err != nil {
				return err
			}
			return a.createMirror(ctx, from, once, options)
		}))
	flags, create := command.Flags(), &options.Create
	flags.StringVar(&from, "from", "", "`CONFIG` file of the other cluster, with an access key that may read")
	flags.BoolVar(&once, "once", false, "end when it is level with the source, and leave it writable (default: follow it until it is promoted)")
	flags.StringVar(&options.Source, "source", "", "the `NAME` that it has there, if that is another")
	flags.BoolVar(&options.Force, "force", false, "make it even though only chance keeps its version numbers from another mirror's, or its source is an unfinished mirror")
	flags.StringVar(&create.Protection, "protection", "", "auto, replicated or erasure (default: as at the source)")
	flags.Var(valueFlag("N", &create.Copies, positive[uint32](parseNumber)), "copies", "as for ns create")
	flags.Var(valueFlag("D+P", &create.Stripe, parseStripe), "stripe", "as for ns create")
	flags.Var(valueFlag("N", &create.Replicas, positive[uint32](parseNumber)), "replicas", "as for ns create")
	// This spares a wait of two hours. It is off because a job that is late or run again could meet the new namespace
	// (journal 102). Turn it on when nothing still writes to the name's last owner.
	flags.BoolVar(&create.Reuse, "reuse", false, "as for ns create")
	return command
}

func (a *app) createMirror(ctx context.Context, from string, once bool, options mirror.Options) error {
	// The environment's key is for this cluster, and must not be sent to the other.
	config, err := unlessStopped(ctx, func() (client.Config, error) { return client.LoadConfig(from) })
	if err != nil {
		return err
	}
	config.RetryBudget = max(a.retryFor, time.Nanosecond)
	options.From, err = client.New(config)
	if err != nil {
		return err
	}
	defer options.From.Close()
	options.Where = config.Endpoints[0]
	options.Begun = func() {
		a.resumable = "What has been brought stays. Repeat the command, and it goes on where it stopped."
	}
	if !once {
		return a.follow(ctx, options)
	}
	progress := a.startProgress("mirroring")
	options.Sent = func(bytes int64) { progress.done.Add(bytes) }
	report, err := mirror.Once(ctx, options)
	progress.finish()
	if err != nil {
		return err
	}
	return a.printMirrorReport(report)
}

func (a *app) printMirrorReport(report mirror.Report) error {
	return a.print(report, func(p page) {
		p.line("%s%s has the source's versions up to %d, and takes writes", client.Scheme, report.Name, report.Head)
		p.line("snapshots: %d, branches: %d, sent: %s", report.Snapshots, report.Branches, formatBytes(report.SentBytes))
		for _, note := range report.Notes {
			p.line("note: %s", note)
		}
	})
}

func (a *app) listMirrors(ctx context.Context, c *client.Client, _ []string) error {
	mirrors, err := c.ListMirrors(ctx)
	if err != nil {
		return err
	}
	return a.print(mirrors, func(p page) {
		p.line("NAME\tHEAD\tSTORED\tSOURCE\tSTATE")
		for _, ns := range mirrors {
			p.line("%s\t%d\t%s\t%s\t%s", ns.Name, ns.Head, formatBytes(ns.StoredBytes), printable(ns.Mirror.Source), describeFollowing(ns.Mirror.Following))
		}
	})
}

func (a *app) removeMirror(ctx context.Context, c *client.Client, args []string) error {
	if !a.yes {
		if err := a.confirm(ctx, fmt.Sprintf("this deletes the mirror %s with all its versions and snapshots, which only its source can bring back", args[0])); err != nil {
			return err
		}
	}
	if err := c.DeleteMirror(ctx, args[0]); err != nil {
		return err
	}
	return a.print(map[string]string{"deleted": args[0]}, func(p page) { p.line("deleted the mirror %s%s", client.Scheme, args[0]) })
}
