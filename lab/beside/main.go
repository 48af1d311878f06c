//go:build linux

// Beside times Varve and MinIO on the same work, in turn, and compares every byte that it reads.
//
// Each system is a process for each node, in a network namespace of its own, with TLS on every hop and stripes of 6+3.
// The namespaces hang on a bridge that reaches nothing else, and end with the program. It needs root. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// options are the command line.
type options struct {
	systems, suites, only string
	rounds                int
	span, roundTrip       time.Duration
	data                  string
	// command, if there is one, runs in the place of the suites.
	command []string
}

func parseOptions() options {
	var o options
	flag.StringVar(&o.systems, "systems", "varve=bin/varve,minio=minio", "LABEL=PROGRAM,...; a label that begins with minio is MinIO, and one that ends in -native uses the Go library")
	flag.StringVar(&o.suites, "suites", "large,small,copy", "each gets a new cluster")
	flag.StringVar(&o.only, "only", "", "time only the rows whose names hold this")
	flag.IntVar(&o.rounds, "rounds", 3, "runs of each system")
	flag.DurationVar(&o.span, "span", 2*time.Second, "the length of a row that is timed by the clock")
	flag.DurationVar(&o.roundTrip, "round-trip", 0, "added between a command and Varve")
	flag.StringVar(&o.data, "data", "/dev/shm", "the folder under which the nodes keep their data")
	flag.Parse()
	o.command = flag.Args()
	return o
}

func main() {
	// The kernel kills the children when the thread that started them ends.
	runtime.LockOSThread()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	o, work := parseOptions(), compare
	if !isolated() {
		work = runIsolated
	}
	err := work(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "beside:", err)
		os.Exit(1)
	}
}

func compare(ctx context.Context, o options) error {
	lan, err := newNetwork(ctx, varveNodes)
	if err != nil {
		return err
	}
	if len(o.command) > 0 {
		o.suites = "command"
	}
	results := &table{}
	defer results.print(os.Stdout)
	for suite := range strings.SplitSeq(o.suites, ",") {
		for range o.rounds {
			for system := range strings.SplitSeq(o.systems, ",") {
				if err := runOnce(ctx, o, lan, system, suite, results); err != nil {
					return fmt.Errorf("%s, %s: %w", system, suite, err)
				}
			}
		}
	}
	return nil
}

func runOnce(ctx context.Context, o options, lan *network, system, suite string, results *table) error {
	label, program, _ := strings.Cut(system, "=")
	dir, err := os.MkdirTemp(o.data, "varve-beside-")
	if err != nil {
		return err
	}
	c := &cluster{lan: lan, dir: dir, program: program, label: label}
	defer c.remove()
	if err := c.start(ctx); err != nil {
		return err
	}
	t, err := newTrial(ctx, o, c, results)
	if err != nil {
		return err
	}
	if len(o.command) == 0 {
		return t.run(suite)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if o.roundTrip > 0 {
		if err := c.moveAway(ctx, o.roundTrip); err != nil {
			return err
		}
	}
	command := exec.CommandContext(ctx, o.command[0], o.command[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "VARVE_CONFIG="+c.configFile()), os.Stdout, os.Stderr
	return command.Run()
}
