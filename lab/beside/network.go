//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

const (
	// isolatedVariable is set for the copy of the program that has a network of its own.
	isolatedVariable = "VARVE_BESIDE_ISOLATED"
	// packetBytes is about loopback's, so that the links cost both systems little.
	packetBytes = 65000
	hubHost     = "10.94.0.1"
)

func isolated() bool { return os.Getenv(isolatedVariable) != "" }

func runIsolated(ctx context.Context, _ options) error {
	self := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	self.Env, self.Stdout, self.Stderr = append(os.Environ(), isolatedVariable+"=1"), os.Stdout, os.Stderr
	self.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	self.Cancel = func() error { return self.Process.Signal(syscall.SIGTERM) }
	return self.Run()
}

// network is a bridge, on which the client sits, and a namespace for each node.
type network struct {
	// holders are the IDs of idle processes, each of which keeps a namespace.
	holders []int
}

func hostOf(node int) string { return fmt.Sprint("10.94.0.", node+10) }

func newNetwork(ctx context.Context, nodes int) (*network, error) {
	lan := &network{}
	steps := []string{"ip link set lo up", "ip link add hub type bridge", "ip addr add " + hubHost + "/24 dev hub", "ip link set hub up"}
	for node := range nodes {
		holder := exec.CommandContext(ctx, "sleep", "infinity")
		holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
		if err := holder.Start(); err != nil {
			return nil, err
		}
		lan.holders = append(lan.holders, holder.Process.Pid)
		inside := strings.Join(lan.enter(node), " ")
		steps = append(steps,
			fmt.Sprintf("ip link add node%d mtu %d type veth peer name eth0 mtu %[2]d netns %d", node, packetBytes, holder.Process.Pid),
			fmt.Sprintf("ip link set node%d master hub up", node),
			fmt.Sprintf("%s ip addr add %s/24 dev eth0", inside, hostOf(node)),
			inside+" ip link set eth0 up", inside+" ip link set lo up")
	}
	for _, step := range steps {
		if _, err := run(ctx, strings.Fields(step)...); err != nil {
			return nil, err
		}
	}
	return lan, nil
}

// enter returns what to put before a command, to run it on a node.
func (n *network) enter(node int) []string {
	return []string{"nsenter", "--net", "--target", strconv.Itoa(n.holders[node])}
}

func run(ctx context.Context, command ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, output)
	}
	return output, nil
}
