package command

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/processes"
)

func (a *app) faultsCommand() *cobra.Command {
	runs := processes.Runs{Out: a.stdout}
	var minutes float64
	var race, busy bool
	command := &cobra.Command{
		Use:   "faults",
		Short: "Run clusters of real processes under faults that seeds draw, and check what their clients saw",
		Long: `Run clusters of real processes under faults that seeds draw, and check what their clients saw. It builds
the nodes itself, so it must be run within Varve's source. Their disks lie in the temporary directory.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if runs.Seeds < 1 || runs.AtOnce < 1 || runs.Nodes < 5 || minutes <= 0 {
				return errors.New("--seeds, --at-once and --minutes must be positive, and --nodes at least 5")
			}
			runs.Each.For, runs.Each.Load, runs.Each.MustRepair = time.Duration(minutes*float64(time.Minute)), check.Light(), len(runs.Each.Only) == 0
			if busy {
				runs.Each.Load = check.Busy()
			}
			dir, err := os.MkdirTemp("", "varve-rigged-")
			if err == nil {
				defer func() { _ = os.RemoveAll(dir) }()
				runs.Binary, err = processes.Build(dir, race, nil)
			}
			if err != nil {
				return exitError{err, exitFailed}
			}
			if failed := runs.Run(command.Context()); failed > 0 {
				return exitError{fmt.Errorf("%d runs failed", failed), exitWrong}
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&runs.First, "first", 1, "the first seed")
	flags.IntVar(&runs.Seeds, "seeds", 1, "how many seeds")
	flags.IntVar(&runs.AtOnce, "at-once", 1, "how many clusters run at once")
	flags.IntVar(&runs.Nodes, "nodes", 12, "how many nodes each begins with")
	flags.Float64Var(&minutes, "minutes", 2.5, "how long new faults begin, in each run")
	flags.StringSliceVar(&runs.Each.Only, "only", nil, "keep to the faults, or families of faults, with these `NAMES`")
	// This meets faults with full queues; what more it finds was not measured. It is off because fewer runs then fit on a
	// machine (journal 35). Turn it on after a change to batching or admission.
	flags.BoolVar(&busy, "busy", false, "put about eight times the load on each cluster")
	// This finds data races, and its slowness once found a bug of slow queries (journal 35 and 40); its cost was not
	// measured. It is off because the nodes run far slower. Turn it on after a change to locking.
	flags.BoolVar(&race, "race", false, "build the nodes with the race detector")
	flags.StringVar(&runs.Keep, "keep", filepath.Join(os.TempDir(), "varve-failures"), "`DIR` for the record, picture, schedule and logs of each run that fails")
	// This lets a failure be examined on the disks; nothing was measured. It is off because they are large (journal 35
	// describes the runs). Turn it on to replay a seed that failed.
	flags.BoolVar(&runs.KeepDisks, "keep-disks", false, "keep its nodes' directories too")
	return command
}
