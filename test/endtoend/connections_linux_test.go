package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestIdleConnectionsLeaveANodeItsFileDescriptors(t *testing.T) {
	const files = 400
	s := scene.New(t, 3, client.Settings{})
	node := s.Node("n1")
	must(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	for i := range files {
		// With a key, so that it is no stranger.
		conn := scene.SendRaw(t, node, []byte("HEAD /v1/ HTTP/1.1\r\nHost: varve\r\n\r\n"))
		defer conn.Close()
		_, err := conn.Read(make([]byte, 1))
		must(t, err)
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID))
		if must(t, err); len(open) > files*7/8 {
			t.Fatalf("beside %d idle connections, %d of the node's %d descriptors are in use", i+1, len(open), files)
		}
	}
	t.Log("Requests that never end are refused in time too.")
	for range files {
		defer scene.SendRaw(t, node, []byte("POST /v1/Stat HTTP/1.1\r\nHost: varve\r\nContent-Length: 9\r\n\r\n")).Close()
	}
	if r := scene.Send(t, http.MethodPost, node.Endpoint+"/peer/greet", nil); r.Status != http.StatusUnprocessableEntity {
		t.Errorf("a node that calls gets %d, %v", r.Status, r.Err)
	}
	scene.Put(t, s.Client("n2"), "tiles/a", []byte("on all three"))
}
