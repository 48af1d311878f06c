package endtoend

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// narrowLink keeps the kernel from taking a whole reply off the gateway's hands.
func narrowLink(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) {
		err = errors.Join(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1024),
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10))
	})
	return errors.Join(controlErr, err)
}

// One key has room for 26 of these replies.
func TestSlowReadersOfReadFilesWaitTheirTurn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Varve("ns", "create", "tiles").OK(t)
	file := client.Put("a", client.Bytes([]byte(strings.Repeat("tile", 1<<18))))
	if _, err := c.Client().Publish(t.Context(), "tiles", []client.Change{file}, client.PublishOptions{}); err != nil {
		t.Fatal(err)
	}
	_, address, _ := strings.Cut(c.Endpoints()[0], "://")
	config, link := c.Config(), &http.Transport{DialContext: (&net.Dialer{Control: narrowLink}).DialContext, DisableKeepAlives: true}
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 40 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/ReadFiles", strings.NewReader(`{"namespace": "tiles", "paths": ["a"]}`))
		if err != nil {
			t.Fatal(err)
		}
		request.SetBasicAuth(config.AccessKey, config.SecretKey)
		readers.Go(func() {
			reply, err := link.RoundTrip(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer reply.Body.Close()
			for ; err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = io.CopyN(io.Discard, reply.Body, 128<<10)
			}
			if reply.StatusCode != http.StatusOK || reply.ContentLength < 1<<20 || !errors.Is(err, io.EOF) {
				t.Errorf("got %s with %d bytes: %v", reply.Status, reply.ContentLength, err)
			}
		})
	}
}
