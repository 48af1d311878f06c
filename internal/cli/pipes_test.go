package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func newFIFO(t *testing.T) string {
	name := filepath.Join(t.TempDir(), "pipe")
	must(t, syscall.Mkfifo(name, 0o600))
	return name
}

// start runs a command in the background, and returns a function that waits for its exit status.
func (s shell) start(ctx context.Context, stdin io.Reader, stdout, stderr io.Writer, args ...string) (wait func() int) {
	status := make(chan int, 1)
	go func() {
		status <- Run(ctx, append(args, "--config", s.config, "--endpoint", s.endpoint), stdin, stdout, stderr)
	}()
	return func() int {
		select {
		case got := <-status:
			return got
		case <-time.After(time.Minute):
			return -1
		}
	}
}

// stalledOutput calls `reached` when it is written to, and then takes nothing until the test ends.
type stalledOutput struct {
	t       *testing.T
	reached func()
}

func (o stalledOutput) Write([]byte) (int, error) {
	o.reached()
	<-o.t.Context().Done()
	return 0, io.ErrClosedPipe
}

func TestATimeoutEndsACommandThatWaitsForAPipe(t *testing.T) {
	s := newShell(t)
	s.put("a", blocksOf("abcd"))
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	unread := newFIFO(t)
	reader, err := os.OpenFile(unread, os.O_RDWR, 0)
	must(t, err)
	defer reader.Close()
	waits := map[string]func() int{}
	for name, args := range map[string][]string{
		"put from a pipe that nobody opens": {"put", newFIFO(t), "varve://tiles/b"},
		"get into a pipe that nobody opens": {"get", "varve://tiles/a", newFIFO(t)},
		"get into a pipe that nobody reads": {"get", "varve://tiles/a", unread},
		"cat":                               {"cat", "varve://tiles/a"},
		"writing a manifest":                {"snapshot", "cite", "tiles", "paper", "--manifest", newFIFO(t)},
		"reading a manifest":                {"verify", "--manifest", newFIFO(t), t.TempDir()},
	} {
		// The error cannot be printed either, as with 2>&1.
		stalled := stalledOutput{t, func() {}}
		waits[name] = s.start(t.Context(), nil, stalled, stalled, append(args, "--timeout", "2s")...)
	}
	for name, wait := range waits {
		t.Run(name, func(t *testing.T) {
			if status := wait(); status != 5 {
				t.Errorf("it gave exit %d, where -1 is no end", status)
			}
		})
	}
}

func TestASignalEndsACommandWhoseOutputIsStalledAndDeniesNoWrite(t *testing.T) {
	s := newShell(t)
	s.put("a", "1")
	for _, test := range []struct {
		args   []string
		status int
	}{
		{[]string{"cat", "varve://tiles/a"}, 5},
		{[]string{"ls", "varve://tiles", "--json"}, 5},
		{[]string{"rm", "varve://tiles/a"}, 1},
	} {
		ctx, signal := context.WithCancel(t.Context())
		var said strings.Builder
		status := s.start(ctx, nil, stalledOutput{t, signal}, &said, test.args...)()
		if status != test.status || test.args[0] == "rm" && !strings.Contains(said.String(), "the write was applied") {
			t.Fatalf("%q gave exit %d, where -1 is no end: %s", test.args, status, &said)
		}
	}
}

func TestGetIntoStandardOutputByANameGivesJustTheBytes(t *testing.T) {
	s := newShell(t)
	s.put("a", "bytes")
	pipe, err := os.OpenFile(newFIFO(t), os.O_RDWR, 0)
	must(t, err)
	defer pipe.Close()
	status := s.start(t.Context(), nil, pipe, io.Discard, "get", "varve://tiles/a", pipe.Name())()
	_, err = pipe.WriteString(".")
	must(t, err)
	got := make([]byte, 100)
	if n, _ := pipe.Read(got); status != 0 || string(got[:n]) != "bytes." {
		t.Errorf("get gave exit %d, and the pipe got %q", status, got[:n])
	}

	// As with `get ADDRESS /dev/stdout >> log`.
	dir := folderOf(t, map[string]string{"log": "earlier "})
	log, err := os.OpenFile(dir+"/log", os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer log.Close()
	must(t, os.Symlink("log", dir+"/stdout"))
	status = s.start(t.Context(), nil, log, io.Discard, "get", "varve://tiles/a", dir+"/stdout")()
	if got := strings.Join(contents(t, dir), " "); status != 0 || got != "log=earlier bytes" {
		t.Errorf("get gave exit %d, and left %s", status, got)
	}
}

// outlast returns once a transaction that is begun now, and never used, has expired.
func (s shell) outlast(ttl time.Duration, meanwhile func()) {
	s.t.Helper()
	idle, err := s.client.Begin(s.t.Context(), "tiles", client.BeginOptions{TTL: ttl})
	must(s.t, err)
	for deadline := time.Now().Add(2 * time.Minute); strings.Contains(s.want(0, "txn", "ls", "tiles"), idle.Ref); {
		if time.Now().After(deadline) {
			s.t.Fatal("an idle transaction did not expire")
		}
		meanwhile()
		time.Sleep(ttl / 20)
	}
}

func TestATransactionLastsWhileACommandUsesIt(t *testing.T) {
	const ttl = 20 * time.Second
	s := newShell(t)
	s.put("a", "1")
	begin := func() *client.Transaction {
		txn, err := s.client.Begin(t.Context(), "tiles", client.BeginOptions{TTL: ttl})
		must(t, err)
		return txn
	}
	underPut, underDiff := begin(), begin()
	input, producer := io.Pipe()
	wait := s.start(t.Context(), input, io.Discard, io.Discard, "put", "-", underPut.Address("job.log").String())
	s.outlast(ttl+time.Second, func() {
		for d, err := range s.client.Diff(t.Context(), "tiles", client.DiffOptions{FromRef: underDiff.Ref}) {
			t.Errorf("a diff from the transaction gave %+v, %v", d, err)
		}
	})
	must(t, producer.Close())
	if status := wait(); status != 0 {
		t.Errorf("a put from a slow producer gave exit %d", status)
	}
	if _, err := underDiff.Renew(t.Context()); err != nil {
		t.Errorf("after diffs from it: %v", err)
	}
}

func TestAConfigThatIsAPipeIsReadOnceAndNotWaitedForBeyondTheTimeout(t *testing.T) {
	s := newShell(t)
	s.put("d/a", "1")
	config, err := os.ReadFile(s.config)
	must(t, err)
	s.config = newFIFO(t)
	if status := s.start(t.Context(), nil, io.Discard, io.Discard, "ls", "varve://tiles", "--timeout", "1s")(); status != 5 {
		t.Errorf("with no writer it gave exit %d, where -1 is no end", status)
	}
	s.config = newFIFO(t)
	wait := s.start(t.Context(), nil, io.Discard, io.Discard, "verify", "varve://tiles/d/")
	must(t, os.WriteFile(s.config, config, 0))
	if status := wait(); status != 0 {
		t.Errorf("with one it gave exit %d, where -1 is no end", status)
	}
}
