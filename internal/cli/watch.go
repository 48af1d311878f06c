package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
)

func (a *app) watchCommand() *cobra.Command {
	var after string
	var limit int
	command := a.reading("watch [--after N] varve://NS[/FOLDER/]", "Print each new version of a namespace or a folder, as it is made", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			of, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			if limit < 0 {
				return invalid("-n cannot be negative")
			}
			var options client.WatchOptions
			if after != "" {
				version, err := strconv.ParseUint(strings.TrimPrefix(after, "v"), 10, 64)
				if err != nil {
					return invalid("--after takes a version's number, and not %q", after)
				}
				options.After = &version
			}
			return a.watch(ctx, c, of, options, limit)
		})
	command.Long = `Print a line for each new version, once and in order, until it is interrupted. With a folder, only the versions that change something in it.
With --json each line is one object, and an error goes to standard error. It waits out any outage of the cluster.

It ends with not_found if versions have expired before it could print them, and with damaged if a recovery has lost one that it has printed.`
	command.Flags().StringVar(&after, "after", "", "begin after version `N` (default: the newest)")
	command.Flags().IntVarP(&limit, "limit", "n", 0, "end after `N` versions (default: never)")
	return command
}

func (a *app) watch(ctx context.Context, c *client.Client, of client.Address, options client.WatchOptions, limit int) error {
	a.rawOutput = true
	out, printed := a.output(a.stdout), 0
	options.OnReached = func(version uint64) {
		a.afterInterrupt = fmt.Sprintf("To go on from here, give --after %d.", version)
	}
	options.OnOutage = func(err error) {
		_, _ = fmt.Fprintln(a.output(a.stderr), harmless("varve: still trying: "+messageOf(err)))
	}
	for version, err := range c.Watch(ctx, of, options) {
		if err == nil {
			err = a.printWatched(out, version)
		}
		if err != nil {
			return err
		}
		options.OnReached(version.Version)
		printed++
		if printed == limit {
			break
		}
	}
	return nil
}

func (a *app) printWatched(out io.Writer, version client.WatchedVersion) error {
	if a.json {
		encoder := json.NewEncoder(out)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(version)
	}
	line := logLine(version.LogEntry)
	if version.RecoveredFrom != nil {
		line += fmt.Sprintf("\t(any versions between v%d and this one are lost)", *version.RecoveredFrom)
	}
	_, err := fmt.Fprintln(out, harmless(line))
	return err
}
