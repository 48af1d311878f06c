package trust

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/socket"
	"github.com/tidewater-imaging/varve/internal/base/trust/trusttest"
)

const someToken = Token("0123456789abcdef0123456789abcdef")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func authorityOf(t testing.TB, token Token) *Authority {
	a, err := NewAuthority(token)
	must(t, err)
	return a
}

// Keys that were handed out must go on working under every later version.
func TestATokenAlwaysGivesTheSameAuthorityAndSecrets(t *testing.T) {
	a, other := authorityOf(t, someToken), authorityOf(t, NewToken())
	if !bytes.Equal(a.PEM(), authorityOf(t, someToken).PEM()) || bytes.Equal(a.PEM(), other.PEM()) {
		t.Error("the authority does not follow from the token")
	}
	if got := a.certificate.Subject.CommonName + " " + a.Secret("A"); got != "Varve cluster 0f43553da5da8d00 7VNVfmWBgEuthrZqFC3x4zx1T2dWPF82NETMDPzx" {
		t.Errorf("the authority and a secret are %q", got)
	}
	if a.Secret("A") == a.Secret("B") || a.Secret("A") == other.Secret("A") {
		t.Error("two secrets are equal")
	}
	if _, err := NewAuthority("password"); !errs.Is(err, errs.Invalid) || strings.Contains(fmt.Sprintf("%v %+v", someToken, struct{ T Token }{someToken}), "0123") {
		t.Errorf("a short token gives %v, or a token prints", err)
	}
}

// counting counts the calls that reach a socket.
type counting struct {
	net.Conn
	writes *atomic.Int64
}

func (c counting) Write(data []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(data)
}

// serve runs `handle` on each connection to a port of the identity.
func serve(t testing.TB, wrap func(net.Listener) net.Listener, handle func(net.Conn)) (address string) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = plain.Close() })
	go func() {
		listener := wrap(plain)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { handle(conn); _ = conn.Close() }()
		}
	}()
	return plain.Addr().String()
}

func echo(conn net.Conn) { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) }

func TestBytesArriveWholeAndABatchIsOneWrite(t *testing.T) {
	a := authorityOf(t, someToken)
	address, writes := serve(t, a.Identity().Port(nil).Listener, echo), new(atomic.Int64)
	conn, err := a.Identity().Dial(func(_ context.Context, address string) (net.Conn, error) {
		raw, err := net.Dial("tcp", address)
		return counting{raw, writes}, err
	})(t.Context(), address)
	must(t, err)
	defer conn.Close()
	const recordBytes, gatherBytes = 16 << 10, 128 << 10
	for _, size := range []int{1, 5000, recordBytes, recordBytes + 1, 64 << 10, gatherBytes, gatherBytes + 1, 7, 10<<20 + 3, 100} {
		sent, got, done := make([]byte, size), make([]byte, size), make(chan error)
		_, _ = rand.Read(sent)
		writes.Store(0)
		go func() { _, err := conn.Write(sent); done <- err }()
		_, err := io.ReadFull(conn, got)
		must(t, err)
		must(t, <-done)
		if want := (size + gatherBytes - 1) / gatherBytes; !bytes.Equal(got, sent) || writes.Load() != int64(want) {
			t.Errorf("%d bytes took %d writes, not %d, or came back changed", size, writes.Load(), want)
		}
	}
}

func TestANodeTrustsOnlyANodeWithItsToken(t *testing.T) {
	ours, theirs := authorityOf(t, someToken).Identity(), authorityOf(t, NewToken()).Identity()
	if _, err := ours.Dial(nil)(t.Context(), serve(t, theirs.Port(nil).Listener, echo)); !errs.Is(err, errs.Denied) {
		t.Errorf("dialling another cluster gives %v", err)
	}
	// The other cluster's node makes no check of its own here, and so gets as far as showing its certificate.
	verdict, careless := make(chan bool), theirs.peers.Clone()
	careless.VerifyConnection = nil
	conn, err := tls.Dial("tcp", serve(t, ours.Port(nil).Listener, func(c net.Conn) {
		_, err := c.Read(make([]byte, 1))
		verdict <- err == nil || c.(*Conn).Peer()
	}), careless)
	must(t, err)
	defer conn.Close()
	if _, _ = conn.Write([]byte("x")); <-verdict {
		t.Error("another cluster's node was let in")
	}
}

func TestCertificatesRenewThemselvesAndOutlastAWrongClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, roots := authorityOf(t, someToken), x509.NewCertPool()
		roots.AppendCertsFromPEM(a.PEM())
		id := a.Identity("node7", "10.0.0.7")
		time.Sleep(30 * 365 * 24 * time.Hour)
		first, err := id.certificate()
		must(t, err)
		if again, _ := id.certificate(); again != first {
			t.Error("each connection gets a certificate of its own")
		}
		time.Sleep(renewEvery)
		renewed, err := id.certificate()
		if must(t, err); bytes.Equal(renewed.Leaf.RawSubjectPublicKeyInfo, first.Leaf.RawSubjectPublicKeyInfo) {
			t.Error("the certificate was not renewed")
		}
		for host, years := range map[string]int{"node7": -5, "10.0.0.7": 5} {
			_, err := renewed.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host, CurrentTime: time.Now().AddDate(years, 0, 0)})
			must(t, err)
		}
	})
}

func TestTheOperatorsCertificateFollowsItsFiles(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		old := trusttest.SelfSigned(t, dir)
		operator, err := LoadOperatorCertificate(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"), slog.New(slog.DiscardHandler))
		must(t, err)
		expect := func(when string, want tls.Certificate) {
			if time.Sleep(rereadEvery); !bytes.Equal(operator.get().Certificate[0], want.Certificate[0]) {
				t.Errorf("%s, another certificate is shown", when)
			}
		}
		must(t, os.Truncate(filepath.Join(dir, "key.pem"), 10))
		expect("with its files half written", old)
		expect("once it is renewed", trusttest.SelfSigned(t, dir))
	})
}

func TestOnlyTheStrangerThatWasAnsweredLongestAgoMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := &Port{strangers: newStrangers()}
		var conns []*Conn
		arrive := func() {
			near, _ := net.Pipe()
			conns = append(conns, &Conn{Conn: near, port: port})
			port.strangers.admit(conns[len(conns)-1])
			time.Sleep(time.Microsecond)
		}
		for range maxStrangers {
			arrive()
		}
		conns[0].Vouch()
		port.strangers.serve(conns[1])
		began := time.Now()
		arrive()
		arrive()
		for i, c := range conns {
			if closed := c.SetDeadline(time.Time{}) != nil; closed != (i == 2) {
				t.Errorf("connection %d: closed is %v", i, closed)
			}
		}
		if waited := time.Since(began); waited < strangerGrace*9/10 {
			t.Errorf("a stranger was given only %v", waited)
		}
	})
}

// BenchmarkSending compares TCP, the library's TLS and the port's, on one stream of writes of each size.
func BenchmarkSending(b *testing.B) {
	id := authorityOf(b, someToken).Identity()
	for _, size := range []int{256, 64 << 10, 1 << 20} {
		for _, way := range []struct {
			name string
			wrap func(net.Listener) net.Listener
			dial Dial
		}{
			{"tcp", func(l net.Listener) net.Listener { return l }, func(_ context.Context, to string) (net.Conn, error) { return net.Dial("tcp", to) }},
			{"library", func(l net.Listener) net.Listener { return tls.NewListener(l, id.peers) }, func(_ context.Context, to string) (net.Conn, error) { return tls.Dial("tcp", to, id.peers) }},
			{"port", id.Port(nil).Listener, id.Dial(nil)},
		} {
			b.Run(fmt.Sprint(way.name, "/", size), func(b *testing.B) {
				conn, err := way.dial(b.Context(), serve(b, way.wrap, func(c net.Conn) {
					for into, err := make([]byte, size), error(nil); err == nil; {
						if _, err = io.ReadFull(c, into); err == nil {
							_, err = c.Write(into[:1])
						}
					}
				}))
				must(b, err)
				defer conn.Close()
				data := make([]byte, size)
				for b.SetBytes(int64(size)); b.Loop(); {
					_, _ = conn.Write(data) // The read fails too.
					_, err := conn.Read(data[:1])
					must(b, err)
				}
			})
		}
	}
}

func TestAnOfferNeverWaitsAndTheNextWriteSendsItsRest(t *testing.T) {
	a := authorityOf(t, someToken)
	conn, err := a.Identity().Dial(nil)(t.Context(), serve(t, a.Identity().Port(nil).Listener, echo))
	must(t, err)
	defer conn.Close()
	// Nothing is read yet, so the buffers of both directions fill.
	offer, sent := conn.(*socket.Encrypted).Offerer(), []byte{}
	for whole := true; whole; {
		piece := bytes.Repeat([]byte{byte(len(sent) >> 10)}, 50_000)
		sent, whole = append(sent, piece...), offer(piece)
	}
	written := make(chan error)
	go func() {
		_, err := conn.Write(nil)
		written <- err
	}()
	got := make([]byte, len(sent))
	_, err = io.ReadFull(conn, got)
	must(t, err)
	if must(t, <-written); !bytes.Equal(got, sent) {
		t.Error("other bytes came back")
	}
}
