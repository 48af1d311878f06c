package endtoend

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// wire lies between commands and a gateway, counts the bytes both ways, and goes dead at a given count.
type wire struct {
	t      *testing.T
	config string
	port   int
	moved  atomic.Int64
	limit  atomic.Int64
}

func newWire(t *testing.T, s *scene.Scene) *wire {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	through, target := s.Config(), s.Node(s.Gateway).Address()
	through.Endpoints = []string{"http://" + listener.Addr().String()}
	w := &wire{t: t, config: s.WriteConfig(through), port: listener.Addr().(*net.TCPAddr).Port}
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			if to, err := net.Dial("tcp", target); err == nil {
				go w.relay(from, to)
				go w.relay(to, from)
			}
		}
	}()
	return w
}

func (w *wire) relay(from, to net.Conn) {
	defer to.Close()
	for w.moved.Load() < w.limit.Load() {
		buffer := make([]byte, 64<<10)
		n, err := from.Read(buffer)
		w.moved.Add(int64(n))
		if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
			return
		}
	}
	_, _ = io.Copy(io.Discard, from)
}

// unread counts the bytes that the wire has passed on to a command, and that still lie in the kernel.
func (w *wire) unread() (bytes int64) {
	table, err := os.ReadFile("/proc/net/tcp")
	must(w.t, err)
	for line := range strings.Lines(string(table)) {
		var ignored, port, peerPort int
		var unsent, unread int64
		_, _ = fmt.Sscanf(line, "%d: %x:%x %x:%x %x %x:%x", &ignored, &ignored, &port, &ignored, &peerPort, &ignored, &unsent, &unread)
		if port == w.port {
			bytes += unsent
		} else if peerPort == w.port {
			bytes += unread
		}
	}
	return bytes
}

// cutOff signals a command once it has moved so many bytes, and returns what it said. Sockets hold megabytes,
// which have not reached a command that is slow to read them.
func (w *wire) cutOff(signal os.Signal, after int64, args ...string) string {
	w.t.Helper()
	w.moved.Store(0)
	w.limit.Store(after)
	var said bytes.Buffer
	command := exec.CommandContext(w.t.Context(), harness.Binary("varve"), append(args, "--config", w.config)...)
	command.Stderr = &said
	must(w.t, command.Start())
	harness.Eventually(w.t, "the transfer is half-way", func() error { return unless(w.moved.Load() >= after, "%d bytes", w.moved.Load()) })
	harness.Eventually(w.t, "the command to read what it was sent", func() error { return unless(w.unread() == 0, "it has not") })
	must(w.t, command.Process.Signal(signal))
	if command.Wait() == nil {
		w.t.Fatalf("%v was not cut off", args)
	}
	return said.String()
}

// moves runs a command, which must move fewer bytes than `most`.
func (w *wire) moves(most int64, args ...string) harness.Result {
	w.t.Helper()
	w.moved.Store(0)
	w.limit.Store(1 << 62)
	result := harness.Run(w.t, harness.Command{Args: append(args, "--json", "--config", w.config)}).OK(w.t)
	if w.t.Logf("%s moved %d bytes, where %d were allowed", args[0], w.moved.Load(), most); w.moved.Load() >= most {
		w.t.Errorf("%v moved too much", args)
	}
	return result
}

func wantSameTrees(t *testing.T, a, b string) {
	t.Helper()
	if output, err := exec.Command("diff", "-rq", "--no-dereference", a, b).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestATransferThatIsKilledHalfWayGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	const total = 80 * mib
	for name, test := range map[string]struct {
		files       int
		signal      os.Signal
		transaction bool
	}{
		"one file":         {1, os.Kill, false},
		"small files":      {2560, os.Kill, false},
		"in a transaction": {2, os.Interrupt, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.New(t, 3, client.Settings{BlockSize: 4 * mib}, "--txn-ttl", "1h")
			w, dir, copied, to := newWire(t, s), t.TempDir(), t.TempDir(), "varve://tiles"
			for i := range test.files {
				scene.WriteLocal(t, filepath.Join(dir, fmt.Sprint(i)), fmt.Sprint(i), int64(total/test.files))
			}
			if test.transaction {
				to += "@" + s.Begin(time.Hour)
			}
			for _, args := range [][]string{{"put", "-r", dir, to}, {"get", "-r", to, copied}} {
				said := w.cutOff(test.signal, total/2, args...)
				if test.signal == os.Interrupt && !strings.HasPrefix(said, "varve: interrupted\nNothing was applied.") {
					t.Errorf("at Ctrl-C, %s said %q", args[0], said)
				}
				if args[0] == "put" && len(scene.Paths(t, s.Client(), strings.TrimPrefix(to, client.Scheme)+"/")) > 0 {
					t.Error("half of the put can be seen")
				}
				w.moves(total*6/10, args...)
			}
			wantSameTrees(t, dir, copied)
			wantJSON(t, w.moves(2*mib, "get", "-r", to, copied), object{"skipped": test.files})
			if test.transaction {
				s.Varve("txn", "commit", to).OK(t)
			}
			if open := s.Transactions(); len(open) > 0 || s.Show().Head != 1 {
				t.Errorf("the head is %d, and these are open: %v", s.Show().Head, open)
			}
			s.WantClean()
		})
	}
}

func TestARepeatTrustsNothingThatWasLeftAndAnAbandonedUploadExpires(t *testing.T) {
	s := scene.New(t, 1, client.Settings{}, "--txn-ttl", "3s")
	w, dir, copied := newWire(t, s), t.TempDir(), t.TempDir()
	file := filepath.Join(dir, "a")
	scene.WriteLocal(t, file, "first", 16*mib)
	w.moves(17*mib, "put", file, "varve://tiles/")

	t.Log("A download goes on within a block.")
	w.cutOff(os.Kill, 8*mib, "get", "varve://tiles/a", copied)
	w.moves(16*mib*6/10, "get", "varve://tiles/a", copied)
	wantSameTrees(t, dir, copied)

	t.Log("What is left of another version, shorter or longer than the next, does no harm.")
	for _, size := range []int64{12 * mib, mib} {
		must(t, os.Remove(filepath.Join(copied, "a")))
		w.cutOff(os.Kill, 8*mib, "get", "varve://tiles/a", copied)
		scene.WriteLocal(t, file, fmt.Sprint(size), size)
		s.Varve("put", file, "varve://tiles/").OK(t)
		w.moves(2*size, "get", "varve://tiles/a", copied)
		wantSameTrees(t, dir, copied)
	}

	for _, name := range []string{"b", "c", "d"} {
		scene.WriteLocal(t, filepath.Join(dir, name), name, 16*mib)
	}
	w.cutOff(os.Kill, 24*mib, "put", "-r", dir, "varve://tiles/")
	if open := s.Transactions(); len(open) != 1 {
		t.Errorf("these are open: %v", open)
	}
	s.AwaitNoTransactions()
	s.WantClean()
}

func TestABlockThatHasArrivedIsHeldThoughItsSenderLeaves(t *testing.T) {
	s := scene.New(t, 1, client.Settings{})
	data := scene.Content("block", 16*mib)
	body := scene.PublishBody{}.File("a", data).Commit()
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusProcessing {
			return errors.New("the sender has left")
		}
		return nil
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.Endpoint()+"/v1/publish/tiles@"+s.Begin(time.Hour)+"?hold=true", bytes.NewReader(body))
	must(t, err)
	request.Header = http.Header{"Expect": {"100-continue"}, "Prefer": {varvepb.PreferProcessing}, "Content-Type": {varvepb.ContentType}}
	if response, err := harness.HTTP().Do(request); err == nil {
		_ = response.Body.Close()
		t.Fatalf("%s came before any word that the bytes had arrived", response.Status)
	}
	harness.Eventually(t, "the block is held", func() error { return unless(s.Found(data), "it is not found") })
}

// A gateway goes on storing the pieces of a killed upload, so they may turn up after its repeat has asked for them.
func TestARepeatPassesOverAPieceThatHasTurnedUpAndSendsTheRestAhead(t *testing.T) {
	s := scene.New(t, 1, client.Settings{BlockSize: mib}, "--txn-ttl", "1h")
	data := scene.Content("resumed", 36*mib)
	scene.Put(t, s.C, "tiles/first", data[:mib])
	var ahead, withCommit atomic.Int64
	c := s.ClientWith(client.Config{Transport: tap(func(r *http.Request) (err error) {
		size, _ := strconv.ParseInt(r.URL.Query().Get("bytes"), 10, 64)
		switch {
		case r.URL.Path == "/v1/BeginTransaction":
			_, err = s.C.Publish(t.Context(), "tiles", []client.Change{client.Put("last", client.Bytes(data[32*mib:]))}, client.PublishOptions{})
		case r.URL.Query().Has("hold"):
			ahead.Add(size)
		default:
			withCommit.Add(size)
		}
		return err
	})})
	_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes(data))}, client.PublishOptions{SkipKnown: true, ResumeAs: "job"})
	if must(t, err); ahead.Load() != 31*mib || withCommit.Load() != 0 {
		t.Errorf("%d bytes went ahead, and %d with the commit", ahead.Load(), withCommit.Load())
	}
	scene.WantFile(t, s.C, "tiles/a", data)
}
