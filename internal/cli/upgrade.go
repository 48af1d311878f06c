package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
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
Afterwards none can. It is refused unless every node answers, and runs the new build.`
	return parent("upgrade", "Follow and finish a rolling upgrade",
		a.reading("status", "Show the cluster's level, and each node's build", 0, show((*client.Client).GetUpgrade)), finish)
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
	case upgrade.Level == upgrade.NewestLevel:
		p.line("the cluster is at level %d, and no node that answers has a newer one", upgrade.Level)
	case len(upgrade.WaitingFor) > 0:
		p.line("the cluster is at level %d; level %d waits for %s", upgrade.Level, upgrade.NewestLevel, strings.Join(upgrade.WaitingFor, " "))
	default:
		p.line("the cluster is at level %d; `varve upgrade finish` takes it to level %d, for good", upgrade.Level, upgrade.NewestLevel)
	}
}
