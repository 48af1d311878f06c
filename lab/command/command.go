// Package command is the command line of varve-lab. It owns flags, output and exit statuses, and measures nothing.
// Reports go to standard output, and all else to standard error.
package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/report"
)

// The exit statuses. A run that is merely too slow to hold is a measurement, and exits 0.
const (
	exitWrong   = 1
	exitInvalid = 2
	// exitInconclusive is a check in which too little happened.
	exitInconclusive = 3
	exitFailed       = 5
)

// exitError is a failure that is not the caller's bad usage.
type exitError struct {
	error
	status int
}

// app is what every command shares.
type app struct {
	stdout, stderr io.Writer
	json           bool
}

// Run performs a command line and returns its exit status.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	a := &app{stdout: stdout, stderr: stderr}
	root := &cobra.Command{
		Use: "varve-lab", Short: "Put a store under load, and check its answers",
		SilenceErrors: true, SilenceUsage: true,
	}
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print the report, or the error, as JSON")
	root.AddCommand(a.loadCommand(), a.faultsCommand(), a.mergeCommand(), a.checkCommand())
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	status, code := exitInvalid, errs.Invalid
	if exit, ok := errors.AsType[exitError](err); ok {
		status, code = exit.status, errs.From(exit.error, errs.Unavailable).GetCode()
	}
	fmt.Fprintln(stderr, "varve-lab:", err)
	if a.json && status != exitWrong && status != exitInconclusive {
		_ = json.NewEncoder(stdout).Encode(map[string]any{"error": map[string]string{"code": code, "message": err.Error()}})
	}
	return status
}

// print shows a report, and fails if anything in it was wrong.
func (a *app) print(r *report.Report) (err error) {
	if a.json {
		err = json.NewEncoder(a.stdout).Encode(r)
	} else {
		_, err = io.WriteString(a.stdout, r.Text())
	}
	switch {
	case err != nil:
		return exitError{err, exitFailed}
	case !r.Sound():
		return exitError{fmt.Errorf("%d answers were wrong, and %d files could not be read back", r.Wrong, r.ReadBack.Unread), exitWrong}
	}
	return nil
}

func (a *app) mergeCommand() *cobra.Command {
	var seconds bool
	command := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Add up the JSON reports of all the parts of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, files []string) error {
			parts := make([]*report.Report, len(files))
			for i, file := range files {
				data, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				parts[i] = &report.Report{}
				if err := json.Unmarshal(data, parts[i]); err != nil {
					return fmt.Errorf("%s is not a report made with --json: %w", file, err)
				}
			}
			sum, err := report.Merge(parts)
			if err != nil {
				return err
			}
			if seconds && !a.json {
				fmt.Fprintln(a.stdout, sum.Timeline())
			}
			return a.print(sum)
		},
	}
	command.Flags().BoolVar(&seconds, "seconds", false, "also print each second's p99, and how long full protection took if that was watched")
	return command
}
