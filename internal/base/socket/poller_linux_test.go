package socket

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestABellThatRangBeforeTheWaitIsHeard(t *testing.T) {
	made := func(fd int, err error) int {
		must(t, err)
		return fd
	}
	ready, sockets, bell := made(unix.Eventfd(1, 0)), made(unix.EpollCreate1(0)), made(unix.EpollCreate1(0))
	must(t, unix.SetNonblock(bell, true))
	w := &watch{sockets: sockets, bell: os.NewFile(uintptr(bell), "epoll")}
	t.Cleanup(func() { _, _, _ = w.bell.Close(), unix.Close(sockets), unix.Close(ready) })
	must(t, w.bell.SetDeadline(time.Now().Add(20*time.Second)))
	must(t, unix.EpollCtl(sockets, unix.EPOLL_CTL_ADD, ready, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))

	// Go hears it ring, and nobody silences it.
	raw, err := w.bell.SyscallConn()
	must(t, err)
	must(t, raw.Read(func(uintptr) bool {
		return unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil
	}))
	if !w.await() {
		t.Error("it slept beside a socket that was ready")
	}
}
