package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/console"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
)

const (
	logFile = "serve.log"
	// stopGrace is how long the nodes get to stop by themselves.
	stopGrace = 5 * time.Second
)

type child struct {
	Node
	address string
	process *exec.Cmd
}

// children are the processes that this run has started.
type children struct {
	// clusterID is known once they are ready.
	clusterID string
	all       []*child
	running   sync.WaitGroup
	// exits has room for them all.
	exits chan *child
}

func (c *children) start(node Node, address string) error {
	if err := os.MkdirAll(node.Dir, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(node.Dir, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	process := exec.Command(node.Command[0], node.Command[1:]...)
	process.Stdout, process.Stderr, process.SysProcAttr = log, log, childAttributes()
	if err := process.Start(); err != nil {
		return errors.Join(fmt.Errorf("start node %s: %w", node.Name, err), log.Close())
	}
	node.PID = process.Process.Pid
	started := &child{Node: node, address: address, process: process}
	c.all = append(c.all, started)
	c.running.Go(func() {
		_ = process.Wait() // ProcessState says how it ended.
		c.exits <- started
	})
	return log.Close()
}

// stop returns once every child has ended.
func (c *children) stop() {
	c.signal(syscall.SIGTERM)
	// A node that was paused by hand must run in order to stop.
	c.signal(syscall.SIGCONT)
	kill := time.AfterFunc(stopGrace, func() { c.signal(syscall.SIGKILL) })
	defer kill.Stop()
	c.running.Wait()
}

func (c *children) signal(signal os.Signal) {
	for _, node := range c.all {
		_ = node.process.Process.Signal(signal) // It fails only if the process has ended.
	}
}

func (c *children) addresses() (addresses []string) {
	for _, node := range c.all {
		addresses = append(addresses, node.address)
	}
	return addresses
}

// forget drops a child that has ended.
func (c *children) forget(gone *child) {
	c.all = slices.DeleteFunc(c.all, func(node *child) bool { return node == gone })
}

func (c *children) clusterFile(ctx context.Context, dir string, ring *trust.Ring) ClusterFile {
	accessKey := trust.FirstKeyOf(c.clusterID)
	secret := access.AskSecret(ctx, ring, []string{c.all[0].address}, c.clusterID, accessKey)
	file := ClusterFile{AccessKey: accessKey, SecretKey: secret, CAFile: filepath.Join(dir, authorityFile)}
	file.ClusterID = c.clusterID
	for _, node := range c.all {
		file.Endpoints = append(file.Endpoints, "https://"+node.address)
		file.Nodes = append(file.Nodes, node.Node)
	}
	// Every gateway serves S3, on its one port. On loopback that may be without TLS, which spares S3's tools the authority's file.
	file.S3Endpoint = "http://" + c.all[0].address
	file.Console = file.S3Endpoint + console.Prefix
	return file
}

// failure explains why a node ended before the cluster was ready.
func (c *child) failure() error {
	return fmt.Errorf("node %s ended before the cluster was ready (%v); %s ends with:\n%s",
		c.Name, c.process.ProcessState, filepath.Join(c.Dir, logFile), c.lastWords(5))
}

// removed reports whether a node has ended because it is no longer a member.
func (c *child) removed() bool { return strings.Contains(c.lastWords(1), membership.Removed) }

// lastWords returns so many lines from the end of the node's log.
func (c *child) lastWords(count int) string {
	text, err := os.ReadFile(filepath.Join(c.Dir, logFile))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-count):], "\n")
}
