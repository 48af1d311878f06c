package dev_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/cli/dev"
)

const nodeCount = 6

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func portFree(port int) bool {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	return err == nil && listener.Close() == nil
}

// freePorts finds a run below the ports that the kernel hands out.
func freePorts() int {
	for {
		first, free := 5000+nodeCount*rand.IntN(2000/nodeCount), 0
		for free < nodeCount && portFree(first+free) {
			free++
		}
		if free == nodeCount {
			return first
		}
	}
}

// startDev returns once a cluster.json other than `stale` has appeared.
func startDev(t *testing.T, binary, dir string, stale dev.ClusterFile, args ...string) (*exec.Cmd, dev.ClusterFile) {
	t.Helper()
	process := exec.Command(binary, append([]string{"dev", "--dir", dir}, args...)...)
	process.Stdout, process.Stderr = t.Output(), t.Output()
	must(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(syscall.SIGTERM)
		_ = process.Wait()
	})
	var file dev.ClusterFile
	await(t, "the cluster is ready", func() bool {
		var err error
		file, err = dev.ReadClusterFile(filepath.Join(dir, dev.ClusterFileName))
		return err == nil && (stale.Nodes == nil || file.Nodes[0].PID != stale.Nodes[0].PID)
	})
	return process, file
}

func status(t *testing.T, file dev.ClusterFile, endpoint string) client.Status {
	t.Helper()
	c, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: file.AccessKey, SecretKey: file.SecretKey, CAFile: file.CAFile})
	must(t, err)
	defer c.Close()
	status, err := c.Status(t.Context())
	must(t, err)
	return status
}

func expectWhole(t *testing.T, file dev.ClusterFile) (clusterID string) {
	t.Helper()
	for _, endpoint := range file.Endpoints {
		s := status(t, file, endpoint)
		if s.NodesUp != nodeCount || len(s.RootReplicas) != 5 || s.RootLeader == "" {
			t.Fatalf("the cluster was called ready, but %s says %+v", endpoint, s)
		}
		clusterID = s.ClusterID
	}
	return clusterID
}

func TestALocalClusterThroughItsLife(t *testing.T) {
	binary, dir, port := filepath.Join(t.TempDir(), "varve"), t.TempDir(), freePorts()
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/varve").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	first, file := startDev(t, binary, dir, dev.ClusterFile{}, "--nodes", strconv.Itoa(nodeCount), "--port", strconv.Itoa(port))
	clusterID := expectWhole(t, file)

	t.Log("Neither its directory nor its ports can be used twice.")
	for words, config := range map[string]dev.Config{"another `varve dev`": {Dir: dir}, "is in use": {Dir: t.TempDir(), Port: port}} {
		if err := dev.Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want %q", err, words)
		}
	}

	t.Log("A paused node and a killed one are marked down, and come back by hand.")
	must(t, syscall.Kill(file.Nodes[0].PID, syscall.SIGSTOP))
	must(t, syscall.Kill(file.Nodes[1].PID, syscall.SIGKILL))
	await(t, "two are down", func() bool { return status(t, file, file.Endpoints[2]).NodesDown == 2 })
	must(t, syscall.Kill(file.Nodes[0].PID, syscall.SIGCONT))
	byHand := exec.CommandContext(t.Context(), file.Nodes[1].Command[0], file.Nodes[1].Command[1:]...)
	must(t, byHand.Start())
	await(t, "all are up", func() bool { return status(t, file, file.Endpoints[2]).NodesDown == 0 })
	must(t, byHand.Process.Signal(syscall.SIGTERM))
	must(t, byHand.Wait())

	t.Log("The nodes do not outlive a kill -9, and the same cluster comes back.")
	must(t, first.Process.Kill())
	for i := range nodeCount {
		await(t, "a node has ended", func() bool { return portFree(port + i) })
	}
	second, again := startDev(t, binary, dir, file)
	if expectWhole(t, again) != clusterID || !slices.Equal(again.Endpoints, file.Endpoints) {
		t.Fatalf("another cluster came back: %+v", again)
	}

	t.Log("Ctrl-C leaves no node, and no sign of readiness.")
	must(t, second.Process.Signal(os.Interrupt))
	must(t, second.Wait())
	if _, err := dev.ReadClusterFile(filepath.Join(dir, dev.ClusterFileName)); !os.IsNotExist(err) {
		t.Errorf("cluster.json is still there: %v", err)
	}
	for _, node := range again.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("node %s runs on", node.Name)
		}
	}
}

func TestANodeThatCannotStartEndsTheRunWithItsLog(t *testing.T) {
	err := dev.Run(t.Context(), dev.Config{Dir: t.TempDir(), Nodes: 1, Port: freePorts(), Binary: "ls"})
	if err == nil || !strings.Contains(err.Error(), "n1 ended before the cluster was ready") || !strings.Contains(err.Error(), "ls: ") {
		t.Fatalf("got %v", err)
	}
}
