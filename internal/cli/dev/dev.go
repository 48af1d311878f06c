// Package dev runs a cluster on one machine: a process for each node, in four zones, with short timers.
//
// It promises that cluster.json appears only once the cluster is ready, that the same directory brings back
// the same cluster, and that the nodes it started end when it does. It never restarts a node.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
)

const (
	defaultNodes = 12
	defaultPort  = 9400
	defaultDir   = "varve-dev"
	lockFile     = "dev.lock"
)

// Config says what cluster to run. Every field has a default.
type Config struct {
	// Nodes listen on Port and the ports after it. A directory that has had a cluster keeps its own.
	Nodes, Port int
	Dir         string
	// Binary is the varve program; by default, this one.
	Binary string
	// ServeArgs are added to every node's command.
	ServeArgs []string
	// Out gets a few lines for people.
	Out io.Writer
}

// Run runs the cluster until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	began := time.Now()
	if config, err = config.withDefaults(); err != nil {
		return err
	}
	lock, err := claim(config.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeClusterFile(config.Dir), lock.Close()) }()
	plan, err := settleLayout(ctx, config)
	if err != nil {
		return err
	}
	authority, err := settleAuthority(config.Dir)
	if err != nil {
		return err
	}
	// The kernel kills the children when the thread that started them ends, so that thread must last.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	nodes := &children{exits: make(chan *child, plan.Nodes)}
	defer nodes.stop()
	addresses := plan.addresses()
	for i, node := range plan.describe(config) {
		if err := nodes.start(node, addresses[i]); err != nil {
			return err
		}
	}
	if err := awaitReady(ctx, config, authority.Identity(), nodes); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := writeAuthority(config.Dir, authority, nodes.clusterID); err != nil {
		return err
	}
	file := nodes.clusterFile(ctx, config.Dir, authority)
	if err := writeJSON(filepath.Join(config.Dir, ClusterFileName), file); err != nil {
		return err
	}
	if plan.Nodes < namespace.UsualStores {
		s := namespace.Suggest(plan.Nodes)
		config.say("The usual protection needs %d nodes. With %d, the default here is %s for small blocks and %s for large ones.",
			namespace.UsualStores, plan.Nodes, block.FormatScheme(s.Copies), block.FormatScheme(s.Stripe))
	}
	config.say("%d nodes are ready after %.1f s. To use them:\n\n    export VARVE_CONFIG=%s\n\nThe console is at %s, and its key is in that file. Ctrl-C stops them.",
		len(nodes.all), time.Since(began).Seconds(), filepath.Join(config.Dir, ClusterFileName), file.Console)
	for {
		select {
		case gone := <-nodes.exits:
			if gone.removed() {
				config.say("Node %s was removed from the cluster, and has ended.", gone.Name)
				continue
			}
			config.say("Node %s has ended (%v). To bring it back:\n    %s", gone.Name, gone.process.ProcessState, strings.Join(gone.Command, " "))
		case <-ctx.Done():
			return nil
		}
	}
}

func (c Config) withDefaults() (_ Config, err error) {
	if c.Out == nil {
		c.Out = io.Discard
	}
	if c.Binary == "" {
		if c.Binary, err = os.Executable(); err != nil {
			return c, err
		}
	}
	// A node's command must work from any folder.
	if strings.ContainsRune(c.Binary, filepath.Separator) {
		if c.Binary, err = filepath.Abs(c.Binary); err != nil {
			return c, err
		}
	}
	c.Dir, err = filepath.Abs(cmp.Or(c.Dir, defaultDir))
	return c, err
}

func (c Config) say(format string, args ...any) {
	_, _ = fmt.Fprintf(c.Out, format+"\n", args...) // The cluster runs whether or not anyone listens.
}

// claim locks the directory, and removes what an earlier run left that could be taken for readiness.
func claim(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another `varve dev` running in it? %w", dir, err)
	}
	if err := removeClusterFile(dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func removeClusterFile(dir string) error {
	if err := os.Remove(filepath.Join(dir, ClusterFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
