package transporttest_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
)

const kind = transport.KindStore

func serveEcho(n *transport.Net) {
	n.Handle(kind, func(_ transport.Peer, request []byte, reply transport.Reply) { reply(transport.Raw(request), nil) })
	n.HandleStream(kind, func(_ context.Context, _ transport.Peer, _ []byte, body io.Reader, w io.Writer) error {
		all, err := io.ReadAll(body)
		if err == nil {
			_, err = w.Write(all)
		}
		return err
	})
}

func call(t *testing.T, from *transport.Net, to transport.Peer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := from.Call(ctx, to, transport.Calls, kind, transport.Raw("hello"))
	return err
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestStreamsReachEveryNodeAndSelf(t *testing.T) {
	m := transporttest.New(t, 3)
	want := strings.Repeat("varve", 1<<20)
	for node := uint32(1); node <= 3; node++ {
		serveEcho(m.Net(node))
		r, err := m.Net(1).Stream(t.Context(), m.Net(node).Self(), kind, nil, strings.NewReader(want))
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(r)
		if err = errors.Join(err, r.Close()); err != nil || string(got) != want {
			t.Fatalf("node %d echoed %d bytes of %d: %v", node, len(got), len(want), err)
		}
	}
}

func TestCutIsSilentBothWaysAndSparesOthers(t *testing.T) {
	m := transporttest.New(t, 3)
	for node := uint32(1); node <= 3; node++ {
		serveEcho(m.Net(node))
	}
	if err := call(t, m.Net(1), m.Net(2).Self(), time.Minute); err != nil {
		t.Fatal(err)
	}
	m.Cut(2)
	for _, pair := range [][2]uint32{{1, 2}, {2, 1}} {
		if err := call(t, m.Net(pair[0]), m.Net(pair[1]).Self(), 50*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a call from %d to %d across the cut: %v", pair[0], pair[1], err)
		}
	}
	for _, pair := range [][2]uint32{{1, 3}, {2, 2}} {
		if err := call(t, m.Net(pair[0]), m.Net(pair[1]).Self(), time.Minute); err != nil {
			t.Fatalf("a call from %d to %d beside the cut: %v", pair[0], pair[1], err)
		}
	}
	m.Heal(2)
	eventually(t, "a call after healing", func() bool { return call(t, m.Net(1), m.Net(2).Self(), time.Minute) == nil })
}

func TestStoppedNodeRefusesAndRestartedOneAnswersAsItsNewIncarnation(t *testing.T) {
	m := transporttest.New(t, 2)
	serveEcho(m.Net(2))
	broken := make(chan uint32, 1)
	m.OnBroken(1, func(peer uint32) {
		select {
		case broken <- peer:
		default:
		}
	})
	old := m.Net(2).Self()
	m.Stop(2)
	if err := call(t, m.Net(1), old, time.Minute); !errors.Is(err, transport.ErrNotSent) || <-broken != 2 {
		t.Fatalf("a call to a stopped node: %v", err)
	}
	serveEcho(m.Restart(2, 2))
	if err := call(t, m.Net(1), m.Net(2).Self(), time.Minute); err != nil {
		t.Fatalf("a call to the new incarnation: %v", err)
	}
	if err := call(t, m.Net(1), old, time.Minute); !errors.Is(err, transport.ErrNotSent) {
		t.Fatalf("a call to the old incarnation: %v", err)
	}
}
