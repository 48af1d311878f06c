package processes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/lab/faults"
	"github.com/tidewater-imaging/varve/lab/processes/child"
)

const endPoll = 2 * time.Millisecond

// node is a directory and an address, and the process that has them now, if any.
type node struct {
	faults.Node
	address, dir, log string

	mu      sync.Mutex
	order   order
	run     *run
	endings []faults.Ending
	// logRead is how much of the log has been searched for panics.
	logRead int64
}

// run is one process.
type run struct {
	*child.Process
	orders, receipts *os.File
	// owed is how many orders have no receipt yet.
	owed          int
	paused, asked bool
	// why is the error that it has logged as its last words.
	why string
}

func (n *node) start(command []string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap()
	if n.run != nil {
		return fmt.Errorf("node %s is running already", n.Name)
	}
	theirOrders, orders, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirOrders.Close()
	receipts, theirReceipts, err := os.Pipe()
	if err != nil {
		return errors.Join(err, orders.Close())
	}
	process, err := child.Spawn(n.log, command, theirOrders, theirReceipts)
	err = errors.Join(err, theirReceipts.Close())
	if err != nil {
		return errors.Join(err, orders.Close(), receipts.Close())
	}
	n.run = &run{Process: process, orders: orders, receipts: receipts}
	n.order.Seed++
	return n.tell()
}

func (n *node) amend(change func(*order)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.order)
	if n.run == nil || n.run.paused {
		return nil
	}
	return n.tell()
}

// tell sends the order. A process that has ended is no failure here, since reap will report it.
func (n *node) tell() error {
	r := n.run
	if json.NewEncoder(r.orders).Encode(n.order) != nil {
		return nil
	}
	r.owed++
	if r.paused {
		return nil
	}
	_ = r.receipts.SetReadDeadline(time.Now().Add(child.Timeout)) // A pipe takes one.
	_, err := io.ReadFull(r.receipts, make([]byte, r.owed))
	r.owed = 0
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("node %s does not take its orders", n.Name)
	}
	return nil
}

func (n *node) setPaused(paused bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pause(paused)
}

func (n *node) pause(paused bool) error {
	r := n.run
	if r == nil || r.paused == paused {
		return nil
	}
	if !paused {
		// What has changed meanwhile is the first thing that it finds.
		err := n.tell()
		r.paused, _ = false, r.Signal(syscall.SIGCONT)
		return err
	}
	r.paused, _ = true, r.Signal(syscall.SIGSTOP)
	if !child.Await(func() bool { return r.ThreadsAre("T") || !r.Alive() }) {
		return fmt.Errorf("node %s did not pause", n.Name)
	}
	return nil
}

func (n *node) whileStill(do func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	was := n.run != nil && n.run.paused
	if err := n.pause(true); err != nil {
		return err
	}
	return errors.Join(do(), n.pause(was))
}

func (n *node) shiftClock(shift time.Duration) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	err := child.SetShift(n.dir, shift)
	if n.run != nil {
		_ = n.run.Signal(syscall.SIGUSR1) // It fails only if the process has ended.
	}
	return err
}

// ask signals the process, whose end is then no news. It returns nil if there is none.
func (n *node) ask(signal syscall.Signal) *run {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap()
	if n.run != nil {
		n.run.asked, _ = true, n.run.Signal(signal)
	}
	return n.run
}

func (n *node) kill() error {
	if r := n.ask(syscall.SIGKILL); r != nil && !r.AwaitEnd() {
		return fmt.Errorf("node %s outlives SIGKILL", n.Name)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap()
	return nil
}

func (n *node) stop(ctx context.Context) error {
	for r := n.ask(syscall.SIGTERM); r != nil && r.Alive(); time.Sleep(endPoll) {
		if ctx.Err() != nil {
			// Its stacks say why.
			n.ask(syscall.SIGQUIT)
			r.AwaitEnd()
			return fmt.Errorf("node %s did not stop; its log has its stacks", n.Name)
		}
	}
	return n.kill()
}

// reap notes a panic in what the node has logged since the last look, and forgets a process that has ended.
func (n *node) reap() {
	r := n.run
	if r == nil {
		return
	}
	ended := !r.Alive()
	news := n.readLog()
	if _, why, found := strings.Cut(news, EndedWith); found {
		r.why = strings.TrimSpace(why)
	}
	if report := child.Crash(news); report != "" {
		n.endings = append(n.endings, faults.Ending{Node: n.Name, Panicked: true, Why: report})
	} else if ended && !r.asked {
		n.endings = append(n.endings, faults.Ending{Node: n.Name, Why: cmp.Or(r.why, "it gave no reason")})
	}
	if ended {
		_, _, n.run = r.orders.Close(), r.receipts.Close(), nil
	}
}

// readLog returns the whole lines that are new.
func (n *node) readLog() string {
	text := n.logFrom(n.logRead)
	text = text[:strings.LastIndexByte(text, '\n')+1]
	n.logRead += int64(len(text))
	return text
}

func (n *node) logFrom(offset int64) string {
	file, err := os.Open(n.log)
	if err != nil {
		return ""
	}
	defer file.Close()
	text, _ := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset)) // What is missed now is read next time.
	return string(text)
}

func (n *node) takeEndings() (endings []faults.Ending) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap()
	endings, n.endings = n.endings, nil
	return endings
}
