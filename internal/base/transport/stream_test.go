package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// endless is a body that never ends. It counts its reads, if given a counter.
type endless struct{ reads *atomic.Int64 }

func (e endless) Read(p []byte) (int, error) {
	if e.reads != nil {
		e.reads.Add(1)
	}
	return len(p), nil
}

func (p *pair) onStream(h func(ctx context.Context, body io.Reader, w io.Writer) error) {
	p.server.HandleStream(kindTest, func(ctx context.Context, _ Peer, _ []byte, body io.Reader, w io.Writer) error {
		return h(ctx, body, w)
	})
}

// stream returns all that the handler wrote.
func (p *pair) stream(header Message, body io.Reader) ([]byte, error) {
	r, err := p.caller.Stream(p.t.Context(), p.server.Self(), kindTest, header, body)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// overTCP returns two Nets on loopback, for what depends on real sockets.
func overTCP(t testing.TB) (caller, server *Net) {
	server = New(Config{ClusterID: "c", Self: Peer{2, 1}})
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	caller = New(Config{ClusterID: "c", Self: Peer{1, 1}, Address: func(uint32) (string, bool) {
		return listener.Listener.Addr().String(), true
	}})
	t.Cleanup(caller.Close)
	return caller, server
}

func TestStreamsCarryHeaderAndBodyOverOnePooledConnection(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.server.HandleStream(kindTest, func(_ context.Context, from Peer, header []byte, body io.Reader, w io.Writer) error {
			all, err := io.ReadAll(body)
			if err != nil || string(header) == "fail" {
				return errs.New(errs.Invalid, "%v", err)
			}
			_, err = io.WriteString(w, from.String()+string(header)+string(all))
			return err
		})
		for _, body := range []string{"", "x", strings.Repeat("varve", 1<<20)} {
			if got, err := p.stream(Raw("head"), strings.NewReader(body)); err != nil || string(got) != "1.1head"+body {
				t.Fatalf("%d bytes came back as %d: %v", len(body), len(got), err)
			}
			synctest.Wait()
			if _, err := p.stream(Raw("fail"), nil); !errs.Is(err, errs.Invalid) {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if p.dials.Load() != 1 {
			t.Fatalf("%d dials", p.dials.Load())
		}
	})
}

func TestEarlyErrorArrivesWhileTheBodyIsStillBeingSent(t *testing.T) {
	caller, server := overTCP(t)
	server.HandleStream(kindTest, func(context.Context, Peer, []byte, io.Reader, io.Writer) error {
		return errs.New(errs.Full, "no room")
	})
	var reads, atReturn [100]atomic.Int64
	for i := range reads {
		if _, err := caller.Stream(t.Context(), server.Self(), kindTest, nil, endless{&reads[i]}); !errs.Is(err, errs.Full) {
			t.Fatal(err)
		}
		atReturn[i].Store(reads[i].Load())
	}
	server.Close()
	for i := range reads {
		if reads[i].Load() != atReturn[i].Load() {
			t.Fatal("a body was read after Stream had returned")
		}
	}
}

func TestErrorAfterTheFirstWriteFailsTheReader(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.onStream(func(_ context.Context, _ io.Reader, w io.Writer) error {
			_, _ = io.WriteString(w, "half")
			return errs.New(errs.Damaged, "bad block")
		})
		got, err := p.stream(nil, nil)
		wantInDoubt(t, err)
		if string(got) != "half" {
			t.Fatalf("read %q", got)
		}
	})
}

func TestBodyThatFailsIsNoCleanEOFAndNoHandlersError(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		seen := make(chan error, 1)
		p.onStream(func(_ context.Context, body io.Reader, _ io.Writer) error {
			_, err := io.ReadAll(body)
			seen <- err
			return nil
		})
		_, err := p.stream(nil, io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errs.New(errs.Damaged, "local"))))
		wantInDoubt(t, err)
		if <-seen == nil {
			t.Fatal("the handler took half a body for the whole")
		}
	})
}

func TestHandlerThatWritesFirstCannotMistakeTheBodyForEmpty(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.onStream(func(_ context.Context, body io.Reader, w io.Writer) error {
			_, _ = io.WriteString(w, "early")
			_, err := io.ReadAll(body)
			return err
		})
		_, err := p.stream(nil, bytes.NewReader(make([]byte, 1<<20)))
		wantInDoubt(t, err)
	})
}

func TestStreamIsNeverSentTwice(t *testing.T) {
	for name, body := range map[string]io.Reader{"no body": nil, "a body that could be replayed": strings.NewReader("x")} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				// A pooled connection that dies unanswered is the case in which net/http tries again.
				var handled atomic.Int64
				p.onStream(func(context.Context, io.Reader, io.Writer) error {
					if handled.Add(1) == 2 {
						p.reset()
					}
					return nil
				})
				if _, err := p.stream(nil, nil); err != nil {
					t.Fatal(err)
				}
				synctest.Wait()
				_, err := p.stream(nil, body)
				wantInDoubt(t, err)
				if handled.Load() != 2 || p.dials.Load() != 1 {
					t.Fatalf("handled %d times over %d connections", handled.Load(), p.dials.Load())
				}
			})
		})
	}
}

func TestStreamWithNoHandlerOrNoConnectionIsNotSent(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		_, err := p.stream(nil, endless{})
		wantNotSent(t, err)
		p.listener.Store(nil)
		_, err = p.stream(nil, nil)
		wantNotSent(t, err)
		if !p.caller.Suspect(2) {
			t.Fatal("a failed dial raised no suspicion")
		}
	})
}

func TestStreamWaitsForASlowHandlerButNotForASilentNode(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		var silentSince atomic.Pointer[time.Time]
		p.onStream(func(ctx context.Context, body io.Reader, _ io.Writer) error {
			_, _ = io.ReadAll(body)
			time.Sleep(time.Minute)
			if ctx.Err() == nil {
				silentSince.Store(new(time.Now()))
			}
			p.silent.Store(true)
			<-ctx.Done()
			return nil
		})
		_, err := p.stream(nil, strings.NewReader("x"))
		wantInDoubt(t, err)
		if since := silentSince.Load(); since == nil || time.Since(*since) > 6*time.Second {
			t.Fatalf("silent since %v, given up at %v", since, time.Now())
		}
	})
}

func TestHandlerIsFreedFromACallerThatStalls(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		freed := make(chan error, 1)
		p.onStream(func(_ context.Context, _ io.Reader, w io.Writer) error {
			_, err := io.Copy(w, endless{})
			freed <- err
			return err
		})
		r, err := p.caller.Stream(t.Context(), p.server.Self(), kindTest, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		within(t, stallTimeout+time.Second, "freeing the handler", func() bool { return len(freed) == 1 })
		_, err = io.Copy(io.Discard, r)
		wantInDoubt(t, err)
	})
}

func TestCancellingAStreamEndsBothSides(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan struct{})
		p.onStream(func(ctx context.Context, _ io.Reader, _ io.Writer) error {
			cancel()
			<-ctx.Done()
			close(ended)
			return nil
		})
		_, err := p.caller.Stream(ctx, p.server.Self(), kindTest, nil, nil)
		wantInDoubt(t, err)
		if <-ended; !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	})
}

func TestCloseInterruptsAStreamHandlerAndWaitsForIt(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		var returned atomic.Bool
		p.onStream(func(_ context.Context, _ io.Reader, w io.Writer) error {
			defer returned.Store(true)
			_, err := io.Copy(w, endless{})
			return err
		})
		r, err := p.caller.Stream(t.Context(), p.server.Self(), kindTest, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		start := time.Now()
		p.server.Close()
		if !returned.Load() || time.Since(start) > 0 {
			t.Fatalf("Close took %v; the handler had returned: %v", time.Since(start), returned.Load())
		}
	})
}
