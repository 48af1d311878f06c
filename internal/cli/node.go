package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A look at a drain makes every namespace scan its packs, so looks are this many times as far apart as one takes.
const (
	leastDrainPause  = 250 * time.Millisecond
	drainPauseFactor = 10
)

func (a *app) nodeCommand() *cobra.Command {
	return parent("node", "List, maintain, drain and remove the cluster's nodes",
		a.reading("ls", "List the nodes", 0, a.listNodes), a.drainCommand(), a.removeNodeCommand(), a.okToStopCommand(), a.maintenanceCommand())
}

func (a *app) listNodes(ctx context.Context, c *client.Client, _ []string) error {
	nodes, err := c.ListNodes(ctx)
	if err != nil {
		return err
	}
	// Shorter names first, so that n2 comes before n10.
	slices.SortFunc(nodes, func(x, y client.Node) int { return cmp.Or(len(x.Name)-len(y.Name), strings.Compare(x.Name, y.Name)) })
	return a.print(nodes, func(p page) {
		p.line("NAME\tSTATE\tADDRESS\tZONE\tMACHINE\tROLES\tREPLICAS\tFREE\tFULL")
		for _, n := range nodes {
			p.line("%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\t%.0f%%",
				n.Name, n.State, n.Address, n.Zone, cmp.Or(n.Machine, "-"), strings.Join(n.Roles, ","), n.Replicas, formatBytes(n.FreeBytes), 100*n.Full)
		}
		for _, n := range nodes {
			if !n.MaintenanceUntil.IsZero() {
				p.line("%s is in maintenance until %s", n.Name, n.MaintenanceUntil.Format(time.RFC3339))
			}
		}
	})
}

func (a *app) drainCommand() *cobra.Command {
	var noWait, cancel bool
	command := a.writing("drain NAME", "Move all shards and replicas off a node, and wait until it is empty", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			order, text := c.DrainNode, "%[1]s is draining; `varve node drain %[1]s` waits until it is empty"
			if cancel {
				order, text = c.CancelDrain, "%s takes shards and replicas again"
			}
			if err := order(ctx, args[0]); err != nil {
				return err
			}
			if cancel || noWait {
				return a.print(map[string]bool{"draining": !cancel}, func(p page) { p.line(text, args[0]) })
			}
			a.writes = false // The drain stands, whatever becomes of the wait.
			a.afterInterrupt = "The drain goes on. Repeat the command to wait for it, or add --cancel to stop it."
			drain, err := a.awaitDrain(ctx, c, args[0])
			if err != nil {
				return err
			}
			return a.print(drain, func(p page) { p.line("%[1]s is drained; `varve node rm %[1]s` removes it", args[0]) })
		})
	command.Long = `Move all shards and replicas off a node, which serves them until they have moved. It is refused if the other
nodes could not hold them. The drain goes on if this command is interrupted; run it again to go on waiting.`
	command.Flags().BoolVar(&noWait, "no-wait", false, "start the drain, and return at once")
	command.Flags().BoolVar(&cancel, "cancel", false, "stop draining, so that the node takes shards and replicas again")
	command.MarkFlagsMutuallyExclusive("no-wait", "cancel")
	return command
}

func (a *app) awaitDrain(ctx context.Context, c *client.Client, name string) (client.Drain, error) {
	for said := ""; ; {
		began := time.Now()
		drain, err := c.GetDrain(ctx, name)
		switch {
		case err != nil:
			return drain, errs.New(client.Code(err), "the drain of %s goes on, but cannot be followed: %s", name, messageOf(err))
		case drain.Drained:
			return drain, nil
		case !drain.Draining:
			return drain, errs.New(errs.Conflict, "the drain of %s has been cancelled", name)
		}
		left := fmt.Sprintf("%s still has shards of %s, and %s", name, count(drain.Packs, "pack"), count(drain.Replicas, "replica"))
		if len(drain.Uncounted) > 0 {
			left += "; not yet counted: " + strings.Join(drain.Uncounted, ", ")
		}
		if len(drain.Stuck) > 0 {
			left += "; some cannot be read, and so cannot be moved (see `varve lost`), in: " + strings.Join(drain.Stuck, ", ")
		}
		if left != said && a.onTerminal() {
			_, _ = fmt.Fprintln(a.stderr, left)
		}
		said = left
		select {
		case <-time.After(max(leastDrainPause, drainPauseFactor*time.Since(began))):
		case <-ctx.Done():
			return drain, errs.New(errs.Unavailable, "%s (%v); the drain goes on", left, context.Cause(ctx))
		}
	}
}

func (a *app) removeNodeCommand() *cobra.Command {
	var options client.RemoveOptions
	command := a.writing("rm NAME...", "Remove nodes that are drained or down, for good", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			notes, err := c.RemoveNodes(ctx, args, options)
			if err != nil {
				return err
			}
			removed := strings.Join(args, " ")
			return a.print(map[string]any{"removed": removed, "notes": notes}, func(p page) {
				p.line("removed %s", removed)
				for _, note := range notes {
					p.line("note: %s", note)
				}
			})
		})
	command.Args = cobra.MinimumNArgs(1)
	command.Long = `Say that a node is gone for good. Its disk never serves again, and groups that wait for it go on. Its name can
join again with an empty directory. A node that is running must be drained first. One that is back on a new disk needs no command.
Several nodes are judged together, and all go or none does. Name all that a group waits for in one command.`
	// This lets groups and repair go on without a dead node; no gain was measured. It is off because that can give up a
	// pack's last copy (journal 35 and bug-11). Turn it on only when the node's disk is gone for good.
	command.Flags().BoolVar(&options.Force, "force", false, "remove a node that is down even though packs, majorities or commits may depend on it")
	return command
}

func (a *app) okToStopCommand() *cobra.Command {
	command := a.reading("ok-to-stop NAME...", "Exit 0 only if reads and writes would go on without these nodes", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			verdict, err := c.OkToStop(ctx, args...)
			if err != nil {
				return err
			}
			answer := "ok"
			if !verdict.OK {
				answer, a.status = "NOT ok", exitStatus(client.Unavailable)
			}
			return a.print(verdict, func(p page) {
				p.line("%s to stop %s", answer, strings.Join(args, " "))
				for _, reason := range verdict.Reasons {
					p.line("  %s", reason)
				}
			})
		})
	command.Args = cobra.MinimumNArgs(1)
	command.Long = `Exit 0 only if, without these nodes, every group keeps a working majority, no pack becomes unreadable and writes
can be placed. Otherwise say why, and exit 5. It counts nodes in maintenance as stopped. It reserves nothing: ask again
before each stop.`
	return command
}
