package cli

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (a *app) addYes(command *cobra.Command) *cobra.Command {
	// This lets a script go on with nobody to answer; nothing was measured. It is off because lost history cannot be brought
	// back (journal, bug-new-removal-of-a-successor). Turn it on in scripts that are sure of what they name.
	command.Flags().BoolVarP(&a.yes, "yes", "y", false, "do not ask before history is lost")
	return command
}

// confirm asks whoever is at the terminal. A script must say --yes, since its input may be meant for something else.
func (a *app) confirm(ctx context.Context, warning string) error {
	if file, ok := a.stdin.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) {
		return invalid("%s; if you mean that, repeat the command with --yes", warning)
	}
	fmt.Fprintf(a.stderr, "Warning: %s. Go on? [y/N] ", warning)
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(a.stdin).ReadString('\n')
		answered <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
		return interrupted(ctx)
	case answer := <-answered:
		if answer != "y" && answer != "yes" {
			return invalid("it was not confirmed")
		}
		return nil
	}
}

// confirmRemoval reports whether the user has agreed to lose files. Some may come after it has found none to ask about.
func (a *app) confirmRemoval(ctx context.Context, c *client.Client, name string) (agreed bool, _ error) {
	if a.yes {
		return true, nil
	}
	switch ns, err := c.GetNamespace(ctx, name); {
	case errs.Is(err, errs.NotFound):
		return false, nil // An earlier deletion may have to be finished.
	case err != nil:
		return false, err
	case ns.Snapshots > 0 || ns.Transactions > 0:
		// There is no point in asking about what would be refused.
		return false, errs.New(errs.Conflict, "%s has %s and %s, which must be removed first", name, count(ns.Snapshots, "snapshot"), count(ns.Transactions, "open transaction"))
	case ns.Files > 0 || ns.HistoricalBytes > 0 || ns.Oldest < ns.Head || ns.ThinnedVersions > 0:
		return true, a.confirm(ctx, fmt.Sprintf("this deletes %s for good: %s (%s), and %s more in older versions",
			name, count(ns.Files, "file"), formatBytes(ns.Bytes), formatBytes(ns.HistoricalBytes)))
	}
	return false, nil
}
