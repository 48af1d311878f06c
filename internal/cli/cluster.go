package cli

import (
	"context"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/build"
	"github.com/tidewater-imaging/varve/internal/node"
)

func (a *app) initCommand() *cobra.Command {
	var options client.InitOptions
	command := a.writing("init ADDR", "Found a cluster on a running node, once", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			id, err := c.Init(ctx, options)
			if err != nil {
				return err
			}
			return a.print(map[string]string{"cluster_id": id}, func(p page) {
				p.line("founded the cluster %s; other nodes join it with `varve serve --join %s`", id, args[0])
				p.line("until it has three meta nodes, it serves after a restart only if they run with --single-voter")
				p.line("with the token, `varve config --endpoint %s --cluster-id %s` gives you its first admin key", args[0], id)
			})
		})
	// This founds a cluster before all its machines are up; no gain was measured. It is off because the silent ones may be a
	// cluster already (journal, bug-27). Turn it on only when they are known never to have been in one.
	command.Flags().BoolVar(&options.Force, "force", false, "found it even though some of the node's --join addresses do not answer")
	tokenFile := addTokenFlag(command)
	command.PreRun = func(_ *cobra.Command, args []string) {
		a.writes, a.asNode = true, func() (client.Config, error) { return configAsNode(command.Context(), *tokenFile, args[0]) }
	}
	return command
}

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this program's build, and the formats of data that it opens", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			a.started = true
			about := map[string]string{
				"version": build.Version(), "formats": node.Formats(), "go": runtime.Version(), "platform": runtime.GOOS + "/" + runtime.GOARCH,
			}
			return a.print(about, func(p page) {
				p.line("varve %s, data format %s (%s, %s)", about["version"], about["formats"], about["go"], about["platform"])
			})
		},
	}
}
