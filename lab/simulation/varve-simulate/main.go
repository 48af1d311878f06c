//go:build !faketime

// Command varve-simulate runs clusters on simulated time, network and disks. It must be run from within Varve's
// source, since it builds itself a second time, on a changed runtime, as the program that simulates one seed.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidewater-imaging/varve/lab/simulation/sweep"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(sweep.Command(ctx, os.Args[1:], os.Stdout))
}
