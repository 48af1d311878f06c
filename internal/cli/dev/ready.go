package dev

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const (
	pollTime     = 20 * time.Millisecond
	readyTimeout = 3 * time.Minute
	addedTimeout = 8 * time.Second
	// launchTime is how long a `varve dev &` just before a command may take to claim its directory.
	launchTime = time.Second
)

// awaitReady founds the cluster if every node is blank, and waits until it is whole. Nodes that turn out to have been
// removed are left out. Those that were added by hand cannot be started from here, so they are not waited for long.
func awaitReady(ctx context.Context, config Config, identity *trust.Identity, nodes *children) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	greeter, began := membership.NewGreeter(identity.Dial(nil)), time.Now()
	for inDoubt := false; ; {
		addresses := nodes.addresses()
		standings := greeter.GreetAll(ctx, addresses, &membershippb.Greeting{})
		nodes.clusterID = standings[0].GetClusterId()
		added := addedByHand(ctx, greeter, addresses, nodes.clusterID)
		others := greeter.GreetAll(ctx, added, &membershippb.Greeting{})
		lack := lacking(addresses, standings, others)
		switch {
		case lack == "":
			return nil
		case slices.Contains(others, nil) && !slices.Contains(standings, nil) && time.Since(began) > addedTimeout:
			config.say("The cluster may be waiting for nodes that were added by hand (%s). Start them, or see `varve status`.", strings.Join(added, ", "))
			return nil
		case !slices.ContainsFunc(standings, func(s *membershippb.Standing) bool { return s == nil || s.ClusterId != "" }):
			// A slow node may have founded it all the same, which the next look shows. Only that same node is ever asked.
			err := found(ctx, identity, addresses[0])
			inDoubt = inDoubt || client.Code(err) == client.Unknown
			if err != nil && !inDoubt {
				return err
			}
		}
		select {
		case gone := <-nodes.exits:
			if !gone.removed() || len(addresses) == 1 {
				return gone.failure()
			}
			nodes.forget(gone)
			config.say("Node %s was removed from the cluster, and is left out.", gone.Name)
		case <-ctx.Done():
			return errs.New(errs.Unavailable, "the cluster is not ready after %v: %s; each node's directory has its %s", readyTimeout, lack, logFile)
		case <-time.After(pollTime + time.Duration(len(addresses))*time.Millisecond):
		}
	}
}

// addedByHand returns the addresses of the members that are not among these, as the first of these knows them.
func addedByHand(ctx context.Context, greeter *membership.Greeter, addresses []string, clusterID string) (added []string) {
	standing := greeter.GreetAll(ctx, addresses[:1], &membershippb.Greeting{ClusterId: clusterID})[0]
	for _, node := range standing.GetDelta().GetNodes() {
		if !node.Removed && !slices.Contains(addresses, node.Address) {
			added = append(added, node.Address)
		}
	}
	return added
}

// lacking says why the cluster is not ready, or returns "".
func lacking(addresses []string, standings, others []*membershippb.Standing) string {
	for i, standing := range standings {
		switch {
		case standing == nil:
			return addresses[i] + " does not answer"
		case standing.ClusterId == "":
			return addresses[i] + " has not joined"
		case standing.ClusterId != standings[0].ClusterId:
			return addresses[i] + " is of another cluster"
		case int(standing.NodesUp) < len(standings):
			return fmt.Sprintf("%s knows of only %d nodes that are up", addresses[i], standing.NodesUp)
		case standing.Epoch != standings[0].Epoch:
			return "the nodes' maps differ"
		}
	}
	if !slices.ContainsFunc(slices.Concat(standings, others), (*membershippb.Standing).GetLeadsSettledRoot) {
		return "the root group has no leader, or is still growing"
	}
	return ""
}

func found(ctx context.Context, identity *trust.Identity, address string) error {
	first, err := client.New(client.Config{Endpoints: []string{address}, Transport: identity.Transport()})
	if err != nil {
		return err
	}
	defer first.Close()
	if _, err := first.Init(ctx, client.InitOptions{}); err != nil {
		return fmt.Errorf("found the cluster on %s: %w", address, err)
	}
	return nil
}

// Await returns once the cluster in dir is ready, or it is plain that none is starting there.
func Await(ctx context.Context, dir string) {
	for began := time.Now(); ctx.Err() == nil && (time.Since(began) < launchTime || claimed(dir)); time.Sleep(pollTime) {
		if _, err := os.Stat(filepath.Join(dir, ClusterFileName)); err == nil {
			return
		}
	}
}

// claimed only looks at the lock, since to try it could keep it from a `varve dev` that is just starting.
func claimed(dir string) bool {
	file, err := os.Open(filepath.Join(dir, lockFile))
	if err != nil {
		return false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_RDLCK}
	return syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK
}
