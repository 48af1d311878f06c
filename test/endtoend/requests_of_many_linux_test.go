package endtoend

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

// siege is a node with few descriptors, and a key that asks little of it.
type siege struct {
	*scene.Scene
	modest client.Config
}

const siegeFiles = 400

func newSiege(t *testing.T) siege {
	s := scene.New(t, 1, client.Settings{})
	modest := newKey(t, s.C, "modest", rightIn("tiles", client.ReadRight))
	must(t, unix.Prlimit(s.Node("n1").PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: siegeFiles, Max: siegeFiles}, nil))
	return siege{s, modest}
}

func basicOf(accessKey, secret string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(accessKey+":"+secret))
}

// begin starts a request whose body never comes.
func (s siege) begin(headers string) scene.RawConn {
	conn := scene.SendRaw(s.T, s.Node("n1"), nil)
	s.T.Cleanup(func() { _ = conn.Close() })
	_, err := fmt.Fprintf(conn, "POST /v1/Stat HTTP/1.1\r\nHost: varve\r\n%sContent-Length: 9\r\n\r\n", headers)
	must(s.T, err)
	return conn
}

// hold reports whether the node has taken such a request up.
func (s siege) hold(headers string) bool {
	reply, err := http.ReadResponse(bufio.NewReader(s.begin(headers+"Expect: 100-continue\r\n")), nil)
	must(s.T, err)
	must(s.T, reply.Body.Close())
	if reply.StatusCode != http.StatusContinue && reply.StatusCode != http.StatusTooManyRequests {
		s.T.Fatalf("a request got %s", reply.Status)
	}
	return reply.StatusCode == http.StatusContinue
}

// takeAll has a new key begin all that it can, and returns its header.
func (s siege) takeAll(name string) string {
	key := newKey(s.T, s.C, name, client.KeyOptions{})
	header := "Authorization: " + basicOf(key.AccessKey, key.SecretKey) + "\r\n"
	for held := 0; s.hold(header); held++ {
		if held > siegeFiles {
			s.T.Fatal("requests have no bound")
		}
	}
	return header
}

func (s siege) wantModestServed() {
	s.T.Helper()
	ask := []byte(`{"name": "tiles"}`)
	must(s.T, scene.Send(s.T, http.MethodPost, s.Endpoint()+"/v1/GetNamespace", ask, "Authorization", basicOf(s.modest.AccessKey, s.modest.SecretKey)).Failure())
}

func TestSeveralKeysRequestsUnderWayLeaveRoomForAnothers(t *testing.T) {
	s := newSiege(t)
	for i := range 10 {
		s.takeAll(fmt.Sprint("greedy", i))
		s.wantModestServed()
	}
}

// Each waits 2 s for its body, so that its client may keep the connection.
func TestRefusedRequestsTakeNoRoomFromAnotherKey(t *testing.T) {
	s := newSiege(t)
	greedy := s.takeAll("greedy")
	for range siegeFiles / 10 {
		s.begin(greedy)
		s.wantModestServed()
	}
}
