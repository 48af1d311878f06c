package dev_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/cli/dev"
)

// processIn returns the ID of the node that has that directory, or 0.
func processIn(dir string) (pid int) {
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); bytes.Contains(command, []byte("\x00"+dir+"\x00")) {
			_, _ = fmt.Sscanf(path, "/proc/%d/cmdline", &pid) // The pattern has matched.
		}
	}
	return pid
}

// A pause stands in for a slow disk. It outlasts the client's timeout for a silent node.
func TestAFoundingThatIsAnsweredLateStillStartsTheCluster(t *testing.T) {
	binary, dir := filepath.Join(t.TempDir(), "varve"), t.TempDir()
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/varve").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	process := exec.Command(binary, "dev", "--dir", dir, "--nodes", "3", "--port", strconv.Itoa(freePorts()))
	process.Stdout, process.Stderr = t.Output(), t.Output()
	must(t, process.Start())
	gone := make(chan struct{})
	go func() { _ = process.Wait(); close(gone) }()
	defer func() { _ = process.Process.Signal(syscall.SIGTERM); <-gone }()

	first, pid := filepath.Join(dir, "n1"), 0
	await(t, "the first node runs", func() bool { pid = processIn(first); return pid != 0 })
	ready := func() bool { _, err := os.Stat(filepath.Join(dir, dev.ClusterFileName)); return err == nil }
	// Its identity grows when it names a cluster.
	for blank, deadline := int64(0), time.Now().Add(time.Minute); !ready() && time.Now().Before(deadline); {
		if identity, err := os.Stat(filepath.Join(first, "identity")); err == nil && blank == 0 {
			blank = identity.Size()
		} else if err == nil && identity.Size() != blank {
			break
		}
	}
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	must(t, syscall.Kill(pid, syscall.SIGCONT))
	for !ready() {
		select {
		case <-gone: // It does so after a few minutes at the latest.
			t.Fatal("`varve dev` gave up")
		case <-time.After(10 * time.Millisecond):
		}
	}
}
