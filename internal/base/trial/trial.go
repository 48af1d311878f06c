// Package trial times the stages of a commit, and switches settings within a run.
package trial

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"unsafe"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type event struct {
	name     string
	at, took int64
}

var (
	mu     sync.Mutex
	events []event
	on     [128]atomic.Bool
)

func On(c byte) bool { return on[c].Load() }

func Note(name string, began time.Time) {
	took := time.Since(began)
	mu.Lock()
	events = append(events, event{name, began.UnixMicro(), took.Microseconds()})
	mu.Unlock()
}

// Some keeps one in eight.
func Some(name string, began time.Time) {
	if !began.IsZero() && began.Nanosecond()>>7&7 == 0 {
		Note(name, began)
	}
}

// Slow keeps the long ones.
func Slow(name string, began time.Time) {
	if time.Since(began) > 4*time.Millisecond {
		Note(name, began)
	}
}

var bg sync.Map

func over(s metrics.Sample) (n uint64) {
	h := s.Value.Float64Histogram()
	for i, c := range h.Counts {
		if h.Buckets[i] >= 0.004 {
			n += c
		}
	}
	return n
}

func policy(tid int, idle bool) {
	var param, p uintptr
	if idle {
		p = 5
	}
	syscall.RawSyscall(syscall.SYS_SCHED_SETSCHEDULER, uintptr(tid), p, uintptr(unsafe.Pointer(&param)))
}

func Background() func() {
	runtime.LockOSThread()
	tid := syscall.Gettid()
	bg.Store(tid, nil)
	policy(tid, On('B'))
	return func() { bg.Delete(tid); policy(tid, false); runtime.UnlockOSThread() }
}

var ParkUntil atomic.Int64

func init() {
	dir := os.Getenv("TRIAL_DIR")
	if dir == "" || len(os.Args) < 2 || os.Args[1] != "serve" {
		return
	}
	phases := strings.Split(os.Getenv("TRIAL"), ",")
	f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid(), ".ev"))
	w := bufio.NewWriterSize(f, 1<<20)
	go func() {
		var spare []event
		procs, born, waited := 0, time.Now(), int64(0)
		s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/latencies:seconds"}, {Name: "/sched/pauses/total/gc:seconds"}}
		for {
			next := time.Now().Truncate(time.Second).Add(time.Second)
			time.Sleep(time.Until(next))
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			p := phases[int(next.Unix())%len(phases)]
			was, wasS := On('B'), On('S')
			for c := range on {
				on[c].Store(strings.IndexByte(p, byte(c)) >= 0)
			}
			spent := int64(0)
			if was != On('B') {
				bg.Range(func(k, _ any) bool { policy(k.(int), !was); return true })
			}
			if procs == 0 && time.Since(born) > 3*time.Second {
				procs = runtime.GOMAXPROCS(0)
			}
			if want := procs; want > 0 {
				if On('G') {
					want *= 2
				} else if On('g') {
					want = want * 2 / 3
				}
				runtime.GOMAXPROCS(want)
			}
			tasks, _ := os.ReadDir("/proc/self/task")
			sum := int64(0)
			for _, t := range tasks {
				if tid, _ := strconv.Atoi(t.Name()); wasS != On('S') {
					attr := [6]uint64{48}
					if On('S') {
						attr[3] = 400000
					}
					syscall.RawSyscall(314, uintptr(tid), uintptr(unsafe.Pointer(&attr)), 0)
				}
				b, _ := os.ReadFile("/proc/self/task/" + t.Name() + "/schedstat")
				if f := strings.Fields(string(b)); len(f) > 1 {
					w, _ := strconv.ParseInt(f[1], 10, 64)
					sum += w / 1000
				}
			}
			spent, waited = max(0, sum-waited), sum
			metrics.Read(s)
			fmt.Fprintln(w, "#", next.Unix(), p, (u.Utime.Nano()+u.Stime.Nano())/1000, s[0].Value.Uint64(), spent, over(s[1]), over(s[2]))
			mu.Lock()
			events, spare = spare[:0], events
			mu.Unlock()
			for _, e := range spare {
				w.Write(append(strconv.AppendInt(append(strconv.AppendInt(append(append(w.AvailableBuffer(), e.name...), ' '), e.at, 10), ' '), e.took, 10), '\n'))
			}
			w.Flush()
		}
	}()
}
func Now() time.Time { return time.Now() }
