// Command varve-mutants builds the simulation with one deliberate bug after another, and fails unless each is caught.
// It must be run from the top of Varve's source.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidewater-imaging/varve/lab/mutants"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(mutants.Command(ctx, os.Args[1:], os.Stdout))
}
