package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

func (a *app) upgradeCommand() *cobra.Command {
	show := func(call func(*client.Client, context.Context) (client.Upgrade, error)) action {
		return func(ctx context.Context, c *client.Client, _ []string) error {
			upgrade, err := call(c, ctx)
			if err != nil {
				return err
			}
			return a.print(upgrade, func(p page) { printUpgrade(p, upgrade) })
		}
	}
	finish := a.writing("finish", "Have the cluster take up the new build's formats, for good", 0, show((*client.Client).FinishUpgrade))
	finish.Long = `Raise the cluster to the level of the new build. Until then it writes nothing that the old build cannot read, and any node can go back.
Afterwards none can. It is refused unless every node answers, and runs the new build.

It ends once every replica and backup is at that level too. If that takes long, it ends in "unknown" while the work goes on. Repeat it then.`
	return parent("upgrade", "Follow and finish a rolling upgrade",
		a.reading("status", "Show the cluster's level, each node's build, and what a finish has left to do", 0, show((*client.Client).GetUpgrade)), finish)
}

func printUpgrade(p page, upgrade client.Upgrade) {
	p.line("NAME\tBUILD\tUP TO LEVEL")
	for _, node := range upgrade.Nodes {
		if node.NewestLevel == 0 {
			p.line("%s\tno answer\t-", node.Name)
		} else {
			p.line("%s\t%s\t%d", node.Name, node.Build, node.NewestLevel)
		}
	}
	switch {
	case upgrade.LeftCount > 0:
		printLeftBehind(p, upgrade)
	case upgrade.Level >= level.Three && upgrade.FinishedLevel < upgrade.Level:
		p.line("the cluster is at level %d, and nothing is left behind; `varve upgrade finish` records that", upgrade.Level)
	case upgrade.Level == upgrade.NewestLevel:
		p.line("the cluster is at level %d, and no node that answers has a newer one", upgrade.Level)
	case len(upgrade.WaitingFor) > 0:
		p.line("the cluster is at level %d; level %d waits for %s", upgrade.Level, upgrade.NewestLevel, strings.Join(upgrade.WaitingFor, " "))
	default:
		p.line("the cluster is at level %d; `varve upgrade finish` takes it to level %d, for good", upgrade.Level, upgrade.NewestLevel)
	}
}

func printLeftBehind(p page, upgrade client.Upgrade) {
	p.line("\nLEFT BEHIND\tNAMESPACE\tNODE")
	for _, left := range upgrade.Left {
		p.line("%s\t%s\t%s", left.What, cmp.Or(left.Namespace, "-"), cmp.Or(left.Node, "-"))
	}
	p.line("the cluster is at level %d, and %d things have yet to follow it; mend what `varve status` shows, and repeat `varve upgrade finish`",
		upgrade.Level, upgrade.LeftCount)
}
