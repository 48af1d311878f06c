// Package child owns what the tests and the fault runs both need to run nodes as processes: starting and watching them,
// ports, a build whose clock can be moved, and finding a panic in a log.
//
// It promises that no child outlives its parent, and that no two callers on a machine are given the same port.
// It reads /proc, so it needs Linux.
package child

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Timeout bounds the wait for what must happen, but has no promised time. It allows for a busy machine.
const Timeout = 90 * time.Second

// Process is a child or a grandchild. Its handle cannot come to mean another process with the same ID.
type Process struct{ *os.Process }

// Spawn starts a command whose output is appended to a file. It gets the extra files from descriptor 3 on.
func Spawn(log string, command []string, extra ...*os.File) (*Process, error) {
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	child := exec.Command(command[0], command[1:]...)
	child.Stdout, child.Stderr, child.ExtraFiles, child.SysProcAttr = output, output, extra, Attributes()
	if err := child.Start(); err != nil {
		return nil, err
	}
	go func() { _ = child.Wait() }()
	return &Process{child.Process}, nil
}

// Alive holds until the last thread has let go of the process's files. It goes by the kernel's count of threads,
// since a listing of them can end early while they exit.
func (p *Process) Alive() bool {
	status := fmt.Sprintf("/proc/%d/status", p.Pid)
	state, _ := StatusField(status, "State")
	threads, _ := StatusField(status, "Threads")
	return p.Signal(syscall.Signal(0)) == nil && (state != "Z" || threads != "1")
}

// ThreadsAre reports whether every thread is in a state of /proc, such as T for stopped.
func (p *Process) ThreadsAre(state string) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.Pid))
	for _, thread := range threads {
		if value, err := StatusField(thread, "State"); err == nil && value != state {
			return false
		}
	}
	return len(threads) > 0
}

// Await reports whether the condition came true within Timeout.
func Await(condition func() bool) bool {
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// AwaitEnd reports whether the process ended within Timeout.
func (p *Process) AwaitEnd() bool { return Await(func() bool { return !p.Alive() }) }

// PeakBytes is the most memory that a living process has had resident.
func PeakBytes(pid int) (int64, error) {
	value, err := StatusField(fmt.Sprintf("/proc/%d/status", pid), "VmHWM")
	if err != nil {
		return 0, err
	}
	var kibibytes int64
	_, err = fmt.Sscan(value, &kibibytes)
	return kibibytes << 10, err
}

// StatusField returns the first word of a field.
func StatusField(path, name string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == name+":" {
			return words[1], nil
		}
	}
	return "", errors.New(path + " has no " + name)
}
