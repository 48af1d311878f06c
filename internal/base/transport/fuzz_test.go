package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
)

func frameOf(h header, m Message) []byte {
	frame, _ := newFrame(h, m) // It fails only for more than 16 MiB.
	return frame
}

// resum gives frames the checksums that their bytes call for.
func resum(wire []byte) []byte {
	wire = bytes.Clone(wire)
	for b := wire; len(b) >= headerBytes; {
		end := min(len(b), headerBytes+int(binary.LittleEndian.Uint32(b)))
		binary.LittleEndian.PutUint32(b[14:], checksum(b[headerBytes:end]))
		binary.LittleEndian.PutUint32(b[18:], checksum(b[:18]))
		b = b[end:]
	}
	return wire
}

func someRequests() []byte {
	return slices.Concat(
		frameOf(header{frameCall, kindTest, 1}, Raw("first")), frameOf(header{typ: framePing}, nil),
		frameOf(header{frameSend, kindTest, 0}, Raw("the second")), frameOf(header{frameCall, 200, 2}, nil))
}

// FuzzFrames wants any frame that is read to be just the bytes that were consumed, and damage never to make a new one.
func FuzzFrames(f *testing.F) {
	f.Add(someRequests(), []byte{0, 30, 0, 1})
	f.Add([]byte("\xff\xff\xff\xff..................."), []byte{})
	f.Fuzz(func(t *testing.T, wire, damage []byte) {
		var sent [][]byte
		read := func(wire []byte, each func(frame []byte)) {
			frames := newLinkReader(bytes.NewReader(wire), func(int) {})
			for h, payload, err := frames.next(); err == nil; h, payload, err = frames.next() {
				frame := frameOf(h, Raw(payload))
				if !bytes.HasPrefix(wire, frame) {
					t.Fatalf("%x was read as %x", wire, frame)
				}
				wire = wire[len(frame):]
				each(frame)
			}
		}
		wire = resum(wire)
		fuzztest.Bounded(t, MaxMessageBytes+1<<20+20*len(wire), func() { read(wire, func(frame []byte) { sent = append(sent, frame) }) })
		damaged := fuzztest.Damage(fuzztest.NewScript(damage, fuzztest.DamageBytes), slices.Concat(sent...))
		read(damaged, func(frame []byte) {
			if !bytes.Contains(wire, frame) {
				t.Fatalf("damage made the frame %x", frame)
			}
		})
	})
}

const greetingHeaders = "Varve-Wire: " + wireVersion + "\r\nVarve-Cluster: c\r\nVarve-From: %s\r\nVarve-To: %s\r\n"

// FuzzCallers plays any caller to a Net. A handler may see only what was sent, under a greeting for this very node, and
// the Net must go on serving others.
func FuzzCallers(f *testing.F) {
	greeting := "HTTP/1.1\r\nHost: peer\r\n" + fmt.Sprintf(greetingHeaders, "1.1", "2.1")
	f.Add("GET /peer/link "+greeting+"Connection: Upgrade\r\nUpgrade: varve-link\r\n\r\n", someRequests())
	f.Add("POST /peer/stream "+greeting+"Content-Length: 30\r\n\r\n", append(frameOf(header{frameStream, kindTest, 0}, Raw("head")), "body"...))
	f.Add("POST /peer/stream "+greeting+"Content-Length: 22\r\n\r\n", frameOf(header{frameStream, kindTest, 0}, nil))
	f.Fuzz(func(t *testing.T, head string, wire []byte) {
		wire = resum(wire)
		withPair(t, func(t *testing.T, p *pair) {
			seen := func(from Peer, payload []byte) {
				r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(append([]byte(head), wire...))))
				if err != nil || !bytes.Contains(append([]byte(head), wire...), payload) {
					t.Errorf("a handler saw %q (%v)", payload, err)
				} else if to, _ := parsePeer(r.Header.Get(toHeader)); to.Node != 2 || to.Incarnation > 1 || r.Header.Get(clusterHeader) != "c" {
					t.Errorf("a handler saw a request of %v with %v", from, r.Header)
				}
			}
			handle := func(from Peer, request []byte, reply Reply) {
				if seen(from, request); reply != nil {
					reply(Raw(request), nil)
				}
			}
			p.server.Handle(kindTest, handle)
			p.server.Handle(kindEcho, handle) // The pair's own takes only calls.
			p.server.HandleStream(kindTest, func(_ context.Context, from Peer, opening []byte, body io.Reader, w io.Writer) error {
				if seen(from, opening); len(opening) == 0 {
					return errs.New(errs.Invalid, "empty")
				}
				_, err := io.Copy(w, body)
				return err
			})
			conn, err := p.dial(t.Context(), "")
			if err != nil {
				t.Fatal(err)
			}
			play(conn, []byte(head), wire)
			p.server.Handle(kindEcho, echo)
			p.connect()
		})
	})
}

// play writes each part once the other side has come to rest, and hangs up when that has had ample time.
func play(conn net.Conn, parts ...[]byte) {
	var reading sync.WaitGroup
	defer reading.Wait()
	defer conn.Close()
	reading.Go(func() { _, _ = io.Copy(io.Discard, conn) })
	_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
	for _, part := range parts {
		time.Sleep(time.Millisecond)
		_, _ = conn.Write(part) // The other side may hang up at any point.
	}
	time.Sleep(time.Millisecond)
}

// FuzzAnswerers plays any answerer to a Net. A call must end once and in time, with bytes that were sent, and a stream
// must end.
func FuzzAnswerers(f *testing.F) {
	greeting := fmt.Sprintf(greetingHeaders, "2.1", "1.1")
	link := "HTTP/1.1 101 Switching Protocols\r\n" + greeting + "\r\n"
	refusal := frameOf(header{typ: frameError, id: 1}, errs.New(errs.Full, "no room"))
	f.Add(false, link, slices.Concat(frameOf(header{typ: framePong}, nil), frameOf(header{typ: frameResponse, id: 1}, Raw("answer"))))
	f.Add(false, link, refusal)
	f.Add(false, link, slices.Concat(frameOf(header{typ: frameDropped, id: 2}, nil), frameOf(header{typ: frameUnhandled, id: 1}, nil)))
	f.Add(true, "HTTP/1.1 200 OK\r\n"+greeting+"Content-Length: 4\r\n\r\n", []byte("body"))
	f.Add(true, "HTTP/1.1 422 No\r\n"+greeting+"\r\n", refusal)
	f.Fuzz(func(t *testing.T, streams bool, head string, wire []byte) {
		wire = resum(wire)
		synctest.Test(t, func(t *testing.T) {
			var players sync.WaitGroup
			defer players.Wait()
			n := New(Config{
				ClusterID: "c", Self: Peer{1, 1}, Address: func(uint32) (string, bool) { return "there", true },
				Dial: func(context.Context, string) (net.Conn, error) {
					near, far := net.Pipe()
					players.Go(func() { play(far, []byte(head), wire) })
					return near, nil
				},
			})
			defer n.Close()
			answer, err := ask(t, n, streams)
			if errors.Is(err, ErrNotSent) && errs.Code(err) != "" {
				t.Fatalf("%v is both unsent and answered", err)
			}
			if err == nil && !streams && !bytes.Contains(wire, frameOf(header{typ: frameResponse, id: 1}, Raw(answer))[6:18]) {
				t.Fatalf("the answer %q was not sent", answer)
			}
			if sent := head + string(wire); err == nil && !bytes.Contains([]byte(sent), []byte("2.")) {
				t.Fatalf("%q was taken for node 2", sent)
			}
		})
	})
}

func ask(t *testing.T, n *Net, streams bool) (answer []byte, err error) {
	started := time.Now()
	if streams {
		var stream io.ReadCloser
		if stream, err = n.Stream(t.Context(), Peer{2, 1}, kindTest, Raw("question"), nil); err == nil {
			defer stream.Close()
			answer, err = io.ReadAll(stream)
		}
	} else {
		answer, err = n.Call(t.Context(), Peer{2, 1}, Calls, kindTest, Raw("question"))
	}
	if waited := time.Since(started); waited > greetingTimeout {
		t.Fatalf("the answerer hung up at once, and the caller waited %v", waited)
	}
	return answer, err
}
