package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/machine"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
)

const (
	layoutFile   = "layout.json"
	layoutFormat = 1
	zones        = "abcd"
	joinCount    = 3
	maxNodes     = 1000
	// fewestVoters is what a group grows to from one.
	fewestVoters = 3
	// dyingTime is how long the nodes of a run that was killed may still hold their ports.
	dyingTime = 3 * time.Second
)

// layout is what stays the same for a directory.
type layout struct {
	Format int `json:"format"`
	Nodes  int `json:"nodes"`
	Port   int `json:"port"`
}

// settleLayout returns the directory's layout, or records a new one, once its ports are known to be free.
func settleLayout(ctx context.Context, config Config) (layout, error) {
	path := filepath.Join(config.Dir, layoutFile)
	var plan layout
	err := readJSON(path, &plan)
	if errors.Is(err, fs.ErrNotExist) {
		plan = layout{Format: layoutFormat, Nodes: cmp.Or(config.Nodes, defaultNodes), Port: cmp.Or(config.Port, defaultPort)}
		if err := plan.check(ctx, 0); err != nil {
			return plan, err
		}
		return plan, writeJSON(path, plan)
	}
	if err != nil {
		return plan, err
	}
	if cmp.Or(config.Nodes, plan.Nodes) != plan.Nodes || cmp.Or(config.Port, plan.Port) != plan.Port {
		config.say("%s holds a cluster of %d nodes from port %d, so that is what starts.", config.Dir, plan.Nodes, plan.Port)
	}
	return plan, plan.check(ctx, dyingTime)
}

func (l layout) check(ctx context.Context, timeout time.Duration) error {
	switch {
	case l.Format != layoutFormat:
		return errs.New(errs.Invalid, "%s has format %d, and this program reads only format %d", layoutFile, l.Format, layoutFormat)
	case l.Nodes < 1 || l.Nodes > maxNodes:
		return errs.New(errs.Invalid, "a local cluster has 1 to %d nodes, not %d", maxNodes, l.Nodes)
	case l.Port < 1 || l.Port > math.MaxUint16+1-l.Nodes:
		return errs.New(errs.Invalid, "there are not %d ports from %d on", l.Nodes, l.Port)
	}
	deadline := time.Now().Add(timeout)
	for _, address := range l.addresses() {
		for err := tryListen(ctx, address); err != nil; err = tryListen(ctx, address) {
			if !time.Now().Before(deadline) {
				return errs.New(errs.Invalid, "the cluster needs ports %d to %d, but %s is in use (%v); stop what listens there, or give another --port and --dir",
					l.Port, l.Port+l.Nodes-1, address, err)
			}
			time.Sleep(pollTime)
		}
	}
	return nil
}

func tryListen(ctx context.Context, address string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func (l layout) addresses() []string {
	addresses := make([]string, l.Nodes)
	for i := range addresses {
		addresses[i] = fmt.Sprintf("127.0.0.1:%d", l.Port+i)
	}
	return addresses
}

// describe returns the nodes, without their process IDs.
func (l layout) describe(config Config) []Node {
	addresses := l.addresses()
	join := strings.Join(addresses[:min(joinCount, l.Nodes)], ",")
	nodes := make([]Node, l.Nodes)
	for i, address := range addresses {
		name := fmt.Sprintf("n%d", i+1)
		dir := filepath.Join(config.Dir, name)
		command := []string{
			config.Binary, "serve", "--dir", dir, "--listen", address, "--name", name, "--zone", string(zones[i%len(zones)]),
			"--join", join, "--token-file", filepath.Join(config.Dir, TokenFileName),
			"--down-after", "3s", "--lease-life", "10s", "--txn-ttl", "10s", "--trash-for", "3s",
			"--repair-after", "10s", "--replace-after", "5s", "--recode-after", "10s", "--scrub-every", "10m", "--compare-every", "1m",
		}
		if cores := runtime.GOMAXPROCS(0); share(cores, l.Nodes) < cores {
			command = append(command, "--processors", fmt.Sprint(share(cores, l.Nodes)))
		}
		if bytes := machine.TableMemoryBytes(l.Nodes); bytes < machine.TableMemoryBytes(1) {
			command = append(command, "--table-memory", fmt.Sprint(bytes>>20, "MiB"))
		}
		if l.Nodes < namespace.UsualStores {
			command = append(command, "--small-cluster", fmt.Sprint(l.Nodes))
		}
		if l.Nodes < fewestVoters {
			command = append(command, "--single-voter")
		}
		nodes[i] = Node{Name: name, Dir: dir, Metrics: "http://" + address + "/metrics", Command: append(command, config.ServeArgs...)}
	}
	return nodes
}

// share returns how many of the machine's cores a node may use at a time. If each took all, they would spend a tenth of
// their time waking threads that find nothing to do (journal 66). It is twice an even share, since load is seldom even.
func share(cores, nodes int) int {
	const least = 4
	return max(least, (2*cores+nodes-1)/nodes)
}
