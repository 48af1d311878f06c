// Followers runs watchers or a mirror beside a load, and says how far behind they were. scripts/followers.sh uses it.
//
// It prints "ready" once they follow, and its figures when it is interrupted.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func main() {
	config := flag.String("config", "", "the source cluster's config")
	suffix := flag.String("namespace", "-7", "how the name of the namespace to follow ends")
	watchers := flag.Int("watchers", 0, "how many watch it")
	second := flag.String("mirror", "", "the config of a cluster to mirror it to, by bin/varve")
	roundTrip := flag.Duration("round-trip", 80*time.Millisecond, "between the mirror's command and the source")
	flag.Parse()
	measuring, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	source, err := findSource(measuring, *config, *suffix)
	switch {
	case err != nil:
	case *second != "":
		err = source.mirror(measuring, *second, *roundTrip)
	default:
		err = source.watch(measuring, *watchers)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "followers:", err)
		os.Exit(1)
	}
}

// source is the namespace that is followed.
type source struct {
	*client.Client
	config client.Config
	name   string
}

func connect(file string) (*client.Client, client.Config, error) {
	config, err := client.LoadConfig(file)
	if err != nil {
		return nil, config, err
	}
	c, err := client.New(config)
	return c, config, err
}

func findSource(ctx context.Context, file, suffix string) (source, error) {
	c, config, err := connect(file)
	if err != nil {
		return source{}, err
	}
	listed, err := c.ListNamespaces(ctx)
	if err != nil {
		return source{}, err
	}
	for _, ns := range listed {
		if strings.HasSuffix(ns.Name, suffix) {
			return source{c, config, ns.Name}, nil
		}
	}
	return source{}, fmt.Errorf("no namespace's name ends in %q", suffix)
}
