package lean

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const idleTimeout = time.Minute

type connKey struct{}

// rig is a client's connection, which has been taken over.
type rig struct {
	t      *testing.T
	server *Server
	conn   net.Conn
	in     *bufio.Reader
	left   chan struct{}
	kept   []context.Context
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r, listener := &rig{t: t, left: make(chan struct{})}, newReturns()
		near, far := net.Pipe()
		r.server = New(&http.Server{
			Handler: r, IdleTimeout: idleTimeout, ReadHeaderTimeout: 10 * time.Second, ErrorLog: log.New(io.Discard, "", 0),
			ConnContext: func(ctx context.Context, c net.Conn) context.Context {
				return context.WithValue(ctx, connKey{}, c == far)
			},
		}, "/v1/")
		go func() { _ = r.server.Serve(listener) }()
		listener.conns <- far
		r.conn, r.in = near, bufio.NewReader(near)
		r.send(post("/v1/echo", "first"))
		r.expect("full first")
		test(r)
		_ = near.Close()
		r.server.Stop(t.Context())
	})
}

// ServeHTTP answers with the path that the request took, and its body.
func (rig *rig) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/refuse" {
		_, _ = r.Body.Read(make([]byte, 1))
		http.Error(w, "later", http.StatusTooManyRequests)
		return
	}
	body, _ := io.ReadAll(r.Body)
	answer := "full " + string(body)
	if _, is := w.(*reply); is {
		answer = "lean " + string(body)
	}
	if r.Context().Value(connKey{}) != true {
		answer = "the connection's context is lost"
	}
	switch r.URL.Path {
	case "/v1/slow":
		w.WriteHeader(http.StatusProcessing)
		select {
		case <-r.Context().Done():
			close(rig.left)
		case <-time.After(time.Second):
		}
	case "/v1/late":
		w.Header().Set("Early", "set")
		time.Sleep(2 * idleTimeout)
	case "/v1/keep":
		rig.kept = append(rig.kept, r.Context())
		if len(body) > 0 {
			child, cancel := context.WithCancel(r.Context())
			rig.t.Cleanup(cancel)
			rig.kept = append(rig.kept, child)
		}
	case "/v1/large":
		answer += strings.Repeat("x", 3*heldBytes)
	case "/v1/short":
		w.Header().Set("Content-Length", "1000")
		_, _ = io.WriteString(w, answer)
		return
	case "/v1/lines":
		w.Header().Set("Set", "in the map")
		w.(*reply).AddHeader("Added", string(body))
		w.(*reply).AddHeader("Content-Length", "0")
		return
	case "/v1/panic":
		panic("a bug")
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	_, _ = io.WriteString(w, answer)
}

func post(path, body string, fields ...string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", path, strings.Join(fields, ""), len(body), body)
}

func (r *rig) send(pieces ...string) {
	go func() {
		for _, piece := range pieces {
			if piece == "" {
				time.Sleep(time.Second)
			} else if _, err := io.WriteString(r.conn, piece); err != nil {
				return
			}
		}
	}()
}

func (r *rig) read() (status int, body string, err error) {
	response, err := http.ReadResponse(r.in, nil)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, string(data), err
}

func (r *rig) expect(want string) {
	r.t.Helper()
	if status, body, err := r.read(); status != http.StatusOK || body != want || err != nil {
		r.t.Fatalf("got %d %.40q, %v; want %.40q", status, body, err, want)
	}
}

func (r *rig) expectStatus(want int) {
	r.t.Helper()
	if status, _, err := r.read(); status != want {
		r.t.Fatalf("got %d, %v; want %d", status, err, want)
	}
}

func (r *rig) expectBreak() {
	r.t.Helper()
	if status, body, err := r.read(); err == nil {
		r.t.Fatalf("got %d %q; want the connection to end", status, body)
	}
}

func TestSmallRequestsAreLeanAndOthersGoBackAndForth(t *testing.T) {
	small, large := post("/v1/echo", "abc"), strings.Repeat("y", maxBodyBytes+1)
	for name, c := range map[string]struct {
		pieces []string
		want   []string
	}{
		"whole":           {[]string{small}, []string{"lean abc"}},
		"in quick pieces": {strings.Split(small, ""), []string{"lean abc"}},
		"the largest":     {[]string{post("/v1/echo", large[1:])}, []string{"lean " + large[1:]}},
		"a large reply":   {[]string{post("/v1/large", "")}, []string{"lean " + strings.Repeat("x", 3*heldBytes)}},
		"a large body":    {[]string{post("/v1/echo", large)}, []string{"full " + large}},
		"a large head":    {[]string{post("/v1/echo", "abc", "X: "+large+"\r\n")}, []string{"full abc"}},
		"a slow head":     {[]string{small[:9], "", small[9:]}, []string{"full abc"}},
		"a slow body":     {[]string{small[:len(small)-1], "", "c"}, []string{"full abc"}},
		"another path":    {[]string{post("/echo", "abc")}, []string{"full abc"}},
		"a field twice":   {[]string{post("/v1/echo", "abc", "x: 1\r\nX: 2\r\n")}, []string{"full abc"}},
		"chunks":          {[]string{post("/v1/echo", "1\r\na\r\n0\r\n\r\n", "Transfer-Encoding: chunked\r\n")}, []string{"full a"}},
		"three at once":   {[]string{small + post("/v1/echo", small) + small}, []string{"full abc", "full " + small, "full abc"}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.send(c.pieces...)
				for _, want := range c.want {
					r.expect(want)
				}
				r.send(small)
				r.expectStatus(http.StatusOK)
				r.send(small)
				r.expect("lean abc")
			})
		})
	}
}

func TestMalformedRequestsGetTheRefusalsOfNetHTTP(t *testing.T) {
	for _, request := range []string{
		post("/v1/echo", "abc", "Content-Length: 2\r\n"),
		post("/v1/echo", "abc", "Transfer-Encoding : chunked\r\n"),
		"POST /v1/echo HTTP/1.1\r\nHost: a\r\nContent-Length: +0\r\n\r\n",
		"GET /v1/echo HTTP/1.1\r\n\r\n",
		"GET /v1/%zz HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		withRig(t, func(r *rig) {
			r.send(request)
			r.expectStatus(http.StatusBadRequest)
		})
	}
}

func TestAReplyThatIsNotWholeEndsTheConnection(t *testing.T) {
	for _, path := range []string{"/v1/short", "/v1/panic"} {
		withRig(t, func(r *rig) {
			began := time.Now()
			r.send(post(path, ""))
			if r.expectBreak(); time.Since(began) > 0 {
				t.Errorf("%s kept its client waiting", path)
			}
		})
	}
}

// A client whose write fails drops the reply that it has not read yet, and takes the gateway for dead.
func TestAnUploadThatAskedFirstHasTimeToReadItsRefusal(t *testing.T) {
	const expect = "Expect: 100-continue\r\n"
	withRig(t, func(r *rig) {
		r.send(post("/v1/echo", "whole", expect))
		r.expectStatus(http.StatusContinue)
		r.expect("full whole")
		broken := make(chan error, 1)
		go func() {
			_, err := io.WriteString(r.conn, post("/v1/refuse", strings.Repeat("x", 1<<20), expect))
			broken <- err
		}()
		r.expectStatus(http.StatusContinue)
		r.expectStatus(http.StatusTooManyRequests)
		refused := time.Now()
		if err, waited := <-broken, time.Since(refused); err == nil || waited < 100*time.Millisecond || waited > time.Second {
			r.t.Errorf("the upload ended with %v, %v after its refusal", err, waited)
		}
	})
}

func TestASlowRequestIsWatched(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 2 {
			r.send(post("/v1/slow", "a"))
			r.expectStatus(http.StatusProcessing)
			r.expect("lean a")
		}
		r.send(post("/v1/slow", ""))
		r.expectStatus(http.StatusProcessing)
		_ = r.conn.Close()
		select {
		case <-r.left:
		case <-time.After(200 * time.Millisecond):
			t.Error("the handler never learned that its client had left")
		}
	})
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	withRig(t, func(r *rig) {
		began := time.Now()
		if r.expectBreak(); time.Since(began) != idleTimeout {
			t.Errorf("it was closed after %v", time.Since(began))
		}
	})
}

func TestAConnectionInUseOutlivesTheIdleTimeout(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 5 {
			time.Sleep(idleTimeout * 2 / 3)
			r.send(post("/v1/echo", "a"))
			r.expect("lean a")
		}
		began := time.Now()
		if r.expectBreak(); time.Since(began) != idleTimeout {
			t.Errorf("it was closed after %v", time.Since(began))
		}
	})
}

func TestALateReplyIsAnnouncedAndThenArrivesWhole(t *testing.T) {
	for want, fields := range map[string]string{"lean a": "", "full a": "X: 1\r\nX: 2\r\n"} {
		withRig(t, func(r *rig) {
			began := time.Now()
			r.send(post("/v1/late", "a", fields, "Prefer: processing\r\nTE: trailers\r\n"))
			if r.expectStatus(http.StatusProcessing); time.Since(began) != lateAfter {
				t.Errorf("it was announced after %v", time.Since(began))
			}
			response, err := http.ReadResponse(r.in, nil)
			if err != nil {
				r.t.Fatal(err)
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); string(body) != want || response.Header.Get("Early") != "set" {
				t.Errorf("got %v with %q", response, body)
			}
			r.send(post("/v1/late", "a", fields))
			r.expectStatus(http.StatusOK)
			r.send(post("/v1/late", "a", fields, "Prefer: processing\r\n")) // As a proxy passes it on.
			r.expectStatus(http.StatusOK)
		})
	}
}

func TestARequestsContextEndsWithIt(t *testing.T) {
	withRig(t, func(r *rig) {
		for _, body := range []string{"", "with a child"} {
			r.send(post("/v1/keep", body))
			r.expect("lean " + body)
		}
		synctest.Wait()
		for i, ctx := range r.kept {
			if ctx.Err() == nil || context.Cause(ctx) == nil {
				r.t.Fatalf("context %d goes on", i)
			}
			<-ctx.Done()
		}
	})
}

func TestFieldsAreWrittenAsNetHTTPWritesThem(t *testing.T) {
	header, want := http.Header{"B": {" two\r\nLines: x ", "more"}, "A": {""}, "Not a name": {"x"}, "C": nil}, &strings.Builder{}
	if _ = header.Write(want); string(appendFields(nil, header)) != want.String() {
		t.Errorf("got %q, want %q", appendFields(nil, header), want)
	}
}

func TestAnAddedHeaderIsOneLineOfOneReply(t *testing.T) {
	withRig(t, func(r *rig) {
		for value, want := range map[string]string{"plain": "plain", "two\r\nSet: x": "two  Set: x"} {
			r.send(post("/v1/lines", value))
			response, err := http.ReadResponse(r.in, nil)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if h := response.Header; response.Close || fmt.Sprint(h["Added"], h["Set"]) != "["+want+"] [in the map]" {
				t.Errorf("the reply has %q", h)
			}
		}
		r.send(post("/v1/a", "next"))
		r.expect("lean next")
	})
}

func TestStopLetsARequestFinishInTime(t *testing.T) {
	for _, grace := range []time.Duration{2 * time.Second, time.Second / 2} {
		withRig(t, func(r *rig) {
			r.send(post("/v1/slow", "a"))
			r.expectStatus(http.StatusProcessing)
			ctx, cancel := context.WithTimeout(r.t.Context(), grace)
			defer cancel()
			began := time.Now()
			go r.server.Stop(ctx)
			if grace > time.Second {
				r.expect("lean a")
			} else {
				<-r.left
			}
			if _, _ = io.Copy(io.Discard, r.in); time.Since(began) > min(grace, time.Second)+stopPoll {
				t.Errorf("the connection was closed after %v", time.Since(began))
			}
		})
	}
}

// FuzzRequestHeads holds that whatever takes the lean path is what net/http would have read.
func FuzzRequestHeads(f *testing.F) {
	f.Add("GET /v1/files/a/b%2Fc?d=e HTTP/1.1\r\nhost:\ta:1 \r\nrange: bytes=0-1\r\nConnection: Keep-Alive")
	f.Add("POST /v1/publish/a HTTP/1.1\r\nHost: a\r\nContent-Length: 012\r\nX:")
	f.Add("PUT /v1/a HTTP/1.1\r\nHost: a\r\nX: 1\r\n Content-Length: 1")
	f.Add("PUT /v1/a HTTP/1.1\r\nHost: a\nContent-Length: 1")
	f.Add("GET /v1/files/a@v1/x=1/B_-.9 HTTP/1.1\r\nHost: a")
	f.Add("GET /v1/a HTTP/1.1\r\nHost:\r\nHost: a")
	f.Fuzz(func(t *testing.T, head string) {
		head, _, _ = strings.Cut(head+endOfHead, endOfHead)
		r := &request{exchange: newExchange()}
		got := &r.Request
		if !r.parseHead(head+"\r\n") || !(&Server{prefix: "/v1/"}).suits(got) {
			return
		}
		in := bufio.NewReader(strings.NewReader(head + endOfHead))
		want, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		if want.Header.Get("Pragma") != "" && got.Header["Cache-Control"] == nil {
			delete(want.Header, "Cache-Control") // net/http adds it.
		}
		if want.Body = nil; !reflect.DeepEqual(got, want) || in.Buffered() > 0 {
			t.Fatalf("got %+v\nwant %+v", got, want)
		}
	})
}

func TestALineEndAfterABodyIsPassedOver(t *testing.T) {
	request := post("/v1/echo", "a")
	for _, pieces := range [][]string{{request + "\r\n"}, {request, "", "\r\n"}, {request + "\r", "", "\n"}} {
		withRig(t, func(r *rig) {
			r.send(append(pieces, "", request)...)
			for range 2 {
				if status, _, err := r.read(); status != http.StatusOK {
					r.t.Errorf("after %q came %d, %v", pieces, status, err)
				}
			}
			time.Sleep(5 * time.Second)
		})
	}
}

func TestALineEndAfterTheBodyOfAPutIsPassedOver(t *testing.T) {
	put := func(path, body string, fields ...string) string {
		return "PUT" + post(path, body, fields...)[len("POST"):]
	}
	for name, request := range map[string]string{
		"large":   put("/v1/echo", strings.Repeat("x", 2*maxBodyBytes)),
		"S3's":    put("/bucket/a", "a"),
		"empty":   put("/bucket/a", ""),
		"asking":  put("/bucket/a", "a", "Expect: 100-continue\r\n"),
		"chunked": "PUT /v1/echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
	} {
		for _, pieces := range [][]string{{request + "\r\n"}, {request, "", "\r\n"}, {request + "\r", "", "\n"}} {
			withRig(t, func(r *rig) {
				r.send(append(pieces, "", request)...)
				for range 2 {
					status, _, err := r.read()
					if status == http.StatusContinue {
						status, _, err = r.read()
					}
					if status != http.StatusOK {
						r.t.Errorf("%s, in %d pieces, got %d, %v", name, len(pieces), status, err)
					}
				}
				time.Sleep(idleTimeout - time.Second)
				r.send(post("/v1/echo", "later"))
				r.expect("lean later")
			})
		}
	}
}
