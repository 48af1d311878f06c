package socket

import (
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

const (
	// A poller that has had busyEvents within busyWindow looks only once a beat. Any other looks at once.
	beat                   = 2 * time.Millisecond
	busyWindow, busyEvents = 16 * beat, 32
	// So many readers share a thread.
	chainLength = 12
	maxEvents   = 256
)

// Poller watches parked connections. The zero value is ready, and it holds nothing while none is parked.
type Poller struct {
	mu    sync.Mutex
	watch *watch
}

// watch lasts from a first connection until the last has gone.
type watch struct {
	sockets int
	// bell is a second epoll, which Go's poller watches. It holds the first, and rings only when asked to.
	bell *os.File
	// conns goes by descriptor. The poller's lock guards it and count.
	conns []*Conn
	count int
}

// add watches a copy of a descriptor.
func (p *Poller) add(original uintptr, c *Conn) (_ uintptr, ok bool) {
	fd, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return 0, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.endIfEmpty()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	if p.watch == nil && !p.begin() || unix.EpollCtl(p.watch.sockets, unix.EPOLL_CTL_ADD, fd, &event) != nil {
		_ = unix.Close(fd)
		return 0, false
	}
	w := p.watch
	w.conns = append(w.conns, make([]*Conn, max(fd+1-len(w.conns), 0))...)
	w.conns[fd], w.count = c, w.count+1
	return uintptr(fd), true
}

func (p *Poller) remove(fd uintptr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.watch
	_ = unix.EpollCtl(w.sockets, unix.EPOLL_CTL_DEL, int(fd), nil) // It was added, and is still open.
	w.conns[fd], w.count = nil, w.count-1
	p.endIfEmpty()
}

func (p *Poller) begin() bool {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return false
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		_ = unix.Close(sockets)
		return false
	}
	_ = unix.SetNonblock(bell, true) // If Go does not then watch it, it takes no deadline.
	w := &watch{sockets: sockets, bell: os.NewFile(uintptr(bell), "epoll")}
	if w.bell.SetDeadline(time.Time{}) != nil || unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}) != nil {
		_, _ = w.bell.Close(), unix.Close(sockets)
		return false
	}
	p.watch = w
	go p.run(w)
	return true
}

func (p *Poller) endIfEmpty() {
	if p.watch != nil && p.watch.count == 0 {
		_ = p.watch.bell.Close()
		p.watch = nil
	}
}

func (p *Poller) run(w *watch) {
	defer unix.Close(w.sockets) //nolint:errcheck // Nothing was written.
	events, ready := make([]unix.EpollEvent, maxEvents), make([]*Conn, maxEvents)
	for began, count, busy := time.Now(), 0, false; ; {
		n := poll(w.sockets, events)
		p.find(w, events[:n], ready)
		wake(events[:n], ready)
		if count += n; time.Since(began) >= busyWindow {
			began, count, busy = time.Now(), 0, count >= busyEvents && time.Since(began) < 2*busyWindow
		}
		switch {
		case n == len(events):
		case busy:
			time.Sleep(beat)
		case !w.await():
			return
		}
	}
}

// await returns once a socket may be ready, or false at the watch's end.
func (w *watch) await() bool {
	raw, err := w.bell.SyscallConn()
	asked := false
	return err == nil && raw.Read(func(bell uintptr) (done bool) {
		woken := asked
		if asked = true; !woken && unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, w.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil {
			return true
		}
		// Only this silences it. And it may have been left armed, and have rung before Go began to listen.
		return poll(int(bell), make([]unix.EpollEvent, 1)) > 0 || woken
	}) == nil
}

// find may give the successor of a connection that has just gone, which then makes one read in vain.
func (p *Poller) find(w *watch, events []unix.EpollEvent, ready []*Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, event := range events {
		ready[i] = w.conns[event.Fd]
		prefetch.Object(ready[i])
	}
}

func wake(events []unix.EpollEvent, ready []*Conn) {
	var first *Conn
	length := 0
	for i, event := range slices.Backward(events) {
		if c := ready[i]; c != nil && c.hear(event.Events != unix.EPOLLIN, first) {
			first, length = c, length+1
		}
		if ready[i] = nil; length == chainLength || i == 0 && length > 0 {
			first.turn.Signal()
			first, length = nil, 0
		}
	}
}

// poll never waits.
func poll(epoll int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
