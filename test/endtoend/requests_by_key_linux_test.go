package endtoend

import (
	"bufio"
	"encoding/base64"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestOneKeysRequestsUnderWayLeaveRoomForAnothers(t *testing.T) {
	const files = 400
	s := scene.New(t, 1, client.Settings{})
	node := s.Node("n1")
	modest := newKey(t, s.C, "modest", rightIn("tiles", client.ReadRight))
	must(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	var held []scene.RawConn
	for {
		conn := scene.SendRaw(t, node, []byte("POST /v1/Stat HTTP/1.1\r\nHost: varve\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n"))
		defer conn.Close()
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		must(t, reply.Body.Close())
		if reply.StatusCode == http.StatusTooManyRequests {
			break
		}
		if held = append(held, conn); reply.StatusCode != http.StatusContinue || len(held) > 10*files {
			t.Fatalf("request %d got %s", len(held), reply.Status)
		}
	}
	if len(held) < files/4 {
		t.Errorf("a key that is alone was refused after %d requests", len(held))
	}
	ask := func(headers ...string) error {
		return scene.Send(t, http.MethodPost, node.Endpoint+"/v1/GetNamespace", []byte(`{"name": "tiles"}`), headers...).Failure()
	}
	must(t, ask("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(modest.AccessKey+":"+modest.SecretKey))))

	for _, conn := range held {
		must(t, conn.Close())
	}
	harness.Eventually(t, "the first key to have its share back", func() error { return ask() })
}
