package trust

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/trust/trusttest"
)

func echoes(t *testing.T, conn net.Conn) {
	sent, got := make([]byte, 40<<10), make([]byte, 40<<10)
	_, _ = rand.Read(sent)
	_, err := conn.Write(sent)
	if err == nil {
		_, err = io.ReadFull(conn, got)
	}
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the bytes came back changed, or %v", err)
	}
}

// age makes the next handshake renew the certificate.
func (id *Identity) age() {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.made = id.made.Add(-renewEvery)
}

func TestLinksAndHandshakesGoOnWhileBothEndsRenew(t *testing.T) {
	a, roots := authorityOf(t, someToken), x509.NewCertPool()
	roots.AppendCertsFromPEM(a.PEM())
	caller, callee := a.Identity(), a.Identity("127.0.0.1")
	address := serve(t, callee.Port(nil).Listener, echo)
	dials := []func() (net.Conn, error){
		func() (net.Conn, error) { return caller.Dial(nil)(t.Context(), address) },
		func() (net.Conn, error) { return tls.Dial("tcp", address, &tls.Config{RootCAs: roots}) },
		func() (net.Conn, error) {
			return tls.Dial("tcp", address, &tls.Config{RootCAs: roots, MaxVersion: tls.VersionTLS12})
		},
	}
	var users sync.WaitGroup
	for _, dial := range dials {
		old, err := dial()
		must(t, err)
		defer old.Close()
		users.Go(func() {
			for range 30 {
				caller.age()
				callee.age()
				fresh, err := dial()
				if err != nil {
					t.Error(err)
					return
				}
				echoes(t, old)
				echoes(t, fresh)
				serial := func(c net.Conn) string {
					return c.(interface{ ConnectionState() tls.ConnectionState }).ConnectionState().PeerCertificates[0].SerialNumber.String()
				}
				if serial(fresh) == serial(old) {
					t.Error("the certificate was not renewed")
				}
				_ = fresh.Close()
			}
		})
	}
	users.Wait()
}

func TestConnectionsOutlastTheRenewalOfTheOperatorsCertificate(t *testing.T) {
	dir, id := t.TempDir(), authorityOf(t, someToken).Identity()
	first := trusttest.SelfSigned(t, dir)
	operator, err := LoadOperatorCertificate(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"), slog.New(slog.DiscardHandler))
	must(t, err)
	address := serve(t, id.Port(operator).Listener, echo)
	dial := func(trusted tls.Certificate) net.Conn {
		leaf, err := x509.ParseCertificate(trusted.Certificate[0])
		must(t, err)
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AddCert(leaf)
		conn, err := tls.Dial("tcp", address, config)
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	link, err := id.Dial(nil)(t.Context(), address)
	must(t, err)
	defer link.Close()
	before, second := dial(first), trusttest.SelfSigned(t, dir)
	operator.mu.Lock()
	operator.readAt = time.Time{}
	operator.mu.Unlock()
	for _, conn := range []net.Conn{dial(second), before, link} {
		echoes(t, conn)
	}
}
