package cli

import (
	"context"
	"maps"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// labelsFlag adds one label each time that it is given. A value may hold commas.
type labelsFlag struct{ labels *map[string]string }

func addLabels(command *cobra.Command, labels *map[string]string) *cobra.Command {
	command.Flags().Var(labelsFlag{labels}, "label", "record the job, the code's version or an input; may be repeated")
	return command
}

func (f labelsFlag) Type() string   { return "KEY=VALUE" }
func (f labelsFlag) String() string { return describeLabels(*f.labels) }

func (f labelsFlag) Set(label string) error {
	all := append(names.JoinLabels(*f.labels), label)
	if err := names.CheckLabels(all); err != nil {
		return err
	}
	*f.labels = names.SplitLabels(all)
	return nil
}

func describeLabels(labels map[string]string) string {
	described := names.JoinLabels(labels)
	for i, label := range described {
		if key, value, _ := strings.Cut(label, "="); strings.ContainsAny(value, ` "`) || printable(value) != value {
			described[i] = key + "=" + strconv.Quote(value)
		}
	}
	return strings.Join(described, " ")
}

// labelSource has a commit record the version of another namespace that it copies. A write into a transaction has no labels, and nor
// has a cluster below level 3. The caller's own labels come first, should there be no room.
func (f *commitFlags) labelSource(ctx context.Context, c *client.Client, from, to client.Address) error {
	if from.Namespace == to.Namespace || to.Ref != "" {
		return nil
	}
	labels, err := c.SourceLabels(ctx, from)
	if err != nil || len(labels) == 0 {
		return err
	}
	maps.Copy(labels, f.options.Labels)
	if names.CheckLabels(names.JoinLabels(labels)) == nil {
		f.options.Labels = labels
	}
	return nil
}
