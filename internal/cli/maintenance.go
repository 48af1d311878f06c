package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (a *app) maintenanceCommand() *cobra.Command {
	var zone string
	var length time.Duration
	var end bool
	command := a.writing("maintenance [NAME...]", "Say that nodes will be away for a while, so that what they hold is not rebuilt", 0,
		func(ctx context.Context, c *client.Client, args []string) error {
			if (len(args) == 0) == (zone == "") {
				return errs.New(errs.Invalid, "name either some nodes or a --zone")
			}
			nodes := client.NodeSet{Names: args, Zone: zone}
			if end {
				return a.endMaintenance(ctx, c, nodes)
			}
			begun, err := c.BeginMaintenance(ctx, nodes, length)
			if err != nil {
				return err
			}
			return a.print(begun, func(p page) {
				p.line("in maintenance until %s, and ok to stop: %s", begun.Until.Format(time.RFC3339), strings.Join(begun.Nodes, " "))
			})
		})
	command.Args = cobra.ArbitraryArgs
	command.Long = `Say that some nodes, or all of a zone, are about to be stopped and will be back. Their shards are then not rebuilt and
their replicas not replaced, unless a pack or a group loses something else too. It is refused, with exit 3, unless it is ok to stop
them beside any others that are in maintenance. Repeat it to make it last longer. It ends by itself once the time is up.`
	command.Flags().StringVar(&zone, "zone", "", "all the nodes of this zone")
	command.Flags().DurationVar(&length, "for", 0, "how long they may be away, at most 24h")
	command.Flags().BoolVar(&end, "end", false, "end it now, so that nodes which are still down are repaired as usual")
	command.MarkFlagsMutuallyExclusive("for", "end")
	command.MarkFlagsOneRequired("for", "end")
	return command
}

func (a *app) endMaintenance(ctx context.Context, c *client.Client, nodes client.NodeSet) error {
	ended, err := c.EndMaintenance(ctx, nodes)
	if err != nil {
		return err
	}
	return a.print(ended, func(p page) { p.line("not in maintenance: %s", strings.Join(ended.Nodes, " ")) })
}
