package node_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// begin sends a request on a connection that takes in little, and returns the status of the first reply. It reads no more.
func (d door) begin(line, rest string) int {
	d.t.Helper()
	conn, err := d.dialler(tester)(d.t.Context(), d.node.Advertise)
	must(d.t, err)
	d.t.Cleanup(func() { _ = conn.Close() })
	must(d.t, conn.(*net.TCPConn).SetReadBuffer(4<<10))
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: n1\r\n%s", line, rest)
	must(d.t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // That would read it.
	must(d.t, err)
	return response.StatusCode
}

func TestCommitsThatAreOnlyAnnouncedHoldNoMemory(t *testing.T) {
	d := newDoor(t)
	for i := range 20 {
		if status := d.begin("POST /v1/Commit", "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"); status != http.StatusContinue {
			t.Fatalf("beside %d silent commits, the next is told %d", i, status)
		}
	}
	d.want(200, "POST /v1/Commit", `{"namespace": "tiles", "changes": [{"path": "a", "put": {}}]}`+strings.Repeat(" ", 8<<20))
}

func TestS3DocumentsThatAreOnlyAnnouncedHoldNoMemory(t *testing.T) {
	d := newDoor(t)
	for i := range 20 {
		if status := d.begin("POST /tiles?delete", "Content-Length: 3000000\r\nExpect: 100-continue\r\n\r\n"); status != http.StatusContinue {
			t.Fatalf("beside %d silent documents, the next is told %d", i, status)
		}
	}
	d.want(200, "POST /tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>")
}

func TestUnreadListingsAreBoundedAndGiveWay(t *testing.T) {
	const list = `{"namespace": "tiles", "recursive": true, "limit": 1000}`
	for name, request := range map[string][2]string{
		"native": {"POST /v1/List", list},
		"S3":     {"GET /tiles?list-type=2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDoor(t)
			// The node's sockets take after its listener's. They must hold less than a page.
			listener, err := d.node.Listener.(forgottenFirst).Listener.(*net.TCPListener).SyscallConn()
			must(t, err)
			must(t, listener.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 128<<10) }))
			must(t, err)
			var changes []client.Change
			for i := range 1000 {
				changes = append(changes, client.Put(fmt.Sprint(i, strings.Repeat(`"`, 1000)), client.Bytes(nil)))
			}
			_, err = d.c.Publish(t.Context(), "tiles", changes, client.PublishOptions{})
			must(t, err)
			page := len(d.want(200, request[0], request[1]).body)
			for unread := 0; d.begin(request[0], fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(request[1]), request[1])) == 200; unread += page {
				if unread > 200<<20 {
					t.Fatalf("the node holds %d MiB of unread listings, and makes more", unread>>20)
				}
			}
			d.await("those that stalled have been dropped", func() bool { return d.ask(request[0], request[1]).status == 200 })
		})
	}
}
