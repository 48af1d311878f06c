package harness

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

// process is a child or a grandchild. Its handle cannot come to mean another process with the same ID.
type process struct{ *os.Process }

// spawn starts a command whose output is appended to a file.
func spawn(log string, command []string) (*process, error) {
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	child := exec.Command(command[0], command[1:]...)
	child.Stdout, child.Stderr, child.SysProcAttr = output, output, childAttributes()
	if err := child.Start(); err != nil {
		return nil, err
	}
	go func() { _ = child.Wait() }()
	return &process{child.Process}, nil
}

// alive holds until the last thread has let go of the process's files. It goes by the kernel's count of threads,
// since a listing of them can end early while they exit.
func (p *process) alive() bool {
	status := fmt.Sprintf("/proc/%d/status", p.Pid)
	state, _ := statusField(status, "State")
	threads, _ := statusField(status, "Threads")
	return p.Signal(syscall.Signal(0)) == nil && (state != "Z" || threads != "1")
}

// threadsAre reports whether every thread is in a state of /proc, such as T for stopped.
func (p *process) threadsAre(state string) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.Pid))
	for _, thread := range threads {
		if value, err := statusField(thread, "State"); err == nil && value != state {
			return false
		}
	}
	return len(threads) > 0
}

// await reports whether the condition came true within Patience.
func await(condition func() bool) bool {
	for deadline := time.Now().Add(Patience); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (p *process) awaitEnd() bool { return await(func() bool { return !p.alive() }) }

// peakBytes is the most memory that a living process has had resident.
func peakBytes(pid int) (int64, error) {
	value, err := statusField(fmt.Sprintf("/proc/%d/status", pid), "VmHWM")
	if err != nil {
		return 0, err
	}
	var kibibytes int64
	_, err = fmt.Sscan(value, &kibibytes)
	return kibibytes << 10, err
}

// statusField returns the first word of a field.
func statusField(path, name string) (string, error) {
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
