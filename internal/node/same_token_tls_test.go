package node_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/trust"
)

func (p *process) authorityInDirectory(t *testing.T) []byte {
	file, err := p.FS.Open(p.FS.PathJoin(p.Dir, "ca.pem"))
	must(t, err)
	defer file.Close()
	text, err := io.ReadAll(file)
	must(t, err)
	return text
}

// trusting is a client that resumes its sessions.
func trusting(authority []byte) *tls.Config {
	config := &tls.Config{ServerName: "localhost", RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	config.RootCAs.AppendCertsFromPEM(authority)
	return config
}

func (s *site) shakeHands(p *process, config *tls.Config) (*tls.Conn, error) {
	raw, err := s.dialler(tester)(s.t.Context(), p.Advertise)
	if err != nil {
		return nil, err
	}
	s.t.Cleanup(func() { _ = raw.Close() })
	conn := tls.Client(raw, config)
	return conn, conn.HandshakeContext(s.t.Context())
}

func getWithoutAKey(conn *tls.Conn, path string) (status int, closes bool) {
	_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path) // Reading fails too.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, true
	}
	defer response.Body.Close()
	return response.StatusCode, response.Close
}

func TestAClientWithItsClustersCertificateAcceptsNoOtherClusterOfTheSameToken(t *testing.T) {
	l, token := locked{site: newSite(t)}, trust.NewToken()
	authority, err := trust.NewAuthority(token)
	must(t, err)
	l.lock(token, l.found("a"))
	ours := trusting(l.nodes[0].authorityInDirectory(t))
	must(t, l.admin.SetPublic(t.Context(), "tiles", true))
	conn, err := l.shakeHands(l.nodes[0], ours)
	must(t, err)
	if status, _ := getWithoutAKey(conn, "/tiles"); status != http.StatusOK {
		t.Fatalf("its own cluster gives %d", status)
	}
	must(t, l.nodes[0].stop())
	l.lock(token, l.found("a"))

	_, err = l.shakeHands(l.nodes[0], ours)
	if invalid, _ := errors.AsType[x509.CertificateInvalidError](err); invalid.Reason != x509.CANotAuthorizedForThisName {
		t.Errorf("a handshake with the other cluster gives %v", err)
	}
	// The token's certificate is what clusters gave out before.
	for _, accepted := range [][]byte{authority.PEM(), l.nodes[0].authorityInDirectory(t)} {
		_, err = l.shakeHands(l.nodes[0], trusting(accepted))
		must(t, err)
	}
}

// A blank node's certificate names no cluster, so every client of its token accepts it.
func TestAConnectionToABlankNodeIsNotServedByTheClusterThatItJoins(t *testing.T) {
	l, token := locked{site: newSite(t)}, trust.NewToken()
	authority, err := trust.NewAuthority(token)
	must(t, err)
	another, err := authority.ClusterPEM("another")
	must(t, err)
	l.lock(token, l.found("a"))
	config := blank("n2", "a", l.nodes[0].Advertise)
	config.Token, config.SmallCluster = token, l.nodes[0].SmallCluster
	l.partition(func(from, to string) bool {
		return from == config.Advertise || from != tester && to == config.Advertise
	})
	p, theirs := l.start(config), trusting(another)
	used, err := l.shakeHands(p, theirs)
	must(t, err)
	if status, closes := getWithoutAKey(used, "/tiles"); status != http.StatusServiceUnavailable || !closes {
		t.Errorf("the blank node gives %d, and closes the connection: %v", status, closes)
	}
	idle, err := l.shakeHands(p, theirs)
	must(t, err)

	l.heal()
	l.await("the node serves", func() bool { return l.send(l.first, p, "GET /tiles", nil).status == http.StatusOK })
	if status, _ := getWithoutAKey(idle, "/tiles"); status != http.StatusServiceUnavailable && status != 0 {
		t.Errorf("a connection from before gives %d", status)
	}
	if _, err := l.shakeHands(p, theirs); err == nil {
		t.Error("a session from before is resumed")
	}
}
